package attempt

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// When machines fail in a cut, their answers compete for the instances that are busy anyway. Those that would keep another
// awake longest should get them. Routers cannot sort what they each hold, so an answer yields to others by waiting a little.
const (
	// yieldShare is the most that it gives up of the time that it can spare.
	yieldShare = 0.3
	// busyReadingFactor allows for other answers' share of the steps that read its context.
	busyReadingFactor = 1.3
	// An answer lingers if it runs for lingeringTokens more, which is about half a minute.
	lingeringTokens = 1000
)

// packs reports whether the answer is moving within a pool that saves instances.
func (r *Request) packs() bool {
	return r.progress.Model != nil && r.router.Placer.Packs(r.nowS, r.progress.Model.Pool)
}

// readingS is how long an empty instance like the last one takes to read the answer's context again.
func (r *Request) readingS() float64 {
	profile := &r.ranOn.Profile
	tokens := float64(cmp.Or(r.progress.PromptTokens, r.PromptTokens) + r.progress.Tokens)
	steps := 1 + tokens/float64(max(profile.PrefillTokensPerStep, 1))
	return profile.PrefillSpanS(0, tokens) + steps*(profile.DecodeS(1)+profile.ReadKVS(tokens))
}

// pressed reports whether the answer has no time to look for a busy instance. One that is past the gap has no deadline left to miss.
func (r *Request) pressed() bool {
	leftS := fleet.RecoveryGapS - r.waitedS()
	return r.ranOn != nil && leftS > 0 && r.readingS() > leftS
}

// yieldS is the wait before a recovery's search. It is 0 for a long context, and for an answer that is sure to linger.
func (r *Request) yieldS() float64 {
	if r.ranOn == nil || r.onTime || !r.packs() {
		return 0
	}
	age := r.progress.Tokens
	spareS := fleet.RecoveryGapS - r.waitedS() - busyReadingFactor*r.readingS()
	curve, capped := &r.candidate.Expect.Profile.Curve, r.MaxTokens > 0
	lingers := estimate.Share(curve.Drop(estimate.PointOf(age+lingeringTokens), capped) - curve.Drop(estimate.PointOf(age), capped))
	return yieldShare * max(spareS, 0) * float64(1-lingers)
}
