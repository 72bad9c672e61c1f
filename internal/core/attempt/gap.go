package attempt

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt/gap"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

const (
	// yieldShare is the most that an answer gives up of the time that it can spare.
	yieldShare = 0.3
	// After surveyS of that its router knows how much has failed. If that is over crowdedShare of the pool, the rest need all the time for reading.
	surveyS, crowdedShare = 0.1, 0.2
	// In an overloaded pool it gives up turnShare of what it can spare beyond turnFromS.
	turnShare, turnFromS = 0.05, 0.8
	// An answer lingers if it runs for lingeringTokens more, which is about half a minute.
	lingeringTokens = 1000
)

// Need is for the stream just begun, or for the Forward whose verdict is awaited.
func (r *Request) Need() gap.Need {
	need := r.needOn(r.Source.Model)
	if r.State == Forwarding {
		need.Profile = r.router.profileOf(r.Class.Pools[0])
	}
	need.Overloaded = r.candidate.Overloaded
	return need
}

func (r *Request) needOn(served Model) gap.Need {
	need := gap.Need{ContextTokens: cmp.Or(r.progress.PromptTokens, r.PromptTokens) + r.progress.Tokens, SinceS: r.nowS - r.waitedS()}
	for _, known := range r.router.contexts {
		if known.has(served) {
			need.Profile = known.profile
		}
		need.HandedOver = need.HandedOver || known.Pool.Prefills() && known.Pool.Served() == served.Pool
	}
	return need
}

// spareS is what is left of the gap beyond that, for an answer that has begun.
func (r *Request) spareS() float64 { return r.spareOn(*r.progress.Model) }

func (r *Request) spareOn(served Model) float64 {
	need := r.needOn(served)
	return fleet.RecoveryGapS - r.waitedS() - need.RestartS(need.ContextTokens)
}

// packs reports whether the answer is moving within a pool that saves instances.
func (r *Request) packs() bool {
	return r.progress.Model != nil && r.router.Placer.Packs(r.nowS, r.progress.Model.Pool)
}

// pressed reports whether the answer has no time to look for a busy instance. One that is past the gap has no deadline left to miss.
func (r *Request) pressed() bool {
	return r.progress.Model != nil && r.waitedS() < fleet.RecoveryGapS && r.spareS() < 0
}

// yieldS is the wait before a recovery's search. Routers cannot sort what they each hold, so this puts the site's
// answers in order. It is 0 for a long context, and for an answer that is sure to linger.
func (r *Request) yieldS() float64 {
	if r.ranOn == nil || r.onTime || !r.packs() {
		return 0
	}
	age := r.progress.Tokens
	curve, capped := &r.candidate.Expect.Profile.Curve, r.MaxTokens > 0
	lingers := estimate.Share(curve.Drop(estimate.PointOf(age+lingeringTokens), capped) - curve.Drop(estimate.PointOf(age), capped))
	return yieldShare * max(r.spareS()-r.inheritedS(), 0) * float64(1-lingers)
}

// inheritedS is the most that each other instance has to read, if the answer's machine has failed with its memory full.
// In a small pool that takes all the time there is, so no instance may stand waiting for answers that yield.
func (r *Request) inheritedS() float64 {
	profile := &r.ranOn.Profile
	return profile.PrefillS(float64(r.candidate.InheritShare) * float64(profile.KVTokens))
}

// yields reports whether the answer goes on yielding after surveyS.
func (r *Request) yields() bool {
	model := r.progress.Model
	return model != nil && r.nowS < r.yieldUntilS && r.router.Placer.LostShare(r.nowS, model.Pool) <= crowdedShare
}

// turnS is a moment's wait that lets the answers with least time to spare, of all that one failure has moved, ask for room first.
func (r *Request) turnS() float64 {
	if r.ranOn == nil || r.onTime || !r.candidate.Overloaded {
		return 0
	}
	return r.turnOn(r.Source.Model)
}

// resumedTurnS is the same for the answers that a lost site's clients bring, which overload any pool for a moment.
func (r *Request) resumedTurnS() float64 {
	if r.goal != finding || r.progress.Model == nil || !slices.ContainsFunc(r.router.peers, r.router.justLost) {
		return 0
	}
	return r.turnOn(*r.progress.Model)
}

func (r *Request) turnOn(served Model) float64 {
	return turnShare * max(r.spareOn(served)-turnFromS, 0)
}
