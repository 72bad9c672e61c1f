package run_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

func TestAnEvictedAnswerWaitsForThoseAheadOfItAndNoOthers(t *testing.T) {
	r := newRig(t, countsTokens)
	ahead := r.start(plain, streaming)
	j := r.midAnswer(plain, queueing)
	r.pass(1500)
	assert.Equal(t, run.Decoding, j.State())

	r.start(plain, streaming)
	r.End(r.now, &ahead.Run, "")
	assert.Greater(t, r.endsWithin(620, j, fleet.CauseStalled), 580.0)
	assert.False(t, r.wasOut)
}

func TestAnEvictedAnswerHasTimeToBeReadAgain(t *testing.T) {
	r := newRig(t, countsTokens)
	r.start(plain, streaming)
	j := r.start(plain, streaming)
	r.Heard(r.now.S, &j.Run, 100_000)
	j.doing = queueing
	r.pass(30)
	j.doing = nothing
	assert.Greater(t, r.endsWithin(30, j, fleet.CauseStalled), 15.0)
}

func TestTheAccountShowsEvictionsOnAnEngineWithNoMetrics(t *testing.T) {
	r := newRig(t, noMetrics)
	var jobs [4]*job
	for at := range jobs {
		jobs[at] = r.start(plain, streaming)
	}
	for _, j := range jobs {
		r.Heard(r.now.S, &j.Run, kvTokens/len(jobs))
	}
	jobs[3].doing = queueing
	r.pass(100)
	assert.Equal(t, run.Decoding, jobs[3].State())
}

func TestAnEvictionIsNotTakenForASlowEngine(t *testing.T) {
	r := newRig(t, countsTokens)
	first := r.start(plain, streaming)
	r.pass(3)
	r.End(r.now, &first.Run, "")
	j := r.start(plain, streaming) // alone, and so on trial
	j.SetMovable(true)
	r.pass(5)
	r.start(plain, streaming)
	for _, d := range []doing{queueing, streaming} {
		j.doing = d
		r.pass(60)
		assert.Equal(t, run.Decoding, j.State(), j.Cause())
	}
}

func TestAQueueOfNewRequestsDoesNotExplainAStalledStream(t *testing.T) {
	for _, m := range []meter{countsTokens, countsSteps} {
		r := newRig(t, m)
		r.start(plain, streaming)
		j := r.midAnswer(plain, nothing)
		for range 8 {
			arrival := r.start(plain, queueing)
			r.pass(1)
			r.End(r.now, &arrival.Run, "")
			r.pass(1.5)
		}
		assert.Equal(t, fleet.CauseStalled, j.Cause())
	}
}

func TestAQueueThatLaterRequestsGetThroughDoesNotExplainAStalledStream(t *testing.T) {
	for _, m := range []meter{countsTokens, countsSteps} {
		r := newRig(t, m)
		r.start(plain, streaming)
		j := r.midAnswer(plain, nothing)
		r.midAnswer(plain, queueing)
		for range 30 {
			served := r.start(plain, streaming)
			r.pass(1)
			r.End(r.now, &served.Run, "")
		}
		assert.Equal(t, fleet.CauseStalled, j.Cause())
	}
}

// overfill gives the engine answers that take all its memory, by its gauge and by the account.
func (r *rig) overfill(elders ...*job) {
	r.reservesTokens = kvTokens
	for _, j := range elders {
		r.Heard(r.now.S, &j.Run, kvTokens/len(elders))
	}
}

func TestAnEvictedStreamLeavesItsEngine(t *testing.T) {
	eachMeter(t, func(t *testing.T, r *rig) {
		elder, j := r.start(plain, streaming), r.midAnswer(plain, streaming)
		elder.SetMovable(true)
		j.SetMovable(true)
		r.overfill(elder)
		j.doing = queueing
		assert.Greater(t, r.endsWithin(3, j, fleet.CauseEvicted), 1.5)
		r.pass(10)
		assert.Equal(t, run.Decoding, elder.State())
		assert.False(t, r.wasOut)
	})
}

func TestAnEvictedStreamStaysIfItsMoveCouldFail(t *testing.T) {
	for _, stopping := range []bool{false, true} {
		r := newRig(t, countsTokens)
		elder, j := r.start(plain, streaming), r.midAnswer(plain, queueing)
		j.SetMovable(stopping)
		r.SetStopping(stopping)
		r.overfill(elder)
		r.pass(100)
		assert.Equal(t, run.Decoding, j.State())
	}
}

func TestAnEvictedStreamThatCannotBeContinuedDoesNotStall(t *testing.T) {
	r := newRig(t, countsTokens)
	elder, j := r.start(plain, streaming), r.midAnswer(plain, queueing)
	r.overfill(elder)
	r.pass(10)
	knownbug.Expect(t, "T6", func(t knownbug.T) { assert.Equal(t, fleet.CauseEvicted, j.Cause()) })
}

func TestOnlyTheNewestSilentRunIsTakenForEvictedAndItFirstWaitsAsLongAsItHasWorked(t *testing.T) {
	for _, work := range []run.Work{{MayPause: true}, {Unstreamed: true}} {
		r := newRig(t, countsTokens)
		elder, older, newer := r.start(plain, streaming), r.start(work, withholding), r.start(work, withholding)
		if work.MayPause {
			for _, j := range []*job{older, newer} {
				r.Heard(r.now.S, &j.Run, 1)
				j.SetUnsent(true)
			}
		}
		r.pass(20)
		r.overfill(elder)
		newer.doing = queueing
		assert.Greater(t, r.endsWithin(23, newer, fleet.CauseEvicted), 20.0)
		r.pass(60)
		assert.NotEqual(t, run.Ended, older.State())
	}
}

func TestAPromptLeavesTheQueueOnlyOfAnEngineThatIsOutOfMemory(t *testing.T) {
	r := newRig(t, countsTokens)
	elder := r.midAnswer(plain, streaming)
	j := r.start(plain, queueing)
	r.reservesTokens = 0.9 * kvTokens
	r.Heard(r.now.S, &elder.Run, r.reservesTokens)
	r.pass(8)
	assert.Equal(t, run.Prefilling, j.State())
	r.overfill(elder)
	r.endsWithin(5, j, fleet.CauseEvicted)
}

// SGLang gives no tokens while it reads a prompt.
func TestAQueueOfPromptsDoesNotMakeSilentStreamsEvicted(t *testing.T) {
	r := newRig(t, countsTokens)
	j := r.midAnswer(plain, streaming)
	j.SetMovable(true)
	r.pass(5)
	long := r.start(plain, reading)
	long.readTokens = 0.85 * kvTokens
	r.start(plain, queueing)
	j.doing = nothing
	r.pass(4)
	assert.Equal(t, run.Decoding, j.State())
}
