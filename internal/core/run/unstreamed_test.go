package run_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/health"
	"github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/sim/engine"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

var unstreamed = run.Work{Unstreamed: true}

func TestARequestThatIsNotStreamedRunsForAsLongAsItsEngineWorks(t *testing.T) {
	eachMeter(t, func(t *testing.T, r *rig) {
		j := r.start(unstreamed, withholding)
		r.pass(900)
		assert.NotEqual(t, run.Ended, j.State(), j.Cause())
		assert.False(t, r.wasOut)

		r.frozen = true
		r.endsWithin(2, j, fleet.CauseEngineSilent)
	})
}

// served is what became of a minute and a half of requests on one simulated engine.
type served struct {
	admitted, late, toldLate, madeTokens, toldTokens int
	// kvError is the account's mean error, as a share of the memory in use.
	kvError, slowdown float64
}

type simulated struct {
	*job
	work        engine.Request
	dueS        float64
	heardTokens int
}

func serve(t *testing.T, m meter, work run.Work, perS, slowdown float64) (s served) {
	const promptTokens, sweepS, sweeps = 500, 0.02, 4500
	r, dice := newRig(t, m), rand.New(rand.NewPCG(1, 2))
	e := engine.New(r.now.S, engine.Config{Physics: physics.Larkspur()[larkspur.Large]})
	e.Slow(r.now.S, slowdown)
	target := fleet.DefaultClasses().Named("large")
	var running []*simulated
	var errorTokens, usedTokens float64
	read := func(one *simulated) (ended bool) {
		ended = one.work.Ended()
		if more := one.work.Tokens() - one.heardTokens; more > 0 && (ended || !work.Unstreamed) {
			r.account.Counted(one.Ticket, promptTokens)
			r.Heard(r.now.S, &one.Run, more)
			one.heardTokens += more
		}
		if ended {
			r.End(r.now, &one.Run, "")
			s.madeTokens += one.heardTokens
			if r.now.S > one.dueS {
				s.late++
			}
		}
		return ended
	}
	for sweep := 0; sweep < sweeps || len(running) > 0; sweep++ {
		r.now.S, r.now.AwakeS = r.now.S+sweepS, r.now.AwakeS+sweepS
		e.AdvanceTo(r.now.S)
		running = slices.DeleteFunc(running, read)
		if arrives, tokens := dice.Float64() < perS*sweepS, 100+dice.IntN(400); arrives && sweep < sweeps {
			if j, _ := r.proposal(admit.Proposal{PromptTokens: promptTokens, MaxTokens: 500}); j != nil {
				one := &simulated{job: j, work: engine.Request{PromptTokens: promptTokens, OutputTokens: tokens}}
				one.dueS = r.now.S + target.FirstTokenS(promptTokens) + float64(tokens-1)*target.PerTokenS()
				require.True(t, r.Commit(r.now, &j.Run, work))
				require.NoError(t, e.Submit(r.now.S, &one.work))
				running, s.admitted = append(running, one), s.admitted+1
			}
		}
		if sweep%10 != 9 && (sweep < sweeps || len(running) > 0) {
			continue
		}
		checks, ended := r.Tick(r.now)
		require.Empty(t, ended)
		if stats := e.Stats(); checks.Scrape {
			gauges := health.Gauges{Running: stats.Running, Progress: float64(stats.Steps), HasKV: true, KVShare: float64(stats.KVTokens) / kvTokens}
			if gauges.Counted = m == countsTokens; gauges.Counted {
				gauges.Generated = s.madeTokens
				for _, one := range running {
					gauges.Generated += one.work.Tokens()
				}
			}
			r.Scraped(r.now, gauges)
		}
		report := r.account.Report(r.now.S)
		errorTokens += math.Abs(float64(report.KVTokens) - float64(e.Stats().KVTokens))
		usedTokens += float64(e.Stats().KVTokens)
		if sweep < sweeps {
			s.slowdown = float64(report.Slowdown)
		}
		for _, finished := range report.Finished {
			s.toldTokens += int(finished.Growth.ToTokens)
			if finished.Late {
				s.toldLate++
			}
		}
	}
	s.kvError = errorTokens / usedTokens
	return s
}

func TestRequestsThatAreNotStreamedAreAdmittedAndAccountedAsStreamsAre(t *testing.T) {
	for _, test := range []struct {
		meter          meter
		perS, slowdown float64
	}{{countsTokens, 3, 1}, {countsTokens, 25, 1}, {countsTokens, 3, 1.4}, {countsTokens, 25, 1.4}, {countsSteps, 3, 1.4}} {
		streams := serve(t, test.meter, plain, test.perS, test.slowdown)
		wholes := serve(t, test.meter, unstreamed, test.perS, test.slowdown)
		t.Logf("%+v\n  streamed:   %+v\n  unstreamed: %+v", test, streams, wholes)
		assert.InEpsilon(t, streams.admitted, wholes.admitted, 0.1)
		assert.InEpsilon(t, test.slowdown, wholes.slowdown, 0.1)
		assert.InEpsilon(t, wholes.madeTokens, wholes.toldTokens, 0.02)
		assert.Zero(t, wholes.toldLate)
		assert.Less(t, wholes.kvError, 0.05)
		assert.Zero(t, wholes.late)
	}
}

func TestRequestsThatAreNotStreamedAreOnTimeOnAFullEngineThatCountsNoTokens(t *testing.T) {
	wholes := serve(t, countsSteps, unstreamed, 25, 1.4)
	assert.Equal(t, wholes.late, wholes.toldLate)
	knownbug.Expect(t, "X6001", func(t knownbug.T) { assert.Zero(t, wholes.late) })
}
