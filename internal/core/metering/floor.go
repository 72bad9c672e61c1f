package metering

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// fleetSize is what the floor depends on.
type fleetSize struct {
	Accelerators int
	IdleW        float64
}

func (d *Draw) size() fleetSize { return fleetSize{d.Accelerators, d.IdleW} }

func (f fleetSize) plus(other fleetSize) fleetSize {
	return fleetSize{f.Accelerators + other.Accelerators, f.IdleW + other.IdleW}
}

// beyond is what a fleet has over another, or nothing.
func (f fleetSize) beyond(other fleetSize) fleetSize {
	return fleetSize{max(f.Accelerators-other.Accelerators, 0), max(f.IdleW-other.IdleW, 0)}
}

func (f fleetSize) atMost(other fleetSize) fleetSize { return f.beyond(f.beyond(other)) }

// leaver is a machine that has left the roster, and may still be on.
type leaver struct {
	Place    string
	Hardware uint64
	Size     fleetSize
}

func placeOf(member *plan.Member) string { return cmp.Or(member.Address, member.Name) }

// FollowRoster notes the machines that leave, so that one which takes their place is not mistaken for them.
// A gate at the address of one, or with its hardware, is that machine under another name.
func (e *Estimator) FollowRoster(members []plan.Member) {
	names := make(map[string]bool, len(members))
	for at := range members {
		names[members[at].Name] = true
	}
	e.Left = slices.Clone(e.Left) // a Memory may share it
	for at := range e.members {
		if member := &e.members[at]; !names[member.Name] {
			e.Left = append(e.Left, leaver{Place: placeOf(member), Hardware: member.Hardware, Size: sizeOf(member)})
		}
	}
	e.members, e.followed = members, nil
	places, hardware := make(map[string]bool, len(members)), make(map[uint64]bool, len(members))
	engines := make(map[uint64]bool, len(members)) // the draw has these once, however many gates they have
	for at := range slices.Backward(members) {     // the last to join come first
		member := &members[at]
		if !engines[member.Engines] && (places[placeOf(member)] || hardware[member.Hardware]) {
			e.followed = append(e.followed, member)
		}
		places[placeOf(member)], hardware[member.Hardware] = true, member.Hardware != 0
		engines[member.Engines] = member.Engines != 0
	}
	e.Left = slices.DeleteFunc(e.Left, func(left leaver) bool { return places[left.Place] || hardware[left.Hardware] })
}

func sizeOf(member *plan.Member) (size fleetSize) {
	for _, instance := range member.Instances {
		size.Accelerators += instance.Profile.Accelerators
		size.IdleW += instance.Profile.IdleW
	}
	return size
}

// FollowRenamed finds, before Advance, the machines that the roster lists twice: by a gate that has stopped, and by one that came after it.
func (e *Estimator) FollowRenamed(stopped func(gate string) bool) {
	e.twice, e.alike, e.wasAlike = fleetSize{}, fleetSize{}, e.alike
	for _, member := range e.followed {
		if stopped(member.Name) {
			e.twice = e.twice.plus(sizeOf(member))
		} else {
			e.alike = e.alike.plus(sizeOf(member))
		}
	}
}

// withLeavers adds the machines that have left to a fleet.
func (e *Estimator) withLeavers(f fleetSize) fleetSize {
	for _, left := range e.Left {
		f = f.plus(left.Size)
	}
	return f
}

// idleKW is what a fleet adds to facility power with no work, if the config is right.
func (e *Estimator) idleKW(f fleetSize) float64 {
	return (1 + e.site.CoolingShare) * (f.IdleW + float64(f.Accelerators)*e.site.HostWPerAccelerator) / 1000
}

// configuredFloorKW is the floor if the config is right, and the meter measures nothing else.
func (e *Estimator) configuredFloorKW() float64 { return e.idleKW(e.draw.size()) }

// guessedFloorKW is the floor until a meter gives one.
func (e *Estimator) guessedFloorKW() float64 { return e.idleKW(e.Covered) + e.site.OtherLoadKW }

// followFleet keeps up the floor while no meter does. Machines that join are taken to have been switched on just then.
// Those that leave may still be on, so they come off only a guess, and only while no command stands, binding or not.
func (e *Estimator) followFleet(commanded bool) {
	guessing := math.IsInf(e.believedAtS, -1) && !e.Command.Watched
	commanded = commanded || e.ordered
	if !commanded {
		e.Left = nil
	}
	on := e.withLeavers(e.draw.size().beyond(e.twice))
	switch joinedKW := e.idleKW(on) - e.idleKW(e.Covered); {
	case e.Covered.Accelerators == 0, guessing && !commanded:
		e.Covered, e.Overlap = on, fleetSize{}
	case joinedKW > 0 && e.Meter.State != OK && e.blind():
		e.Overlap = e.Overlap.plus(on.beyond(e.Covered).atMost(e.alike.beyond(e.wasAlike)))
		if e.Covered = on; !guessing {
			e.FloorKW += joinedKW
		}
	default: // A gate that stops after one like it has joined was the same machine.
		same := e.Overlap.atMost(e.wasAlike.beyond(e.alike)).atMost(e.Covered.beyond(on))
		if e.Covered, e.Overlap = e.Covered.beyond(same), e.Overlap.beyond(same); !guessing {
			e.FloorKW -= e.idleKW(same)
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
		for at, own := range e.Command.Floors {
			if own.Modelled || own.SiteKW > 0 { // what still counts twice is in that shift
				e.Command.Floors[at].UnfoundedKW, e.Command.Floors[at].Foreign = e.unfoundedKW(own), foreignBaseline{}
			}
		}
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
