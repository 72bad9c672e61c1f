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
	// Aside has those that have lately left outside any. They count only toward a ceiling.
	Aside []Machine `cbor:",omitempty"`
	// ClockS is how long this and earlier leaders have followed the fleet.
	ClockS float64
}

// followFleet takes machines that join unmetered to have been switched on just then.
// With no command and no reading so far, the floor is simply the config's. The past keeps the lesser of that and its own.
func (e *Estimator) followFleet() {
	f, size := &e.Fleet, e.draw.size()
	switch {
	case f.Counted.Accelerators == 0 || e.Meter.Believed == nil && e.order == nil:
		if f.JoinedKW != 0 || size != f.Counted {
			e.lowerPastFloors()
		}
		f.Counted, f.JoinedKW = size, 0
		e.Floor.LevelKW, e.Floor.DriftKW = e.configuredLevelKW(), 0
	case e.Blind() && e.Meter.State != OK:
		joinedKW := max(e.idleKW(size)-e.idleKW(f.Counted), 0)
		e.Floor.DriftKW, f.JoinedKW = e.Floor.DriftKW+joinedKW-f.JoinedKW, joinedKW
	}
}

// lowerPastFloors keeps machines out of the seconds before they joined.
func (e *Estimator) lowerPastFloors() {
	// A machine that is back within restartS has stayed on, and so have those that join in a site's first seconds.
	const restartS = 15
	nowKW, lateKW, starting := e.fleetFloorKW(), 0.0, len(e.history) <= plan.DefaultBaselineS
	for at := range e.history {
		s := &e.history[at]
		if s.AtS > e.nowS-restartS {
			lateKW = max(lateKW, s.FleetKW)
			s.FleetKW = max(s.FleetKW, min(lateKW, nowKW))
		}
		if starting || s.FleetKW == 0 {
			s.FleetKW = nowKW
		}
		s.DriftKW = min(s.FleetKW-nowKW, 0)
	}
}

// asideKW is what the machines that are aside may draw, beyond what the floor still has of them.
func (e *Estimator) asideKW() (kw float64) {
	for _, m := range e.Fleet.Aside {
		kw += e.SettledGain() * m.WorkW / 1000
	}
	if e.Meter.Believed == nil {
		kw += e.idleKW(sizeOf(e.Fleet.Aside))
	}
	return kw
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
