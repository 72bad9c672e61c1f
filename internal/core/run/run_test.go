package run_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/health"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/run"
)

var (
	plain = run.Work{}
	tools = run.Work{MayPause: true}
	image = run.Work{Media: true}
)

func TestOrdinaryWorkNeedsNoCanary(t *testing.T) {
	eachMeter(t, func(t *testing.T, r *rig) {
		j := r.start(plain, streaming)
		r.pass(60)
		r.End(r.now, &j.Run, "")
		r.pass(60)
		assert.Zero(t, r.canaries, "an emptied engine must stay idle")
	})
}

func TestOneRequestsSilenceSaysNothingAboutItsEngine(t *testing.T) {
	for name, begin := range map[string]func(*rig) *job{
		"a withheld tool call": func(r *rig) *job { return r.midAnswer(tools, withholding) },
		"withheld from the first token": func(r *rig) *job {
			j := r.start(tools, withholding)
			r.Heard(r.now.S, &j.Run, 0)
			return j
		},
		"a slow image":   func(r *rig) *job { return r.start(image, nothing) },
		"a slow grammar": func(r *rig) *job { return r.start(tools, nothing) },
	} {
		for others := range 2 {
			t.Run(name+[]string{", alone", ", among others"}[others], func(t *testing.T) {
				eachMeter(t, func(t *testing.T, r *rig) {
					for range others {
						r.start(plain, streaming)
					}
					j := begin(r)
					r.pass(300)
					assert.NotEqual(t, run.Ended, j.State(), j.Cause())
					assert.False(t, r.wasOut)
				})
			})
		}
	}
}

func TestCountersVouchForAnEngineWithNoRoomForACanary(t *testing.T) {
	for _, m := range []meter{countsTokens, countsSteps} {
		r := newRig(t, m)
		r.slots = 1
		j := r.midAnswer(tools, withholding)
		r.pass(300)
		assert.Equal(t, run.Decoding, j.State())
		assert.Zero(t, r.canaries)
	}
}

func TestTheEngineCanExplainASilenceThatTheRequestDoesNot(t *testing.T) {
	r := newRig(t, countsTokens)
	r.start(plain, streaming)
	j := r.midAnswer(plain, withholding) // its server hides reasoning
	assert.Greater(t, r.endsWithin(620, j, fleet.CauseStalled), 590.0)
	assert.False(t, r.wasOut)
}

func TestStepsThatNoStreamShowsExplainALoneSilence(t *testing.T) {
	r := newRig(t, countsSteps)
	j := r.midAnswer(plain, withholding)
	r.pass(300)
	assert.Equal(t, run.Decoding, j.State())
}

func TestAStreamThatStallsOnAWorkingEngineEndsAlone(t *testing.T) {
	for others := range 2 {
		eachMeter(t, func(t *testing.T, r *rig) {
			for range others {
				r.start(plain, streaming)
			}
			leastS, limitS := 5.0, 620.0
			if r.showsHiddenOutput(others) {
				leastS, limitS = 2, 12
			}
			assert.Greater(t, r.endsWithin(12, r.midAnswer(plain, nothing), fleet.CauseStalled), leastS)
			r.endsWithin(12, r.start(plain, nothing), fleet.CauseStalled)
			r.endsWithin(limitS, r.midAnswer(tools, nothing), fleet.CauseStalled)
			assert.Len(t, r.Runs(), others)
			assert.False(t, r.wasOut)
		})
	}
}

func TestAnothersToolCallDoesNotExcuseAStall(t *testing.T) {
	r := newRig(t, countsTokens)
	call := r.midAnswer(tools, withholding)
	r.endsWithin(12, r.midAnswer(plain, nothing), fleet.CauseStalled)
	assert.Equal(t, run.Decoding, call.State())
}

func TestAFrozenEngineIsFoundInTimeToResume(t *testing.T) {
	const limitS = fleet.RecoveryGapS - 1.4 // the rest is for the next engine
	for name, begin := range map[string]func(*rig) *job{
		"streaming":             func(r *rig) *job { return r.midAnswer(plain, streaming) },
		"before a first token":  func(r *rig) *job { return r.start(tools, nothing) },
		"inside a silent call":  func(r *rig) *job { return r.midAnswer(tools, withholding) },
		"just as a stream ends": func(r *rig) *job { return r.midAnswer(plain, streaming) },
	} {
		t.Run(name, func(t *testing.T) {
			for waitS := 0.0; waitS < 3; waitS += 7 * stepS {
				eachMeter(t, func(t *testing.T, r *rig) {
					j := begin(r)
					r.pass(waitS)
					if r.frozen = true; name == "just as a stream ends" {
						r.breaks(j, run.Cut)
					}
					r.endsWithin(limitS, j, fleet.CauseEngineSilent)
					r.pass(20)
					require.Equal(t, health.Hung, r.Health())
					r.frozen = false
					r.pass(1.2)
					assert.True(t, r.Up())
				})
			}
		})
	}
}

func TestAnImageThatStopsItsEngineStaysWhileOthersLeave(t *testing.T) {
	eachMeter(t, func(t *testing.T, r *rig) {
		other := r.midAnswer(plain, streaming)
		j := r.start(image, streaming)
		r.frozen = true
		r.endsWithin(1.6, other, fleet.CauseEngineSilent)
		r.pass(4)
		r.frozen = false
		r.pass(1)
		assert.Equal(t, run.Decoding, j.State())
		assert.True(t, r.Up())

		r.End(r.now, &j.Run, "")
		r.frozen = true
		r.endsWithin(12, r.start(image, streaming), fleet.CauseEngineSilent)
	})
}

func TestPatienceGrowsWithThePromptWithEarlierSilencesAndWithStrain(t *testing.T) {
	for _, shows := range []meter{noMetrics, countsTokens} {
		r := newRig(t, shows)
		long, _ := r.proposal(admit.Proposal{PromptTokens: 100_000})
		require.True(t, r.Commit(r.now, &long.Run, plain))
		r.frozen = true
		assert.InDelta(t, 16.4, r.endsWithin(20, long, fleet.CauseEngineSilent), 0.2)
	}

	r := newRig(t, noMetrics)
	again := r.midAnswer(run.Work{Silences: 1}, streaming)
	r.frozen = true
	assert.InDelta(t, 2.8, r.endsWithin(20, again, fleet.CauseEngineSilent), 0.2)

	r = newRig(t, noMetrics)
	j := r.midAnswer(tools, streaming) // only a canary, which needs CPU, could show its steps
	r.frozen, r.now.Strained = true, true
	assert.InDelta(t, 11.4, r.endsWithin(20, j, fleet.CauseEngineSilent), 0.2)
}

func TestABrokenStreamIsBlamedOnEvidence(t *testing.T) {
	for name, c := range map[string]struct {
		how          run.Break
		dead, broken bool
		cause        fleet.Cause
		unstarted    bool
		health       health.State
	}{
		"a 500 for one request":      {how: run.Cut, cause: fleet.CauseErrored, health: health.Up},
		"a connection closed unread": {how: run.Cut, cause: fleet.CauseErrored, health: health.Up},
		"a 429":                      {how: run.Full, cause: fleet.CauseOverloaded, unstarted: true, health: health.Up},
		"a 503 as it dies":           {how: run.Full, dead: true, cause: fleet.CauseEngineFailed, health: health.Down},
		"a refused connection":       {how: run.Unreached, dead: true, cause: fleet.CauseEngineFailed, unstarted: true, health: health.Down},
		"a crash":                    {how: run.Cut, dead: true, cause: fleet.CauseEngineFailed, health: health.Down},
		"a 500 for every request":    {how: run.Cut, broken: true, cause: fleet.CauseEngineFailed, health: health.Broken},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, countsTokens)
			j := r.start(plain, nothing)
			r.dead, r.broken = c.dead, c.broken
			r.breaks(j, c.how)
			r.endsWithin(3*stepS, j, c.cause)
			assert.Equal(t, c.unstarted, j.Unstarted())
			r.pass(10)
			assert.Equal(t, c.health, r.Health())
			r.dead, r.broken = false, false
			r.pass(1.2)
			assert.True(t, r.Up())
		})
	}
}

func TestNoNumberOfBadRequestsTakesAnEngineOut(t *testing.T) {
	eachMeter(t, func(t *testing.T, r *rig) {
		for range 100 {
			j := r.start(plain, nothing)
			r.breaks(j, run.Cut)
			r.endsWithin(0.1, j, fleet.CauseErrored)
		}
		assert.False(t, r.wasOut)
	})
}

func TestTokensReadAfterACrashDoNotClearTheEngine(t *testing.T) {
	r := newRig(t, countsTokens)
	other, j := r.start(plain, streaming), r.midAnswer(plain, streaming)
	r.dead = true
	r.breaks(j, run.Cut)
	r.now.AwakeS += 0.001
	r.Heard(r.now.S, &other.Run, 1)
	r.tick()
	r.endsWithin(0.1, j, fleet.CauseEngineFailed)
}

func TestAnAnswerLeavesAnIdleEngineThatItShowsToHaveSlowed(t *testing.T) {
	for name, c := range map[string]struct {
		work                                 run.Work
		neverFast, pinned, strained, crowded bool
	}{
		"": {}, "a wrong profile": {neverFast: true}, "a tool call": {work: tools}, "thinking would start again": {pinned: true}, "strain": {strained: true},
		"a crowded host": {crowded: true},
	} {
		r := newRig(t, countsTokens)
		if !c.neverFast {
			first := r.start(plain, streaming)
			r.pass(3)
			r.End(r.now, &first.Run, "")
		}
		r.slowdown, r.now.Strained, r.now.Crowded = 4, c.strained, c.crowded
		j := r.start(c.work, streaming)
		j.SetMovable(!c.pinned)
		if name != "" {
			r.pass(5)
			assert.Equal(t, run.Decoding, j.State(), name)
			continue
		}
		r.endsWithin(1.5, j, fleet.CauseEngineSlow)
		r.slowdown = 0
		r.pass(60)
		j = r.start(plain, streaming)
		j.SetMovable(true)
		r.pass(5)
		assert.Equal(t, run.Decoding, j.State(), "the account still remembers it as slow")
		assert.False(t, r.wasOut)
	}
}

func TestAGatesOwnPauseIsNotItsEnginesSlowness(t *testing.T) {
	r := newRig(t, countsTokens)
	first := r.start(plain, streaming)
	r.pass(3)
	r.End(r.now, &first.Run, "")
	j := r.start(plain, streaming)
	j.SetMovable(true)
	r.pass(0.1)

	r.now.S, r.now.AwakeS = r.now.S+0.9, r.now.AwakeS+0.1
	r.tick() // before it has read what the engine sent meanwhile
	require.Equal(t, run.Decoding, j.State(), j.Cause())
	r.Heard(r.now.S, &j.Run, int(0.9/stepS))
	r.pass(5)
	assert.Equal(t, run.Decoding, j.State(), j.Cause())
}

func TestAPromptLeavesASlowedEngineBeforeAnyTokenShowsIt(t *testing.T) {
	for name, c := range map[string]struct {
		busy             bool
		stayS, leavesInS float64
	}{
		"in time, if the engine was idle":          {stayS: 0.4, leavesInS: 0.3},
		"once overdue, if it was known to be fast": {busy: true, stayS: 0.9, leavesInS: 0.3},
	} {
		r := newRig(t, countsTokens)
		first := r.start(plain, streaming)
		r.pass(3)
		r.End(r.now, &first.Run, "")
		if c.busy {
			r.start(plain, streaming)
			for range 10 {
				r.pass(0.2)
				r.account.Report(r.now.S)
			}
		}
		j := r.start(plain, nothing)
		r.pass(c.stayS)
		assert.Equal(t, run.Prefilling, j.State(), name)
		r.endsWithin(c.leavesInS, j, fleet.CauseEngineSlow)
		assert.Greater(t, r.account.Report(r.now.S).Slowdown, float32(2), name)
	}
}

func TestAFullEngineIsLeftAloneBriefly(t *testing.T) {
	r := newRig(t, countsTokens)
	j := r.start(plain, nothing)
	r.breaks(j, run.Full)
	r.endsWithin(0.1, j, fleet.CauseOverloaded)
	_, refusal := r.proposal(admit.Proposal{})
	assert.True(t, refusal.Overload())
	r.pass(0.3)
	r.start(plain, streaming)
	assert.Zero(t, r.canaries)
}

func TestAnEngineThatIsBackEarnsItsLoad(t *testing.T) {
	r := newRig(t, countsTokens)
	for _, r.dead = range []bool{true, false} {
		r.pass(1.2)
	}
	for _, room := range []int{4, 8} {
		for range room {
			r.start(plain, streaming)
		}
		_, refusal := r.proposal(admit.Proposal{})
		assert.Equal(t, fleet.RefusedPrefill, refusal)
		r.pass(stepS)
	}
}

func TestRunsThatNobodyWantsEnd(t *testing.T) {
	r := newRig(t, countsTokens)
	forgotten, _ := r.proposal(admit.Proposal{})
	assert.InDelta(t, 30, r.endsWithin(31, forgotten, fleet.CauseReservationLost), 0.2)
	assert.False(t, r.Commit(r.now, &forgotten.Run, plain))

	contested, _ := r.proposal(admit.Proposal{})
	r.Attach(&contested.Run)
	assert.InDelta(t, 1, r.endsWithin(2, contested, fleet.CauseReservationLost), 0.2)

	j := r.start(plain, streaming)
	r.Detach(r.now, &j.Run)
	r.pass(2.5)
	r.Attach(&j.Run)
	r.Revoke(r.now, &j.Run)
	r.pass(10)
	r.Detach(r.now, &j.Run)
	assert.InDelta(t, 3, r.endsWithin(4, j, fleet.CauseAbandoned), 0.2)
}

func TestOnlyATokenWithTimeToSpareWaitsForOthers(t *testing.T) {
	r := newRig(t, countsTokens)
	j := r.start(plain, nothing)
	sweeps := func(afterS float64) [2]int {
		return [2]int{j.Sweeps(r.now.S+afterS, false), j.Sweeps(r.now.S+afterS, true)}
	}
	assert.Equal(t, [2]int{0, 0}, sweeps(0), "the first")
	r.Heard(r.now.S+0.2, &j.Run, 1)
	assert.Equal(t, [2]int{0, 3}, sweeps(0.2), "the answer may be a short one")
	assert.True(t, j.Eager(r.now.S+0.2))
	assert.False(t, j.Eager(r.now.S+1), "one that is nearly due is also sent at once")
	assert.Equal(t, [2]int{0, 1}, sweeps(0.6), "too little slack for a long wait")
	assert.Equal(t, [2]int{0, 0}, sweeps(1), "nearly due")
	r.Heard(r.now.S+0.2, &j.Run, run.EagerTokens-1)
	assert.Equal(t, [2]int{1, 3}, sweeps(0.2))
	r.Heard(r.now.S+1, &j.Run, 100)
	assert.Equal(t, [2]int{1, 3}, sweeps(1))
	assert.Equal(t, [2]int{0, 0}, sweeps(1.9), "far ahead, but near the longest gap")
	assert.Zero(t, testing.AllocsPerRun(100, func() { r.Heard(r.now.S, &j.Run, 1) }))
}

func TestAWaitForASweepIsNotASlowEngine(t *testing.T) {
	r := newRig(t, countsTokens)
	first := r.start(plain, streaming)
	r.pass(3)
	r.End(r.now, &first.Run, "")
	j, _ := r.proposal(admit.Proposal{})
	r.pass(0.4) // a slow network has used up its spare time
	require.True(t, r.Commit(r.now, &j.Run, plain))
	j.doing, r.jobs = nothing, append(r.jobs, j)
	j.SetMovable(true)
	r.pass(0.05)
	r.Heard(r.now.S, &j.Run, 1)
	r.pass(0.175)
	r.tick()
	assert.Equal(t, run.Decoding, j.State())
}

func TestAFrozenEngineWithManyAnswersIsFoundSooner(t *testing.T) {
	r := newRig(t, countsTokens)
	var j *job
	for range 8 {
		j = r.midAnswer(plain, streaming)
	}
	r.frozen = true
	assert.Greater(t, r.endsWithin(1.3, j, fleet.CauseEngineSilent), 1.0)
}

func TestTokensThatTheGateLeavesUnreadAreNotItsEnginesSlowness(t *testing.T) {
	for _, slowed := range []bool{false, true} {
		r := newRig(t, countsTokens)
		first := r.start(plain, streaming)
		r.pass(3)
		r.End(r.now, &first.Run, "")
		j, _ := r.proposal(admit.Proposal{FirstLeftS: 0.35})
		require.True(t, r.Commit(r.now, &j.Run, plain))
		j.SetMovable(true)
		r.Heard(r.now.S, &j.Run, 1)
		for endS := r.now.S + 2; r.now.S < endS && j.State() == run.Decoding; {
			unreadS := float64(max(j.Sweeps(r.now.S, false), 1))*run.SweepS + 0.04 // on a loaded host
			r.now.S, r.now.AwakeS = r.now.S+unreadS, r.now.AwakeS+unreadS
			r.tick() // just before the read
			tokens := int(unreadS / stepS)
			if slowed {
				tokens /= 8
			}
			r.Heard(r.now.S, &j.Run, tokens)
		}
		assert.Equal(t, slowed, j.Cause() == fleet.CauseEngineSlow, j.Cause())
	}
}

func TestAMovedAnswerOfAClassThatTheGateLacksIsReserved(t *testing.T) {
	r := newRig(t, countsTokens)
	proposal := admit.Proposal{Class: "removed", PromptTokens: 20, Generated: 5, FirstLeftS: 3, Recovery: true}
	ticket, refusal, _ := r.Propose(r.now, &proposal, false, plan.Held{}, plan.Seat{}, 0)
	require.Equal(t, fleet.Admitted, refusal)
	var moved run.Run
	r.Reserve(r.now, &moved, ticket, &proposal, false)
	assert.True(t, r.Commit(r.now, &moved, run.Work{}))
}
