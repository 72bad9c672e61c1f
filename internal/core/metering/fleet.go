package metering

import "github.com/ebbgate/ebbgate/internal/core/plan"

// Size is what idle power depends on.
type Size = plan.FleetSize

// fleet keeps up the floor while no meter does.
type fleet struct {
	// Counted is the size that the last believed reading, or else the config's level, includes.
	Counted Size
	// JoinedKW is what has been added to the floor for machines beyond that.
	JoinedKW float64
	// Left has the machines that left the roster under a command or a limit, and that no meter has counted since.
	Left []Machine
	// ClockS is how long this and earlier leaders have followed the fleet.
	ClockS float64
}

// followFleet takes machines that join unmetered to have been switched on just then.
// With no command and no reading so far, the floor is simply the config's, in the past too.
func (e *Estimator) followFleet() {
	f, size := &e.Fleet, e.draw.size()
	switch {
	case f.Counted.Accelerators == 0 || e.Meter.Believed == nil && e.order == nil:
		if f.JoinedKW != 0 {
			for at := range e.history {
				e.history[at].DriftKW = 0
			}
		}
		f.Counted, f.JoinedKW = size, 0
		e.Floor.LevelKW, e.Floor.DriftKW = e.configuredLevelKW(), 0
	case e.blind() && e.Meter.State != OK:
		joinedKW := max(e.idleKW(size)-e.idleKW(f.Counted), 0)
		e.Floor.DriftKW, f.JoinedKW = e.Floor.DriftKW+joinedKW-f.JoinedKW, joinedKW
	}
}

// idleKW is what machines draw with no work, with their hosts and cooling, if the config is right.
func (e *Estimator) idleKW(s Size) float64 {
	return e.SettledGain() * (s.IdleW + float64(s.Accelerators)*e.site.HostWPerAccelerator) / 1000
}

// fleetFloorKW is the floor if the config is right, and there is no other load.
func (e *Estimator) fleetFloorKW() float64 { return e.idleKW(e.draw.size()) }

// configuredLevelKW is the floor's level until a meter gives one.
func (e *Estimator) configuredLevelKW() float64 {
	return e.idleKW(e.Fleet.Counted) + e.site.OtherLoadKW
}
