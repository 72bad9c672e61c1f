package allocate

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// AskedKW is the cut that an order asks for at a moment, given its ramp limit.
func AskedKW(atS float64, order *plan.Order) float64 {
	if order.RampDownKWPerS > 0 {
		return min(order.CutKW, order.RampDownKWPerS*(atS-order.StartS))
	}
	return order.CutKW
}

// heldKW is the power to aim for at a moment, for one command in force.
func (a *Allocator) heldKW(atS float64, order *plan.Order) float64 {
	kw := order.BaselineKW - AskedKW(atS, order) - a.f.Site.UnconfirmedKW - a.marginKW(math.Abs(order.CutKW), order.Margin)
	if !order.Ceiling {
		kw -= a.f.Site.NeighboursKW
	}
	return kw
}

// UncutKW is the facility power that the present traffic would settle at with no command.
func (a *Allocator) UncutKW() float64 {
	return min(a.f.Power(a.normal, forecast.Settled).Mean, a.StandingKW())
}

// TargetKW is the facility power to aim for at a moment: the least that any command allows.
// A release climbs in a straight line to normal operation.
func (a *Allocator) TargetKW(atS float64, order *plan.Order) float64 {
	s := &a.Steering
	var targetKW float64
	if a.f.NowS < order.EndS {
		targetKW = a.heldKW(atS, order)
		for _, other := range order.Others {
			targetKW = min(targetKW, a.heldKW(atS, other))
		}
	} else {
		share := min((atS-order.EndS)/order.ReleaseS, 1)
		normalKW := max(a.UncutKW(), s.ReleaseFromKW)
		targetKW = numeric.Between(s.ReleaseFromKW, normalKW, numeric.Ratio(share-s.ReleasedShare, 1-s.ReleasedShare))
		if order.ReleaseToKW > 0 {
			targetKW = min(targetKW, order.ReleaseToKW-s.NoiseKW)
		}
		for _, other := range order.Others {
			if other.EarlierFallKW < 0 { // the record set that limit by a baseline that has proved too high
				targetKW = min(targetKW, a.heldKW(atS, other))
			}
		}
	}
	if order.RampKW > 0 {
		return min(targetKW, order.RampKW)
	}
	return targetKW
}

// LastingTargetKW is TargetKW with no room for long prompts that come together. That room shrinks as the last of them are
// forgotten, so a promise cannot count on it.
func (a *Allocator) LastingTargetKW(atS float64, order *plan.Order) float64 {
	calm := *a
	calm.Steering.PileUpKW = 0
	return calm.TargetKW(atS, order)
}

// marginKW is how much deeper than a cut to aim: enough for its mean to be whole, and for no dip to take it under the promised share.
func (a *Allocator) marginKW(cutKW, share float64) float64 {
	if share == 0 { // the order asks for no margin at all
		return 0
	}
	// The baseline and the hold are each known from some tens of readings, so their difference is out by a fifth of one's noise.
	const meterError = 0.2
	site, noiseKW := &a.f.Site, a.Steering.NoiseKW
	// A meter that is slow or silent has a margin of its own.
	wholeKW := noiseKW + max(forecast.MomentDeviations*meterError*site.MeterNoiseKW-site.UnconfirmedKW, 0)
	dipKW := max(forecast.HoldDeviations*noiseKW, a.Steering.PileUpKW)
	return max(share*cutKW, wholeKW, dipKW-(1-forecast.DeadlineShare)*cutKW)
}
