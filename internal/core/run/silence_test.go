package run_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/run"
)

func TestAnAnswerLeavesAFrozenEngineInTimeAtAGateThatIsShortOfCPU(t *testing.T) {
	eachMeter(t, func(t *testing.T, r *rig) {
		j := r.midAnswer(plain, streaming)
		r.pass(1)
		r.frozen, r.now.Strained = true, true
		assert.Less(t, r.endsWithin(700, j, fleet.CauseEngineSilent), fleet.RecoveryGapS)
	})
}

func TestAStrainedGateWaitsForAPromptThatNoCounterWouldShow(t *testing.T) {
	r := newRig(t, noMetrics)
	j := r.midAnswer(plain, streaming)
	r.start(plain, reading)
	r.frozen, r.now.Strained = true, true
	assert.Greater(t, r.endsWithin(20, j, fleet.CauseEngineSilent), 11.0)
}

func TestAStrainedGateWaitsForAnEngineWhoseServerIsStarvedToo(t *testing.T) {
	eachMeter(t, func(t *testing.T, r *rig) {
		j := r.midAnswer(plain, streaming)
		r.frozen, r.now.Strained = true, true
		for range 22 { // each scrape takes up to 0.5 s
			for range 5 {
				r.now.S, r.now.AwakeS = r.now.S+run.TickS, r.now.AwakeS+run.TickS
				r.tick()
			}
			r.answer()
		}
		assert.Equal(t, run.Decoding, j.State(), j.Cause())
	})
}

func TestOneSilentRequestDoesNotShutAWorkingEngineWithNoMetrics(t *testing.T) {
	for others := range 2 {
		r := newRig(t, noMetrics)
		for range others {
			r.midAnswer(plain, streaming)
		}
		r.start(plain, nothing)
		r.pass(1.3)
		for range 8 {
			j, refusal := r.proposal(admit.Proposal{})
			require.Equal(t, fleet.Admitted, refusal, "with %d others, at %.1f s", others, r.now.AwakeS)
			r.Revoke(r.now, &j.Run)
			r.pass(1)
		}
	}
}

func TestAPromptThatSlowsTheOtherStreamsStillShutsAnEngineWithNoMetrics(t *testing.T) {
	r := newRig(t, noMetrics)
	r.midAnswer(plain, streaming)
	r.start(plain, reading)
	r.slowdown = 7
	r.pass(5)
	_, refusal := r.proposal(admit.Proposal{})
	assert.True(t, refusal.Overload())
}

func TestLongWorkOnEnginesWithNoMetricsRunsNoThirdTime(t *testing.T) {
	for _, media := range []bool{false, true} {
		r := newRig(t, noMetrics)
		r.slots = 1 // so a canary waits behind it
		j := r.start(run.Work{Media: media, Silences: 1}, reading)
		r.pass(30)
		assert.Equal(t, run.Prefilling, j.State(), j.Cause())
		r.endsWithin(35, j, fleet.CauseEngineSilent)
	}
}

func TestAnAnswerThatHasBegunLeavesASecondHungEngineWithNoMetricsSoon(t *testing.T) {
	r := newRig(t, noMetrics)
	r.frozen = true
	j, _ := r.proposal(admit.Proposal{Generated: 10, Recovery: true})
	require.True(t, r.Commit(r.now, &j.Run, run.Work{Silences: 1}))
	r.endsWithin(3, j, fleet.CauseEngineSilent)
}

func TestAStalledStreamLeavesAWorkingEngineInTime(t *testing.T) {
	for others := range 2 {
		eachMeter(t, func(t *testing.T, r *rig) {
			for range others {
				r.start(plain, streaming)
			}
			if r.showsHiddenOutput(others) {
				assert.Less(t, r.endsWithin(700, r.midAnswer(plain, nothing), fleet.CauseStalled), fleet.RecoveryGapS)
				assert.False(t, r.wasOut)
			}
		})
	}
}

// crowd starts so many streams, at a pace that the engine admits.
func (r *rig) crowd(streams int) {
	r.capTokens = 1000
	for range streams {
		r.midAnswer(plain, streaming)
	}
}

// stallOnABusyEngine returns how long a stalled stream stays beside 20 others.
func stallOnABusyEngine(t *testing.T) (tookS float64) {
	r := newRig(t, countsTokens)
	r.crowd(20)
	j := r.midAnswer(plain, nothing)
	fromS := r.now.AwakeS
	for k := 0; k < 30 && j.State() != run.Ended; k++ { // prompts keep coming, and scrapes find more or fewer tokens unread
		r.generated += 40 - 80*(k%2)
		other := r.start(plain, reading)
		r.pass(0.1)
		other.doing = streaming
		r.pass(0.35)
		r.End(r.now, &other.Run, "")
	}
	require.Equal(t, fleet.CauseStalled, j.Cause())
	return j.endedS - fromS
}

func TestAStalledStreamLeavesABusyEngineBeforeItsReview(t *testing.T) {
	assert.Less(t, stallOnABusyEngine(t), 8.0)
}

func TestHiddenOutputIsNeverCutBeforeItsReview(t *testing.T) {
	for _, others := range []int{0, 1, 4, 28, 40} {
		for _, work := range []run.Work{plain, tools} {
			eachMeter(t, func(t *testing.T, r *rig) {
				r.crowd(others)
				j := r.midAnswer(work, withholding)
				r.pass(10)
				assert.Equal(t, run.Decoding, j.State(), "beside %d others", others)
			})
		}
	}
}

func TestASlowScrapeIsNotTakenForStillCounters(t *testing.T) {
	for _, m := range []meter{countsTokens, countsSteps} {
		for scrapeSteps := range 24 {
			for phase := range 40 {
				r := newRig(t, m)
				r.scrapeSteps = scrapeSteps
				r.pass(float64(phase) * stepS)
				j := r.midAnswer(tools, withholding)
				r.pass(8)
				require.Equal(t, run.Decoding, j.State(), "scrapes of %d steps", scrapeSteps)
			}
		}
	}
}

// Another rank answers the canaries, and goes on with its own streams.
func TestAStreamThatAPromptHeldUpOnItsRankGoesOn(t *testing.T) {
	for name, end := range map[string]func(*rig, *job){
		"it is read":        func(r *rig, prompt *job) { r.pass(2.6); prompt.doing = streaming; r.pass(0.2) },
		"its client leaves": func(r *rig, prompt *job) { r.pass(0.6); r.End(r.now, &prompt.Run, fleet.CauseAbandoned); r.pass(3) },
	} {
		for others := range 2 {
			for _, work := range []run.Work{plain, tools} {
				eachMeter(t, func(t *testing.T, r *rig) {
					r.crowd(others)
					j := r.midAnswer(work, nothing)
					end(r, r.start(image, nothing))
					assert.Equal(t, run.Decoding, j.State(), name)
				})
			}
		}
	}
}

func TestAnUnstreamedCallMayBeReadingItsPrompt(t *testing.T) {
	r := newRig(t, countsTokens)
	j := r.midAnswer(plain, nothing)
	r.start(run.Work{Media: true, Unstreamed: true}, nothing)
	r.pass(5)
	assert.Equal(t, run.Decoding, j.State())
}

func TestAStalledStreamWithToolsLeavesAnEngineThatIsSeenToBeIdleInTime(t *testing.T) {
	for _, m := range []meter{countsTokens, countsSteps} {
		r := newRig(t, m)
		assert.Less(t, r.endsWithin(700, r.midAnswer(tools, nothing), fleet.CauseStalled), fleet.RecoveryGapS)
		assert.False(t, r.wasOut)
	}
}

func TestACallIsNotWithheldForLongerThanItsCapAllows(t *testing.T) {
	const capTokens = 200
	for _, m := range []meter{countsSteps, noMetrics} {
		r := newRig(t, m)
		r.start(plain, streaming)
		j, _ := r.proposal(admit.Proposal{MaxTokens: capTokens})
		require.True(t, r.Commit(r.now, &j.Run, tools))
		r.Heard(r.now.S, &j.Run, 1)
		assert.Greater(t, r.endsWithin(30, j, fleet.CauseStalled), 4*capTokens*stepS)
	}
}

func TestALoneStalledStreamWithToolsWaitsOnlyAsLongAsItsCapCouldTake(t *testing.T) {
	const capTokens = 1000
	perTokenS := fleet.DefaultClasses().Named("large").PerTokenS()
	for _, paceS := range []float64{perTokenS / 2, 3 * perTokenS} {
		r := newRig(t, noMetrics)
		r.capTokens = capTokens
		j := r.start(tools, nothing)
		for range 20 {
			r.pass(paceS)
			r.Heard(r.now.S, &j.Run, 1)
		}
		capS := capTokens * max(paceS, perTokenS)
		tookS := r.endsWithin(2.5*capS+20, j, fleet.CauseStalled)
		assert.Greater(t, tookS, 1.9*capS, "a call that is withheld has time")
	}
}

func TestTextThatMayBeTheStartOfALongStopStringIsAwaited(t *testing.T) {
	for others := range 2 {
		eachMeter(t, func(t *testing.T, r *rig) {
			for range others {
				r.start(plain, streaming)
			}
			j := r.midAnswer(run.Work{StopBytes: 300}, withholding)
			r.pass(300 * stepS)
			assert.Equal(t, run.Decoding, j.State(), j.Cause())
		})
	}
}

func TestAnEngineThatSendsInBurstsIsNotTakenToStall(t *testing.T) {
	const burstSteps = 120
	r := newRig(t, noMetrics)
	for range 6 {
		r.start(plain, withholding)
	}
	for k := range 60 {
		require.Len(t, r.jobs, 6)
		tokens := burstSteps
		if k < 6 {
			tokens = 1
		}
		r.Heard(r.now.S, &r.jobs[k%6].Run, tokens)
		r.pass(burstSteps * stepS / 6)
	}
}

func TestAnImageLeavesAnEngineThatHadStoppedBeforeItCame(t *testing.T) {
	eachMeter(t, func(_ *testing.T, r *rig) {
		r.midAnswer(plain, streaming)
		r.frozen = true
		r.pass(0.5)
		r.endsWithin(1.1, r.start(image, streaming), fleet.CauseEngineSilent)
	})
}

func TestAnAnswersNextCallIsWatchedLikeItsFirst(t *testing.T) {
	r := newRig(t, countsSteps)
	r.start(plain, streaming)
	j := r.midAnswer(plain, nothing)
	r.pass(1)
	j.NextCall()
	j.doing = streaming
	r.pass(1)
	j.doing = nothing
	r.endsWithin(12, j, fleet.CauseStalled)
}

func TestASilenceThatAnythingExplainsIsLeftToItsReview(t *testing.T) {
	for name, explain := range map[string]func(*rig, *job){
		"it is withheld":        func(_ *rig, j *job) { j.doing = withholding },
		"on a slow engine":      func(r *rig, j *job) { j.doing, r.slowdown = withholding, 8 },
		"it is queued":          func(_ *rig, j *job) { j.doing = queueing },
		"memory is short":       func(r *rig, _ *job) { r.reservesTokens = kvTokens },
		"a prompt is read":      func(r *rig, _ *job) { r.start(plain, reading) },
		"it makes another call": func(_ *rig, j *job) { j.NextCall() },
		"the host is crowded":   func(r *rig, _ *job) { r.now.Crowded = true },
		"the gate is strained":  func(r *rig, _ *job) { r.now.Strained = true },
	} {
		for others := range 2 {
			eachMeter(t, func(t *testing.T, r *rig) {
				if name == "memory is short" && r.meter == countsSteps { // it has no such gauge
					return
				}
				r.crowd(others)
				j := r.midAnswer(plain, nothing)
				explain(r, j)
				r.pass(10)
				assert.Equal(t, run.Decoding, j.State(), "%s, beside %d others", name, others)
			})
		}
	}
}

func TestStillCountersThatDoNotShowARequestSayNothingOfItsCall(t *testing.T) {
	r := newRig(t, countsTokens)
	r.otherRank = true
	j := r.midAnswer(tools, withholding)
	r.pass(10)
	assert.Equal(t, run.Decoding, j.State(), j.Cause())
}

func TestUnrelatedEventsDoNotKeepAStalledStream(t *testing.T) {
	for name, stall := range map[string]func(*rig, *job){
		"a short prompt's client leaves": func(r *rig, j *job) {
			j.doing = nothing
			r.pass(0.3)
			r.End(r.now, &r.start(plain, nothing).Run, fleet.CauseAbandoned)
		},
		"another stream had paused": func(r *rig, j *job) {
			r.jobs[0].doing = nothing
			r.pass(1.3)
			r.jobs[0].doing = streaming
			r.pass(3)
			j.doing = nothing
		},
		"a scrape had failed": func(r *rig, j *job) {
			r.meter = noMetrics
			r.pass(2)
			r.meter, j.doing = countsTokens, nothing
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, countsTokens)
			r.crowd(2)
			j := r.midAnswer(plain, streaming)
			stall(r, j)
			assert.Less(t, r.endsWithin(20, j, fleet.CauseStalled), fleet.RecoveryGapS)
		})
	}
}

func TestAnExactCountShowsAStallBesideManyStreamsAndALaterPrompt(t *testing.T) {
	r := newRig(t, countsTokens)
	r.crowd(20)
	j := r.midAnswer(plain, nothing)
	r.pass(1.2)
	r.start(plain, reading)
	assert.Less(t, 1.2+r.endsWithin(20, j, fleet.CauseStalled), fleet.RecoveryGapS)
}

func TestOutputThatIsHiddenWhileScrapesFailIsNotTakenForAStall(t *testing.T) {
	for failedS := 0.5; failedS < 5; failedS += 0.25 {
		r := newRig(t, countsTokens)
		r.crowd(2)
		j := r.midAnswer(plain, withholding)
		r.meter = noMetrics
		r.pass(failedS)
		r.meter = countsTokens
		r.pass(10 - failedS)
		assert.Equal(t, run.Decoding, j.State(), "scrapes failed for %v s", failedS)
	}
}

func TestACallsNextEventMayTakeItsGapItsStopStringAndAStrainedGatesGrace(t *testing.T) {
	r := newRig(t, countsTokens)
	j := r.start(tools, nothing)
	assert.InDelta(t, 6, j.EventDueS(r.now, 5, 0), 1e-9)
	assert.Greater(t, j.EventDueS(r.now, 5, 55), 6+55*stepS)
	r.now.Strained = true
	assert.InDelta(t, 16, j.EventDueS(r.now, 5, 0), 1e-9)
}
