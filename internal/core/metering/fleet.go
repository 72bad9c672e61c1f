package metering

import "slices"

// leftForS is how long a machine that has left counts under a standing limit. Nothing says when it is switched off, and the limit never ends.
const leftForS = 24 * 3600

// Machine is one gate's accelerators.
type Machine struct {
	// Identity has the ids of its accelerators, its address and its host. A gate that shares any of them stands in its place.
	Identity []uint64
	Size     Size
	// WorkW is what it was last taken to draw above idle.
	WorkW float64
	// LeftAtS is when it left the roster, by fleet's ClockS.
	LeftAtS float64
}

// Size is what idle power depends on.
type Size struct {
	Accelerators int
	IdleW        float64
}

// fleet keeps up the floor while no meter does.
type fleet struct {
	// Counted is the size that the last believed reading, or else the config's level, includes.
	Counted Size
	// JoinedKW is what has been added to the floor for machines beyond that.
	JoinedKW float64
	// Left has the machines that left the roster under a command or a limit, oldest first, and that no meter has counted since.
	Left []Machine
	// ClockS is how long this and earlier leaders have followed the fleet.
	ClockS float64
}

// FollowRoster takes the machines that have just left the roster, and all that it now has.
// One that leaves may still be on and busy, so it counts until another stands in its place.
func (e *Estimator) FollowRoster(left, present []Machine) {
	e.machines = present
	if e.Fleet.Left = slices.Concat(e.Fleet.Left, left); len(e.Fleet.Left) == 0 {
		return
	}
	for at := range left {
		e.Fleet.Left[len(e.Fleet.Left)-1-at].LeftAtS = e.Fleet.ClockS
	}
	taken := map[uint64]bool{}
	for _, machine := range present {
		for _, id := range machine.Identity {
			taken[id] = true
		}
	}
	e.Fleet.Left = slices.DeleteFunc(e.Fleet.Left, func(m Machine) bool {
		return slices.ContainsFunc(m.Identity, func(id uint64) bool { return taken[id] })
	})
}

// followLeavers adds the machines that have left to the draw, as silent ones. If a meter is counting them,
// it forgets them instead, and returns their work, which becomes other load.
func (e *Estimator) followLeavers(elapsedS float64) (forgottenKW float64) {
	f := &e.Fleet
	f.ClockS += elapsedS
	for e.order == nil && len(f.Left) > 0 && f.ClockS-f.Left[0].LeftAtS > leftForS {
		f.Left = f.Left[1:]
	}
	counted := e.blind() && (e.order != nil || e.site.Limited)
	for _, m := range f.Left {
		if counted {
			e.draw.Add(Draw{
				Accelerators: m.Size.Accelerators, SilentAccelerators: m.Size.Accelerators, IdleW: m.Size.IdleW,
				AcceleratorW: m.Size.IdleW + m.WorkW, RecentW: m.Size.IdleW + m.WorkW, SilentLessW: m.WorkW, AbsentW: m.WorkW,
			})
		} else if !e.blind() {
			forgottenKW += m.WorkW / 1000
		}
	}
	if !counted {
		f.Left = nil
	}
	return forgottenKW
}

// followFleet takes machines that join unmetered to have been switched on just then.
// With no command and no reading so far, the floor is simply the config's, in the past too.
func (e *Estimator) followFleet() {
	f, size := &e.Fleet, Size{e.draw.Accelerators, e.draw.IdleW}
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
func (e *Estimator) fleetFloorKW() float64 { return e.idleKW(Size{e.draw.Accelerators, e.draw.IdleW}) }

// configuredLevelKW is the floor's level until a meter gives one.
func (e *Estimator) configuredLevelKW() float64 {
	return e.idleKW(e.Fleet.Counted) + e.site.OtherLoadKW
}
