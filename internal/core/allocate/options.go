package allocate

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
)

// option is the deepest safe cut with a share of flexible requests moved.
type option struct {
	share float64
	*forecast.Curve
}

// The first option moves leastOptionShare, and each moves optionGrowth times the one before: the first few requests are most of the work.
const leastOptionShare, optionGrowth = 0.04, 1.7

func (a *Allocator) weighOptions() {
	a.flexible = rankFlexible(a.f.Estimate)
	a.options = append(a.options[:0], option{0, a.f.Deepest(nil)})
	most := a.flexible.most()
	for share := leastOptionShare; a.options[len(a.options)-1].share < most; share *= optionGrowth {
		a.options = append(a.options, option{min(share, most), a.f.Deepest(a.flexible.moves(share))})
	}
}

// deepest is the option that draws least, at the deadline and in the hold.
func (a *Allocator) deepest() option {
	drawKW := func(o option) float64 {
		return o.At(forecast.DeadlineS).Mean + o.At(forecast.HeldFromS).Mean + o.At(forecast.HeldForS).Mean
	}
	return slices.MinFunc(a.options, func(x, y option) int { return cmp.Compare(drawKW(x), drawKW(y)) })
}

// Deepest is how low power would go if the deepest safe cut had begun at the forecaster's last full update.
func (a *Allocator) Deepest() *forecast.Curve { return a.deepest().Curve }

// FirmKW is the largest cut from a baseline that would be firm, if it had to be in place by a deadline.
func (a *Allocator) FirmKW(baselineKW, deadlineS float64) float64 {
	if !a.f.Learned {
		return 0
	}
	return a.Deepest().FirmKW(baselineKW, deadlineS, 0)
}

// AfterRackLossKW is the largest cut from a baseline that would be firm even if the worst rack were lost in it.
func (a *Allocator) AfterRackLossKW(baselineKW float64) float64 {
	deepest := a.Deepest()
	return deepest.FirmKW(baselineKW, forecast.DeadlineS, deepest.RackLossKW)
}

// NeededShare is the least share of flexible requests that must move for a cut to be firm, to leave room for steering,
// and to bear the loss of racks. deadlineS is 0 if it is too late for that to matter.
func (a *Allocator) NeededShare(baselineKW, cutKW, targetKW, deadlineS float64) float64 {
	// Racks share power and switches, so keptShare of the cut should outlast the loss of lostRacks.
	// The heaviest worthShare of requests hold nearly all the contexts, so no more move for that.
	const lostRacks, keptShare, worthShare = 2, 0.85, 0.3
	deepest := a.deepest()
	for _, o := range a.options {
		inTime := deadlineS == 0 || o.FirmKW(baselineKW, deadlineS, 0) >= cutKW
		holds := o.worstHeld().Above(forecast.HoldDeviations) <= targetKW
		bears := o.share >= worthShare || o.worstHeld().Mean+lostRacks*o.RackLossKW <= baselineKW-keptShare*cutKW
		if o.share == deepest.share || inTime && holds && bears {
			return o.share
		}
	}
	return deepest.share
}

// worstHeld is power at the worse end of the shortest hold.
func (o option) worstHeld() forecast.Normal {
	held := o.At(forecast.HeldFromS)
	held.Mean = max(held.Mean, o.At(forecast.HeldForS).Mean)
	return held
}
