package run_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

// expectLeftLate expects that finding the fault alone takes longer than the whole recovery may.
func expectLeftLate(r *rig, j *job, cause fleet.Cause) {
	r.t.Helper()
	tookS := r.endsWithin(700, j, cause)
	knownbug.Expect(r.t, "T6", func(t knownbug.T) { assert.Less(t, tookS, fleet.RecoveryGapS) })
}

func TestAnImageLeavesAFrozenEngineInTime(t *testing.T) {
	r := newRig(t, countsTokens)
	r.frozen = true
	expectLeftLate(r, r.start(image, streaming), fleet.CauseEngineSilent)
}

func TestAStalledStreamWithToolsLeavesAnEngineWithNoMetricsInTime(t *testing.T) {
	r := newRig(t, noMetrics)
	expectLeftLate(r, r.midAnswer(tools, nothing), fleet.CauseStalled)
}

func TestLongWorkOnAnEngineWithNoMetricsIsNotRunAgain(t *testing.T) {
	for name, work := range map[string]run.Work{"a prompt far past its estimate": plain, "an image": image} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, noMetrics)
			r.slots = 1 // so a canary waits behind it
			j := r.start(work, reading)
			r.pass(20)
			knownbug.Expect(t, "T6", func(t knownbug.T) { assert.Empty(t, j.Cause()) })
		})
	}
}

func TestAStalledStreamLeavesAWorkingEngineThatCountsNoTokensInTime(t *testing.T) {
	for _, m := range []meter{countsSteps, noMetrics} {
		r := newRig(t, m)
		r.start(plain, streaming)
		expectLeftLate(r, r.midAnswer(plain, nothing), fleet.CauseStalled)
	}
	r := newRig(t, noMetrics)
	expectLeftLate(r, r.midAnswer(plain, nothing), fleet.CauseStalled)
}

func TestAStalledStreamLeavesABusyEngineInTime(t *testing.T) {
	tookS := stallOnABusyEngine(t)
	knownbug.Expect(t, "T6", func(t knownbug.T) { assert.Less(t, tookS, fleet.RecoveryGapS) })
}

func TestAStrainedGateLeavesAnEngineWhoseWholeProcessIsStoppedInTime(t *testing.T) {
	r := newRig(t, countsTokens)
	j := r.midAnswer(plain, streaming)
	r.frozen, r.mute, r.now.Strained = true, true, true
	expectLeftLate(r, j, fleet.CauseEngineSilent)
}

func TestAStalledStreamLeavesInTimeAfterAnImagesClientHasLeft(t *testing.T) {
	r := newRig(t, countsTokens)
	r.crowd(2)
	j := r.midAnswer(plain, nothing)
	r.pass(0.3)
	r.End(r.now, &r.start(image, nothing).Run, fleet.CauseAbandoned)
	expectLeftLate(r, j, fleet.CauseStalled)
}

func TestASwallowedContinuationWithALongStopStringIsLeftInTime(t *testing.T) {
	r := newRig(t, countsTokens)
	waitS := r.start(run.Work{MayPause: true, StopBytes: 55}, withholding).EventDueS(r.now, 0, 55)
	knownbug.Expect(t, "X4505", func(t knownbug.T) { assert.Less(t, waitS, fleet.RecoveryGapS) })
}
