package allocate

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Pulling a lever further cannot help a deadline that is under tooLateS away.
const tooLateS = 2

// CommandLimit is the ID of the limit that a command sets, on the site or on a feed.
func CommandLimit(commandID string) LimitID { return LimitID("command/" + commandID) }

// commandLimits has a limit for each of an order's commands, and for each bound on a release.
func (a *Allocator) commandLimits(order *plan.Order) (limits []Limit) {
	if order == nil {
		return nil
	}
	for _, each := range order.All() {
		limits = append(limits, a.commandLimit(each))
	}
	if a.f.NowS >= order.EndS {
		a.lift(&limits[0], order)
		for at, other := range order.Others {
			// ReleaseToKW stands for the others' levels, unless the record set one by a baseline that has proved too high.
			if other.EarlierFallKW >= 0 {
				limits[1+at].KW = steady(unboundedKW)
			}
		}
		if order.ReleaseToKW > 0 {
			margin := func(levelKW float64, n Noise) float64 { return levelKW - n.KW }
			limits = append(limits, Limit{ID: "top of a release", Feed: wholeSite, KW: steady(order.ReleaseToKW), margin: margin, may: cuts})
		}
	}
	if order.RampKW > 0 { // the site is still in the deeper command's cut, so this limit asks for a cut too
		limits = append(limits, Limit{
			ID: "earlier release", Feed: wholeSite, KW: steady(order.RampKW), may: cuts, cut: &cut{baselineKW: order.BaselineKW, kw: order.CutKW},
		})
	}
	return limits
}

// commandLimit is the limit of one command that is in force.
func (a *Allocator) commandLimit(order *plan.Order) Limit {
	deadlineS := order.DeadlineFromS() + forecast.DeadlineS - a.f.NowS + a.f.AgeS
	if deadlineS < tooLateS || order.RampDownKWPerS > 0 {
		deadlineS = 0
	}
	return Limit{
		ID: CommandLimit(order.CommandID), Feed: wholeSite, may: cuts,
		KW:  func(atS float64) float64 { return order.BaselineKW - AskedKW(atS, order) },
		cut: &cut{baselineKW: order.BaselineKW, kw: order.CutKW, deadlineS: deadlineS, ceiling: order.Ceiling},
		margin: func(levelKW float64, n Noise) float64 {
			aimKW := levelKW - a.f.Site.UnconfirmedKW - a.cutMarginKW(math.Abs(order.CutKW), order.Margin, n)
			if !order.Ceiling {
				aimKW -= a.f.Site.NeighboursKW
			}
			return aimKW
		},
	}
}

// lift turns the limit of a command that has ended into its release, which climbs in a straight line to normal operation.
func (a *Allocator) lift(limit *Limit, order *plan.Order) {
	from := a.Limits[limit.ID]
	limit.release = &release{
		share:    (a.f.NowS - order.EndS) / order.ReleaseS,
		toNormal: order.ReleaseToKW <= 0 && order.RampKW <= 0 && len(order.Others) == 0,
	}
	limit.margin = nil
	limit.KW = func(atS float64) float64 {
		share := min((atS-order.EndS)/order.ReleaseS, 1)
		return numeric.Between(from.FromKW, max(a.UncutKW(), from.FromKW), numeric.Ratio(share-from.FromShare, 1-from.FromShare))
	}
}

// AskedKW is the cut that an order asks for at a moment, given its ramp limit.
func AskedKW(atS float64, order *plan.Order) float64 {
	if order.RampDownKWPerS > 0 {
		return min(order.CutKW, order.RampDownKWPerS*(atS-order.StartS))
	}
	return order.CutKW
}

// cutMarginKW is how much deeper than a cut to aim: enough for its mean to be whole, and for no dip to take it under the promised share.
func (a *Allocator) cutMarginKW(cutKW, share float64, n Noise) float64 {
	if share == 0 { // the order asks for no margin at all
		return 0
	}
	// The baseline and the hold are each known from some tens of readings, so their difference is out by a fifth of one's noise.
	const meterError = 0.2
	site := &a.f.Site
	// A meter that is slow or silent has a margin of its own.
	wholeKW := n.KW + max(forecast.MomentDeviations*meterError*site.MeterNoiseKW-site.UnconfirmedKW, 0)
	dipKW := max(forecast.HoldDeviations*n.KW, n.PileUpKW)
	return max(share*cutKW, wholeKW, dipKW-(1-forecast.DeadlineShare)*cutKW)
}
