package allocate

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// warmS is how much traffic must have been seen before instances can be counted by it.
	warmS = 1.5
	// movedFallPerS is how fast flexible work comes back. It is slow, so that conversations seldom change model.
	movedFallPerS = 0.02
	// Moving more work cannot help a deadline that is under tooLateS away.
	tooLateS = 2
)

// Steering follows a command. Closing an instance acts over seconds, but waking one acts at once. So each plan
// keeps as many busy as will draw the target a short horizon ahead, which at first is as few as latency allows.
type Steering struct {
	CommandID string
	// Arrived is set once power has come down to the target.
	Arrived bool
	// MovedShare is the share of flexible requests that move.
	MovedShare float64
	// NoiseKW is the standard deviation of power at the target.
	NoiseKW float64
	// ReleaseFromKW is the power at which the release began, ReleasedShare of the way through it.
	ReleaseFromKW, ReleasedShare float64
}

// Hurried reports whether an order's power has yet to come down. A long horizon holds power steadily, but would approach it too gently.
func (s *Steering) Hurried(order *plan.Order) bool {
	return order != nil && (order.CommandID != s.CommandID || !s.Arrived)
}

func (a *Allocator) steer(order *plan.Order) forecast.Allocation {
	f, s := a.f, &a.Steering
	if order.CommandID != s.CommandID {
		*s = Steering{CommandID: order.CommandID, MovedShare: max(s.MovedShare, a.aheadShare())}
	}
	if f.NowS >= order.EndS && s.ReleaseFromKW == 0 {
		s.ReleaseFromKW, s.ReleasedShare = f.Site.NowKW, (f.NowS-order.EndS)/order.ReleaseS
	}
	targetKW := a.TargetKW(f.NowS, order)
	s.Arrived = s.Arrived || f.Site.KW <= targetKW
	if f.WatchedS < warmS && f.NowS-order.StartS > warmS { // a leader with no memory leaves a cut as it finds it
		a.fewest = a.each(nil, func(p *forecast.Pool) int { return min(max(p.Busy, 1), len(p.Instances)) })
		a.fewest.Unsteered = true
		return a.fewest
	}
	a.moveFlexible(order, targetKW)
	a.fewest = f.Fewest(a.flexible.moves(s.MovedShare), 0)
	if f.UnheardS > 0 {
		return a.fallback(order)
	}
	drawing := func(h forecast.Horizon, mostKW float64) forecast.Allocation {
		return roomiest(a.fewest, a.normal, func(tried forecast.Allocation) bool { return f.Power(tried, h).Mean <= mostKW })
	}
	s.NoiseKW = f.NoiseKW(drawing(forecast.HorizonAt(forecast.HeldFromS), targetKW))
	return drawing(forecast.Soon, a.TargetKW(f.NowS+f.SoonS, order))
}

// moveFlexible moves flexible work only as far as the cut and its deadline need, since that costs answer quality.
func (a *Allocator) moveFlexible(order *plan.Order, targetKW float64) {
	s, needed := &a.Steering, 0.0
	for _, each := range order.All() {
		deadlineS := each.DeadlineFromS() + forecast.DeadlineS - a.f.NowS + a.f.AgeS
		if deadlineS < tooLateS || each.RampDownKWPerS > 0 {
			deadlineS = 0
		}
		needed = max(needed, a.NeededShare(each.BaselineKW, each.CutKW, targetKW, deadlineS))
	}
	if a.f.NowS >= order.EndS {
		needed = min(needed, s.MovedShare)
	}
	s.MovedShare = min(max(needed, s.MovedShare-movedFallPerS*a.f.ElapsedS, a.aheadShare()), a.flexible.most())
}

// AskedKW is the cut that an order asks for at a moment, given its ramp limit.
func AskedKW(atS float64, order *plan.Order) float64 {
	if order.RampDownKWPerS > 0 {
		return min(order.CutKW, order.RampDownKWPerS*(atS-order.StartS))
	}
	return order.CutKW
}

// heldKW is the power to aim for at a moment, for one command in force.
func (a *Allocator) heldKW(atS float64, order *plan.Order) float64 {
	return order.BaselineKW - AskedKW(atS, order) - a.f.Site.UnconfirmedKW - a.marginKW(math.Abs(order.CutKW), order.Margin)
}

// UncutKW is the facility power that the present traffic would settle at with no command.
func (a *Allocator) UncutKW() float64 { return a.f.Power(a.normal, forecast.Settled).Mean }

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
	return max(share*cutKW, wholeKW, forecast.HoldDeviations*noiseKW-(1-forecast.DeadlineShare)*cutKW)
}
