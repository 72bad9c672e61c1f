package metering

import "math"

// fleetSize is what the floor depends on.
type fleetSize struct {
	Accelerators int
	IdleW        float64
}

func (d *Draw) size() fleetSize { return fleetSize{d.Accelerators, d.IdleW} }

// idleKW is what a fleet adds to facility power with no work, if the config is right.
func (e *Estimator) idleKW(f fleetSize) float64 {
	return (1 + e.site.CoolingShare) * (f.IdleW + float64(f.Accelerators)*e.site.HostWPerAccelerator) / 1000
}

// configuredFloorKW is the floor if the config is right, and the meter measures nothing else.
func (e *Estimator) configuredFloorKW() float64 { return e.idleKW(e.draw.size()) }

// guessedFloorKW is the floor until a meter gives one.
func (e *Estimator) guessedFloorKW() float64 { return e.idleKW(e.Covered) + e.site.OtherLoadKW }

// followFleet keeps up the floor while no meter does. Machines that join are taken to have been switched on just then.
// Those that leave may still be on, so they come off only a guess, and only outside a command.
func (e *Estimator) followFleet(commanded bool) {
	guessing := math.IsInf(e.believedAtS, -1) && !e.Command.Watched
	switch joinedKW := e.configuredFloorKW() - e.idleKW(e.Covered); {
	case e.Covered.Accelerators == 0, guessing && !commanded:
		e.Covered = e.draw.size()
	case joinedKW > 0 && e.Meter.State != OK && e.blind():
		if e.Covered = e.draw.size(); !guessing {
			e.FloorKW += joinedKW
		}
	}
	if guessing {
		e.setFloor(e.guessedFloorKW())
	}
}

// setFloor replaces a guess at the floor, in the past too.
func (e *Estimator) setFloor(kw float64) {
	if kw == e.FloorKW {
		return
	}
	if levelKW, first := e.firstLevelKW(kw); e.Command.Watched && first {
		e.Command.shiftLevel(e.FloorKW, levelKW, e.configuredFloorKW())
	}
	e.FloorKW = kw
	for i := range e.history {
		if s := &e.history[i]; !e.BorneOut || !s.Metered { // a second that a good meter gave is no guess
			s.FloorKW = kw
		}
	}
	if !e.Command.Watched {
		e.Command.moveFloors(func(float64) float64 { return kw })
	}
}
