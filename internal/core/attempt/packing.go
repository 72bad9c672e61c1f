package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// When machines fail in a cut, their answers compete for the instances that are busy anyway. Those that would keep another
// awake longest should get them. Routers cannot sort what they each hold, so an answer yields to others by waiting a little.
const (
	// yieldShare is the most that it gives up of the time that it can spare.
	yieldShare = 0.3
	// readingFactor allows for other answers' share of the steps that read its context.
	readingFactor = 1.5
	// An answer lingers if it runs for lingeringTokens more, which is about half a minute.
	lingeringTokens = 1000
)

// packs reports whether the answer is moving within a pool that saves instances.
func (r *Request) packs() bool {
	return r.progress.Model != nil && r.router.Placer.Packs(r.nowS, r.progress.Model.Pool)
}

// yieldS is the wait before a recovery's search. It is 0 for a long context, and for an answer that is sure to linger.
func (r *Request) yieldS() float64 {
	if r.ranOn == nil || r.onTime || !r.packs() {
		return 0
	}
	age := r.progress.Tokens
	spareS := fleet.RecoveryGapS - r.waitedS() - readingFactor*r.ranOn.Profile.PrefillSpanS(0, float64(r.PromptTokens+age))
	curve, capped := &r.candidate.Expect.Profile.Curve, r.MaxTokens > 0
	lingers := estimate.Share(curve.Drop(estimate.PointOf(age+lingeringTokens), capped) - curve.Drop(estimate.PointOf(age), capped))
	return yieldShare * max(spareS, 0) * float64(1-lingers)
}
