package command

import (
	"fmt"
	"math/rand/v2"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func (s *site) foresee(nowS float64) ([]plan.Aim, []plan.Start) {
	agenda := s.Agenda()
	return agenda.Foresee(at(nowS), nowS, Baseline{}, func(float64) float64 { return s.meterKW })
}

func randomCommands(t *testing.T, seed uint64) *site {
	s, random := newSite(t), rand.New(rand.NewPCG(seed, 0))
	for i := range 6 {
		r := cut(fmt.Sprint("c", i), float64(100+random.IntN(900)), float64(20+random.IntN(200)), from(float64(10+random.IntN(500))))
		if r.Alongside = random.IntN(2) == 0; random.IntN(3) == 0 {
			r.CutKW, r.LimitKW = nil, new(s.meterKW-*r.CutKW)
		}
		r.ReleaseS = new(float64(30 * random.IntN(3)))
		_, _ = s.try(0, r) // some conflict with others
	}
	return s
}

func TestWhatIsForeseenIsWhatALeaderWouldDo(t *testing.T) {
	for seed := range uint64(50) {
		s := randomCommands(t, seed)
		aims, starts := s.foresee(0)
		for second := range 900 {
			s.order(float64(second))
			nowS := float64(second) + 0.5
			aim := aims[sort.Search(len(aims), func(i int) bool { return aims[i].AtS > nowS })-1]
			if order := s.Order(at(nowS), nowS); order == nil {
				require.Empty(t, aim.CommandID, "seed %d at %v", seed, nowS)
			} else if nowS < order.EndS && s.find(order.CommandID).TargetKW() == order.CutKW && aim.KW > order.BaselineKW-order.CutKW-1e-6 {
				require.InDelta(t, order.BaselineKW-order.CutKW, aim.KW, 1e-6, "seed %d at %v", seed, nowS)
			} else {
				require.NotEmpty(t, aim.CommandID, "seed %d at %v", seed, nowS)
			}
		}

		// A leader that returns after it all, and is told of the starts, has the same record.
		late := randomCommands(t, seed)
		entry := Entry{At: at(900)}
		for _, start := range starts {
			entry.Started = append(entry.Started, Start{
				ID: start.CommandID, At: late.find(start.CommandID).Start, Baseline: Baseline{KW: start.BaselineKW, Measured: true},
			})
		}
		_, err := late.Apply(entry)
		require.NoError(t, err)
		require.Equal(t, s.Commands, late.Commands, "seed %d", seed)
	}
}

func TestLateNewsOfAStartMendsAMissAndUndoesNothing(t *testing.T) {
	s := newSite(t)
	s.submit(0, cut("a", 500, 50, from(100)))
	s.submit(0, cut("cancelled", 500, 50, from(200)))
	s.release(1, "cancelled")
	s.submit(1000, cut("b", 100, 50))
	require.Equal(t, Missed, s.outcome("a"))
	for range 2 {
		_, err := s.Apply(Entry{At: at(1001), Started: []Start{
			{ID: "a", At: at(100), Baseline: Baseline{KW: 6900}}, {ID: "cancelled", At: at(200), Baseline: Baseline{KW: 6900}},
		}})
		require.NoError(t, err)
	}
	assert.Equal(t, []Outcome{Completed, Cancelled, Active}, []Outcome{s.outcome("a"), s.outcome("cancelled"), s.outcome("b")})
	assert.Equal(t, Frozen{KW: 6900, Source: FromModel}, s.find("a").Baseline)
	assert.Equal(t, "b", s.order(1002).CommandID)
}

func TestACommandMissedByAWrongClockStillStarts(t *testing.T) {
	s := newSite(t)
	s.submit(0, cut("a", 500, 50, from(100)))
	s.order(3600)
	require.Equal(t, Missed, s.outcome("a"))
	agenda := s.Agenda()
	_, err := s.Apply(Entry{At: at(100), Started: agenda.Advance(at(100), nil, func(float64) Baseline { return Baseline{KW: 7000, Measured: true} })})
	require.NoError(t, err)
	assert.Equal(t, Active, s.outcome("a"))
}

func TestTheDigestChangesOnlyWithWhatOperatorsDo(t *testing.T) {
	s, seen := newSite(t), map[uint64]bool{}
	changed := func() bool {
		digest := s.Agenda().Digest
		defer func() { seen[digest] = true }()
		return !seen[digest]
	}
	s.submit(0, cut("a", 500, 50, from(100)))
	s.submit(0, cut("b", 500, 50, from(1000)))
	assert.True(t, changed())
	s.order(100)
	s.order(500)
	assert.False(t, changed())
	s.release(501, "b")
	assert.True(t, changed())
	_, err := s.Apply(Entry{At: at(502), Cordon: &Cordon{Selector: "m1"}})
	require.NoError(t, err)
	assert.True(t, changed())
}

func TestOnlyTheNextCommandsGetLayoutsOfTheirOwn(t *testing.T) {
	s := newSite(t)
	for i := range 3 * MaxAhead {
		s.submit(0, cut(fmt.Sprint("c", i), 500, 50, from(float64(100_000-1000*i))))
	}
	_, starts := s.foresee(0)
	require.Len(t, starts, MaxAhead)
	assert.Equal(t, fmt.Sprint("c", 3*MaxAhead-1), starts[0].CommandID)
}

func TestAClockStepIsFollowedOnlyIfItLastsAndSkipsNoCommand(t *testing.T) {
	for name, c := range map[string]struct {
		step, lasts time.Duration
		startS      float64
		followed    bool
	}{
		"brief":                      {time.Hour, DoubtStepFor - time.Minute, 50_000, false},
		"lasting":                    {time.Hour, DoubtStepFor + time.Minute, 50_000, true},
		"lasting, back":              {-time.Hour, DoubtStepFor + time.Minute, 50_000, true},
		"over a scheduled command":   {time.Hour, 2 * DoubtStepFor, 3000, false},
		"during a command":           {time.Minute, DoubtStepFor + time.Minute, 800, false},
		"once that command is over":  {time.Hour, 2 * DoubtStepFor, 800, true},
		"back over a command's past": {-time.Hour, 2 * DoubtStepFor, 10, false},
	} {
		s := newSite(t)
		s.submit(0, cut("a", 500, 600, from(c.startS)))
		var clock Clock
		now := clock.Now(0, origin, time.Second)
		for steady := time.Second; steady <= c.lasts; steady += time.Second {
			wall := origin.Add(steady + c.step)
			clock.FollowStep(steady, wall, &s.State)
			now = clock.Now(steady, wall, time.Second)
			s.order(now.Sub(origin).Seconds())
		}
		assert.Equal(t, c.followed, now.Equal(origin.Add(c.lasts+c.step)), name)
		assert.Equal(t, !c.followed, now.Equal(origin.Add(c.lasts)), name)
		assert.NotEqual(t, Missed, s.outcome("a"), name)
	}
}

func TestNodesAloneKeepTheRampUpOfACeilingFromAQuietHour(t *testing.T) {
	for name, c := range map[string]struct{ limitKW, recentKW float64 }{
		"over its baseline": {6000, 6000}, "over it, and only just reached": {6000, 7000}, "under it": {4900, 5000},
	} {
		s := newSite(t)
		s.meterKW = 5000
		s.submit(0, cut("c", c.limitKW, 3600, ceiling, func(r *Request) { r.RampUpKWPerS = 1 }))
		agenda := s.Agenda()
		aims, _ := agenda.Foresee(at(3000), 3000, Baseline{HeldBackS: new(600.0), UncutKW: 7000}, func(float64) float64 { return c.recentKW })
		require.NotEmpty(t, aims, name)
		assert.GreaterOrEqual(t, aims[len(aims)-1].AtS, 3600+7000-c.limitKW, name)
	}
}
