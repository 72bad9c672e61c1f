package retry

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// One failure moves many answers at once, and routers cannot sort what they each hold. Short waits before the
// search put the whole site's answers in order, so that those with the least time to spare ask for room first.

const (
	// yieldShare is the most that an answer gives up of the time that it can spare.
	yieldShare = 0.3
	// After surveyS of that its router knows how much has failed. If that is over crowdedShare of the pool, the rest need all the time for reading.
	surveyS, crowdedShare = 0.1, 0.2
	// In an overloaded pool an answer gives up turnShare of what it can spare beyond turnFromS.
	turnShare, turnFromS = 0.05, 0.8
	// An answer lingers if it runs for lingeringTokens more, which is about half a minute.
	lingeringTokens = 1000
)

// yieldS is the wait in a pool that saves instances. It is 0 for a long context, and for an answer that is sure to linger,
// since that one keeps an instance awake wherever it goes.
func (h *History) yieldS() float64 {
	j := h.job
	if !h.RanHere() || h.lessons.OnTime || !j.Packs() {
		return 0
	}
	age := j.Progress.Tokens
	curve, capped := &h.run.Place.Expect.Profile.Curve, j.MaxTokens > 0
	lingers := estimate.Share(curve.Drop(estimate.PointOf(age+lingeringTokens), capped) - curve.Drop(estimate.PointOf(age), capped))
	return yieldShare * max(j.SpareS(*j.Progress.Model)-h.inheritedS(), 0) * float64(1-lingers)
}

// inheritedS is the most that each other instance has to read, if the answer's machine has failed with its memory full.
// In a small pool that takes all the time there is, so no instance may stand waiting for answers that yield.
func (h *History) inheritedS() float64 {
	profile := &h.suspect.Profile
	return profile.PrefillS(float64(h.run.Place.InheritShare) * float64(profile.KVTokens))
}

// YieldsOn returns the rest of that wait, once, if the answer goes on yielding after surveyS.
func (h *History) YieldsOn() (forS float64, yields bool) {
	j := h.job
	if !j.Begun() || j.NowS >= h.wait.yieldUntilS || j.Site.Placer.LostShare(j.NowS, j.Progress.Model.Pool) > crowdedShare {
		return 0, false
	}
	forS, h.wait.yieldUntilS = h.wait.yieldUntilS-j.NowS, 0
	return forS, true
}

func (h *History) turnS() float64 {
	if !h.RanHere() || h.lessons.OnTime || !h.run.Place.Overloaded {
		return 0
	}
	return TurnS(h.job, h.job.Source.Model)
}

// TurnS is an answer's wait in an overloaded pool.
func TurnS(j *job.Job, served wire.Model) float64 {
	return turnShare * max(j.SpareS(served)-turnFromS, 0)
}
