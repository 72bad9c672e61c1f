package metering

import "slices"

// Memory is what an estimator leaves to the next leader's. Treat it as opaque.
type Memory struct {
	// Learned is nil in a memory from a release that reckoned otherwise.
	Learned *learned
	Seconds history
	// These are the config's that its floor was worked out with.
	CoolingShare, HostW, OtherLoadKW float64
}

// Memory returns a copy of what has been learned.
func (e *Estimator) Memory() Memory {
	return Memory{
		Learned: new(e.learned), Seconds: slices.Clone(e.history),
		CoolingShare: e.site.CoolingShare, HostW: e.site.HostWPerAccelerator, OtherLoadKW: e.site.OtherLoadKW,
	}
}

// Restore takes over a memory. shiftS turns its times into this estimator's.
func (e *Estimator) Restore(shiftS float64, memory Memory) {
	if memory.Learned == nil {
		return
	}
	e.learned, e.history = *memory.Learned, slices.Clone(memory.Seconds)
	e.FollowRoster(nil, e.machines) // some may have come back since
	for at := range e.history {
		e.history[at].AtS += shiftS
	}
	m := &e.Meter
	m.Last.AtS, m.Changed.AtS = m.Last.AtS+shiftS, m.Changed.AtS+shiftS
	if m.Believed != nil {
		m.Believed = &Sample{AtS: m.Believed.AtS + shiftS, KW: m.Believed.KW}
	}
	// An edit of the config does not change what the machines draw, only how much of it is put down to cooling.
	editKW := (memory.CoolingShare - e.site.CoolingShare) * e.Work.CooledKW
	e.Floor.LevelKW, m.Shown, e.Bases = e.Floor.LevelKW+editKW, shown{}, slices.Clone(e.Bases)
	for at := range e.Bases {
		e.Bases[at].LevelKW += editKW
	}
	// An operator who edits the config while the meter has long been away knows better than the meter's last level.
	edited := editKW != 0 || memory.HostW != e.site.HostWPerAccelerator || memory.OtherLoadKW != e.site.OtherLoadKW
	if edited && !slices.ContainsFunc(e.history, func(s second) bool { return s.Metered }) {
		m.Believed, e.Floor.Fixed = nil, false
	}
}

// DistrustMemory says that the restored memory is too old to describe the machines as they are now.
func (e *Estimator) DistrustMemory() {
	e.SilentKW, e.Meter.Scatter = 0, max(e.Meter.Scatter, firstScatter)
}
