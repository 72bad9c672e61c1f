package score_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

const loadHost, routerHost, victimsHost, otherHost = 0, 1, 2, 3

// onHosts puts the story on four hosts, which are calm but for what edit does to their seconds.
func (s *story) onHosts(edit func(*record.HostSecond)) {
	s.run.Hosts, s.run.Machines = 4, 4
	s.run.Seats = &record.Seats{
		Roles:  []string{"load", "router", "gate", "gate"},
		Shards: []int{loadHost}, Routers: []int{routerHost}, Machines: []int{victimsHost, otherHost, otherHost, otherHost},
	}
	for atS := 1.0; atS <= 260; atS++ {
		for host := range 4 {
			second := record.HostSecond{AtS: atS, Host: host, WokeLateMs: 50, EchoMs: 30, CPUShares: record.CPUShares{User: 0.2, Kernel: 0.1, Idle: 0.7}}
			edit(&second)
			s.seconds = append(s.seconds, second)
		}
	}
}

func stall(host int, fromS, toS float64) func(*record.HostSecond) {
	return func(second *record.HostSecond) {
		if second.Host == host && fromS < second.AtS && second.AtS <= toS {
			second.WokeLateMs = 51
		}
	}
}

// The victim is sent at 30 s, and its first token is late at 31.5 s.
func TestOnlyAStallOnItsPathExcusesALateRequest(t *testing.T) {
	late := rules{score.Late}
	for name, c := range map[string]struct {
		edit func(*record.HostSecond)
		want rules
	}{
		"no stall":                    {func(*record.HostSecond) {}, late},
		"at its generator":            {stall(loadHost, 30, 31), nil},
		"at its router":               {stall(routerHost, 31, 32), nil},
		"at its gate":                 {stall(victimsHost, 30, 31), nil},
		"at another gate":             {stall(otherHost, 30, 31), late},
		"before it was sent":          {stall(routerHost, 29, 30), late},
		"after its late first token":  {stall(routerHost, 32, 33), late},
		"so often that none can tell": {stall(routerHost, 20, 70), late},
		"a slow echo": {func(second *record.HostSecond) {
			if second.Host == routerHost && second.AtS == 31 {
				second.EchoMs = 31
			}
		}, nil},
		"beside a host that is too busy": {func(second *record.HostSecond) {
			if stall(routerHost, 30, 31)(second); second.Host == otherHost {
				second.User = 0.61
			}
		}, late},
	} {
		report := scoreWith(func(s *story) {
			s.onHosts(c.edit)
			s.victim().FirstS, s.victim().PaceS, s.victim().EndS = 1.5, 1.5, 33
		})
		assert.Equal(t, c.want, kinds(report.Violations), name)
		assert.Len(t, c.want, report.Requests.Late, name)
	}
}

func TestAStallExcusesNothingButLateness(t *testing.T) {
	report := scoreWith(func(s *story) {
		s.onHosts(stall(victimsHost, 30, 31))
		s.abortVictim(false)
		s.victim().MaxGapS = 2
		s.refuse(larkspur.ClassLarge, 30.5)
	})
	assert.ElementsMatch(t, rules{score.Moved, score.Doubled, score.NeedlessRefusal}, kinds(report.Violations))
	assert.Equal(t, []any{1, victimsHost, 1, true}, []any{report.Stalls.Stalled, report.Stalls.WorstHost, report.Stalls.Late, report.Stalls.Judges})
}

func TestPhasesSayWhereACommandsAndARequestsTimeWent(t *testing.T) {
	report := scoreWith(func(s *story) {
		s.onHosts(func(second *record.HostSecond) {
			if second.Host == routerHost && 60 < second.AtS && second.AtS <= 65 {
				second.CPUShares = record.CPUShares{Kernel: 0.5, Stolen: 0.5}
			}
		})
		s.run.Instances[larkspur.Large] = 12
		runOn := func(index int, fromS, toS float64) {
			s.serve(larkspur.ClassLarge, fromS)
			start, end := &s.engines[len(s.engines)-2], &s.engines[len(s.engines)-1]
			start.Index, start.OutputTokens, end.Index, end.AtS, s.requests[len(s.requests)-1].EndS = index, 100*index, index, toS, toS
		}
		for index := 1; index <= 10; index++ {
			runOn(index, 59, 60+float64(index))
		}
		runOn(4, 60.3, 61)
		runOn(11, 59, 61) // it takes work again, so it was not closed
		runOn(11, 70, 71)
		for i := range 200 {
			s.requests[i].Hops = &record.Hops{PlacingS: 0.004 * float64(1+i/60), EngineS: 9, Sampled: i%2 == 0}
		}
	})
	phases := report.Phases
	require.NotNil(t, phases)
	assert.InDelta(t, 0.02, phases.AckS, 1e-9)
	for i, wantS := range []float64{2.5, 4.5, 5} {
		assert.InDelta(t, wantS, float64(phases.PowerS[i]), 1e-9)
	}
	closed := phases.Pools[larkspur.Large]
	assert.InDelta(t, 0.3, closed.LastStartS.Latest, 1e-9)
	closed.LastStartS = score.Progress{}
	assert.Equal(t, score.Closing{Instances: 10, TookMore: 1, EmptyS: score.Progress{Half: 5, Most: 9, Latest: 10}, LastTokens: 1000, LastBeganS: -1}, closed)
	assert.Equal(t, "router", phases.Hosts[2].Role)
	assert.InDelta(t, 0.5, phases.Hosts[2].Stolen, 1e-9, "only the time until 90% counts")
	assert.Equal(t, []any{larkspur.Large, false, 20}, []any{phases.Requests[0].Pool, phases.Requests[0].InCut, phases.Requests[0].Count})
	assert.InDelta(t, 0.004, phases.Requests[0].PlacingS.P50, 1e-5)
	assert.InDelta(t, 0.008, phases.Requests[1].PlacingS.P50, 1e-5)
	assert.Contains(t, report.Summary(), "10 large instances closed, and were empty after 5.0 / 9.0 / 10.0 s")
}
