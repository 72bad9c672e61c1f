package metering

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Memory is what an estimator leaves to the next leader's. Treat it as opaque.
type Memory struct {
	// Learned is nil in a memory from a release that reckoned otherwise.
	Learned *learned
	Seconds history
	// Counted is the size of the roster, with the machines that still counted though they had left.
	Counted Size
	// These are the config's that its floor was worked out with.
	CoolingShare, HostW, OtherLoadKW float64
}

// Memory returns a copy of what has been learned.
func (e *Estimator) Memory() Memory {
	return Memory{
		Learned: new(e.learned), Seconds: slices.Clone(e.history), Counted: e.countedSize(),
		CoolingShare: e.site.CoolingShare, HostW: e.site.HostWPerAccelerator, OtherLoadKW: e.site.OtherLoadKW,
	}
}

// Restore takes over a memory. shiftS turns its times into this estimator's.
func (e *Estimator) Restore(shiftS float64, memory Memory) {
	if memory.Learned == nil {
		return
	}
	e.learned, e.history = *memory.Learned, slices.Clone(memory.Seconds)
	e.restoreFleet(&memory)
	for at := range e.history {
		e.history[at].AtS += shiftS
	}
	e.restoreOutages(shiftS)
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
		e.followEdit()
	}
}

// followEdit moves the floor to the config's, which a ceiling must allow for. A cut's baseline moves with it.
func (e *Estimator) followEdit() {
	kw := e.configuredLevelKW() + e.Fleet.JoinedKW - e.Floor.kw()
	e.Floor.LevelKW += kw
	for at := range e.Bases {
		e.Bases[at].LevelKW += kw
		e.Bases[at].EditedKW += kw
	}
}

// RestoreOld takes what time does not spoil from a memory that is too old for Restore: the machines that it counted, and its floors.
func (e *Estimator) RestoreOld(memory Memory) {
	old := memory.Learned
	if old == nil {
		return
	}
	e.restoreFleet(&memory)
	metered := old.Meter.Believed != nil
	e.oldMakeups = map[string]plan.Makeup{"": {FloorKW: old.Floor.kw(), WorkKW: e.workKW(old.Work), Metered: metered, Fleet: memory.Counted}}
	for _, b := range old.Bases {
		floorKW := old.Floor.LevelKW + b.DriftKW
		if b.Modelled {
			floorKW = b.LevelKW + b.DriftKW
		}
		e.oldMakeups[b.CommandID] = plan.Makeup{
			FloorKW: floorKW, WorkKW: b.SiteKW - floorKW, UnidentifiedKW: b.Unidentified.FromKW, Metered: metered && !b.Modelled, Fleet: memory.Counted,
		}
	}
}

func (e *Estimator) restoreFleet(memory *Memory) {
	e.Fleet.Left, e.Fleet.ClockS = slices.Clone(memory.Learned.Fleet.Left), memory.Learned.Fleet.ClockS
	e.Fleet.Aside = slices.Clone(memory.Learned.Fleet.Aside)
	for at := range e.Fleet.Aside {
		e.Fleet.Aside[at].HeardS = Earlier
	}
	for at := range e.Fleet.Left {
		m := &e.Fleet.Left[at]
		if m.HeardS = Earlier; m.Address == 0 && len(m.Identity) > 1 { // 0.6.0 stored the place among the ids
			m.Address, m.Hardware, m.Identity = m.Identity[0], m.Identity[1], m.Identity[2:]
		}
	}
	e.inherit(plan.Makeup{Fleet: memory.Counted, WorkKW: e.workKW(memory.Learned.Work)})
	e.FollowRoster(nil, e.machines) // some may have come back since
}

// DistrustMemory says that the restored memory is too old to describe the machines as they are now.
func (e *Estimator) DistrustMemory() {
	e.SilentKW, e.Meter.Scatter = 0, max(e.Meter.Scatter, firstScatter)
}
