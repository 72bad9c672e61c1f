package metering

import "github.com/ebbgate/ebbgate/internal/core/numeric"

// A machine that has been ordered off is taken to be idle, with leeway down to nothing. So only a meter's readings give it a fall,
// as part of SilentKW. Once it has settled that fall becomes work below idle, and its leeway goes: with so wide a leeway the estimate
// would follow all of the meter's noise, and take a fall in other load for a rest. See journal/resting-machines.md.

// standbyShare of its idle power is what a machine is expected to draw when it is off.
const standbyShare = 0.05

// rested is the part of the work that belongs to machines which have settled.
type rested struct {
	// KW is how much less than idle they are taken to draw, and MostKW the leeway that they had.
	KW, MostKW float64
	// DriftKW is the floor's before the first of them settled.
	DriftKW float64
}

// followRests moves machines between the leeway and the work, which never changes the estimate. It returns the last leeway as it
// would have been after that.
func (e *Estimator) followRests(before leeway) leeway {
	r, settledKW := &e.Rested, e.draw.OffW/1000
	mostKW, movedKW, shownKW := settledKW-r.MostKW, 0.0, 0.0
	if r.MostKW == 0 {
		r.DriftKW = e.Floor.DriftKW
	}
	switch {
	case mostKW < 0:
		movedKW = r.KW * mostKW / r.MostKW
		shownKW = movedKW
	case mostKW > 0 && e.Floor.Fixed && e.Meter.State == OK && !e.Blind():
		// A reading's noise can hide one machine's fall. What the meter has not shown goes to the floor, which readings move either way.
		shownKW = numeric.Clamp(-e.SilentKW, 0, mostKW)
		movedKW = max(shownKW, (e.IdleShare()-standbyShare)*mostKW)
	default:
		mostKW = 0
	}
	e.SilentKW, e.Floor.DriftKW = e.SilentKW+shownKW, e.Floor.DriftKW+movedKW-shownKW
	if mostKW != 0 { // readings that are on their way are of these seconds, in which the machines were off already
		recent := e.history.since(e.takenS(e.nowS) - 2*timingS)
		for at := range recent {
			s := &recent[at]
			s.Work.NowKW, s.SilentKW, s.DriftKW = s.Work.NowKW-movedKW, s.SilentKW+shownKW, s.DriftKW+movedKW-shownKW
			s.Leeway.LessKW = max(s.Leeway.LessKW-mostKW, 0)
		}
	}
	r.KW, r.MostKW, e.reportedKW = r.KW+movedKW, r.MostKW+mostKW, e.reportedKW-movedKW
	if settledKW == 0 { // and not what rounding leaves
		r.KW, r.MostKW = 0, 0
	}
	e.draw.AcceleratorW, e.draw.RecentW = e.draw.AcceleratorW-1000*r.KW, e.draw.RecentW-1000*r.KW
	e.draw.SilentLessW, e.draw.RestingW = max(e.draw.SilentLessW-1000*r.MostKW, 0), max(e.draw.RestingW-1000*r.MostKW, 0)
	before.LessKW = max(before.LessKW-mostKW, 0)
	return before
}

// unsettledKW is the fall that the meter has shown of machines that have yet to settle.
func (e *Estimator) unsettledKW() float64 { return numeric.Clamp(-e.SilentKW, 0, e.draw.RestingW/1000) }

// unseenRestKW is the most that the estimate is too high by, for machines that have been ordered off and whose fall no reading has shown.
func (e *Estimator) unseenRestKW() float64 {
	return e.SettledGain() * (e.draw.RestingW/1000 - e.unsettledKW())
}

// ReturningKW is how much of the unsettled fall may be gone already, if machines that would draw idleKW have been ordered on.
func (e *Estimator) ReturningKW(idleKW float64) float64 { return min(idleKW, e.unsettledKW()) }

// RestedKW is how much less than idle the machines that rest draw, before cooling.
func (e *Estimator) RestedKW() float64 {
	// The floor has any of their fall that did not come, and in time its cooling too. So this errs low.
	missingKW := numeric.Clamp(e.Floor.DriftKW-e.Rested.DriftKW, 0, e.Rested.KW)
	return e.Rested.KW - missingKW + e.unsettledKW()
}

// unshownRestKW is the fall, with its cooling, that the work has been given for resting machines and that the floor has taken back since
// it had fromDriftKW. A meter cannot tell that from a rise in other load, so this errs high.
func (e *Estimator) unshownRestKW(fromDriftKW float64) float64 {
	return numeric.Clamp(e.Floor.DriftKW-max(e.Rested.DriftKW, fromDriftKW), 0, e.SettledGain()*e.Rested.KW)
}

// IdleShare is what the machines draw when idle, as a share of what the config says, as far as the floor shows it to be less.
func (e *Estimator) IdleShare() float64 {
	if !e.Floor.Fixed {
		return 1
	}
	return numeric.Clamp(numeric.Ratio(e.Floor.kw()-e.site.OtherLoadKW, e.fleetFloorKW()), 0, 1)
}
