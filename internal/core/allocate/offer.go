package allocate

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
)

// Deepest is how low power would go if the deepest safe cut had begun at the forecaster's last full update.
func (a *Allocator) Deepest() *forecast.Curve { return a.deepest().Curve }

// FirmKW is the largest cut from a baseline that would be firm, if it had to be in place by a deadline.
func (a *Allocator) FirmKW(baselineKW, deadlineS float64) float64 {
	if !a.f.Learned {
		return 0
	}
	return a.Deepest().FirmKW(baselineKW, deadlineS, 0)
}

// FirmWithoutKW is the largest cut from a baseline that would be firm if some levers could not be used.
func (a *Allocator) FirmWithoutKW(baselineKW float64, unused ...Lever) float64 {
	return a.DeepestWithout(unused...).FirmKW(baselineKW, forecast.DeadlineS, 0)
}

// DeepestWithout is Deepest if some levers could not be used.
func (a *Allocator) DeepestWithout(unused ...Lever) *forecast.Curve {
	uses := a.deepest().uses
	for _, id := range unused {
		uses[id] = 0
	}
	if at := slices.IndexFunc(a.options, func(o option) bool { return o.uses == uses }); at >= 0 {
		return a.options[at].Curve
	}
	return a.f.Deepest(a.moves(uses))
}

// AfterRackLossKW is the largest cut from a baseline that would be firm even if the worst rack were lost in it.
func (a *Allocator) AfterRackLossKW(baselineKW float64) float64 {
	deepest := a.Deepest()
	return deepest.FirmKW(baselineKW, forecast.DeadlineS, deepest.RackLossKW)
}

// Needed is the least use of the levers for a cut to be firm, to leave room for steering to a target, and to bear the loss of racks.
// deadlineS is 0 if it is too late for that to matter.
func (a *Allocator) Needed(baselineKW, cutKW, targetKW, deadlineS float64) Uses {
	// Racks share power and switches, so keptShare of the cut should outlast the loss of lostRacks.
	// The heaviest worthShare of flexible requests hold nearly all the contexts, so no more are downgraded for that.
	// With nothing to downgrade, no other lever is pulled for it: work that is sent away can be lost with its site.
	const lostRacks, keptShare, worthShare = 2, 0.85, 0.3
	meets := func(o option) bool {
		return (deadlineS == 0 || o.FirmKW(baselineKW, deadlineS, 0) >= cutKW) && o.holds(targetKW)
	}
	if a.most[Wait] > 0 { // work that could be made to wait at once is reserve enough, and need not wait for the chance of a loss
		if uses := a.mildest(meets); a.unheldKW(uses) > max((1-keptShare)*cutKW, 0) {
			return uses
		}
	}
	return a.mildest(func(o option) bool {
		bears := o.uses[Downgrade] >= worthShare || a.most[Downgrade] == 0 || o.worstHeld().Mean+lostRacks*o.RackLossKW <= baselineKW-keptShare*cutKW
		return meets(o) && bears
	})
}
