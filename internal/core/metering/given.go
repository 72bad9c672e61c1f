package metering

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// A baseline that is given while no meter is believed has the model's beside it.

// ownBaselineKW is the site's own baseline, which the rest of an ownFloor's doubts are about.
func (f *ownFloor) ownBaselineKW() float64 {
	if f.SiteKW > 0 {
		return f.SiteKW
	}
	return f.BaselineKW
}

// bearOut takes other load that a returning meter shows for what a given baseline had and the model lacked. It may have come on only
// after the command, so that goes no higher than the given one, lasts only while the load does, and never stands in for a fall in work.
func (e *Estimator) bearOut(own *ownFloor) {
	// While work moves, a reading or two may agree before the step is followed.
	const shownWithinS = 2 * stepS
	var kw float64
	early := e.Command.MeteredForS < own.MeteredFromS+shownWithinS
	switch riseKW := e.FloorKW - own.KW; {
	case math.Abs(riseKW) <= e.Meter.bandKW(e.PowerKW()):
	case riseKW < 0:
		kw = max(riseKW, -own.BorneOutKW)
	case own.DisputedKW > 0 && early && !e.blind():
		kw = numeric.Clamp(own.DisputedKW-own.MissedKW, 0, riseKW)
	}
	own.KW, own.MissedKW, own.BorneOutKW = own.KW+kw, own.MissedKW+kw, own.BorneOutKW+kw
}
