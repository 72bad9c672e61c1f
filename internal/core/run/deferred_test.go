package run_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/run"
)

// traffic offers a request every everyS for so many seconds, or until a job has ended. Each takes two seconds. With everyS 0 it starts none.
func (r *rig) traffic(work run.Work, everyS, seconds float64, until *job) {
	const lastsS = 2
	started := map[*job]float64{}
	for fromS, nextS := r.now.S, r.now.S; r.now.S < fromS+seconds && until.State() != run.Ended; r.pass(stepS) {
		if everyS > 0 && r.now.S >= nextS {
			doing := streaming
			if work.Unstreamed {
				doing = withholding
			}
			nextS += everyS
			if j, _ := r.proposal(admit.Proposal{MaxTokens: 100}); j != nil && r.Commit(r.now, &j.Run, work) {
				j.doing, r.jobs, started[j] = doing, append(r.jobs, j), r.now.S
			}
		}
		for _, j := range r.jobs {
			if atS, ours := started[j]; ours && r.now.S > atS+lastsS && j.State() < run.Diagnosing {
				r.Heard(r.now.S, &j.Run, 1)
				r.End(r.now, &j.Run, "")
			}
		}
	}
	for j := range started {
		assert.Empty(r.t, j.Cause(), "a request that the engine was serving has moved")
	}
}

func TestAPromptThatItsEngineDefersLeavesWhileLaterOnesAreServed(t *testing.T) {
	works := map[string]run.Work{"unstreamed": {Unstreamed: true}, "with tools": {MayPause: true}}
	for name, deferred := range works {
		for beside, others := range map[string]struct {
			work   run.Work
			everyS float64
		}{"streams": {plain, 0.5}, "many streams": {plain, 0.1}, "unstreamed answers": {works["unstreamed"], 0.5}, "nothing": {}} {
			for maker, shows := range map[string]struct {
				meter    meter
				logSteps int
			}{"vLLM": {meter: countsTokens}, "llama.cpp": {meter: countsSteps}, "SGLang": {countsSteps, 40}} {
				t.Run(name+", beside "+beside+", with the gauges of "+maker, func(t *testing.T) {
					r := provenRig(t, shows.meter)
					r.logSteps = shows.logSteps
					earlier := r.start(works["unstreamed"], withholding)
					r.pass(5)
					j := r.start(deferred, queueing)
					r.traffic(others.work, others.everyS, 12, j)
					assert.Equal(t, fleet.CauseStalled, j.Cause())
					r.traffic(others.work, others.everyS, 20, earlier)
					assert.Empty(t, earlier.Cause(), "it was running all along")
				})
			}
		}
	}
}

// The engine has room for three requests, and its queue is never empty. Nothing in that queue is ever passed.
func TestAnUnstreamedAnswerStaysBesideAQueueThatIsServedInOrder(t *testing.T) {
	for _, work := range []run.Work{{Unstreamed: true}, {MayPause: true}} {
		r := provenRig(t, countsSteps) // with a count of tokens, the gate would soon admit no more
		r.slots, r.capTokens = 3, 2000
		queue := []*job{r.start(work, queueing), r.start(work, queueing)}
		long := r.start(run.Work{Unstreamed: true}, withholding)
		for range 60 {
			served := queue[0]
			served.doing, queue = withholding, append(queue[1:], r.start(work, queueing))
			r.pass(0.4)
			r.Heard(r.now.S, &served.Run, 1)
			r.End(r.now, &served.Run, "")
			assert.Empty(t, served.Cause())
		}
		assert.Empty(t, long.Cause())
	}
}
