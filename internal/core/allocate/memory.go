package allocate

import (
	"maps"
	"slices"
)

// State is all that an allocator remembers from plan to plan.
type State struct {
	// Lanes has one entry a pool.
	Lanes     []Lanes
	Readiness Readiness
	// Limits has an entry for each limit of the last plan, and Tiers one for each tier, by its name.
	Limits  map[LimitID]Tracking
	Tiers   map[string]*Steering
	Command Command
	Hold    Hold
	Backlog Backlog
}

// clone returns a copy that shares nothing that is ever edited.
func (s State) clone() State {
	limits, tiers := make(map[LimitID]Tracking, len(s.Limits)), make(map[string]*Steering, len(s.Tiers))
	maps.Copy(limits, s.Limits)
	for name, steering := range s.Tiers {
		if steering != nil {
			tiers[name] = new(*steering)
		}
	}
	s.Lanes, s.Limits, s.Tiers = slices.Clone(s.Lanes), limits, tiers
	return s
}

// Memory is a State as a successor gets it.
type Memory struct {
	State
	// Release 0.7.0 wrote these two in place of Limits, Tiers and Command.
	Standing *steering070 `cbor:",omitempty"`
	Steering *steering070 `cbor:",omitempty"`
}

// Memory returns a copy of the allocator's state.
func (a *Allocator) Memory() Memory { return Memory{State: a.clone()} }

// Restore takes over a memory from a clock that is byS behind. It leaves Lanes to the caller, who knows which pool was which.
func (a *Allocator) Restore(memory Memory, byS float64) {
	lanes := a.Lanes
	a.State = memory.clone()
	a.Lanes, a.Hold = lanes, a.Hold.shifted(byS)
	if old := memory.Standing; old != nil {
		a.Tiers[standingTier.name] = old.steering()
	}
	if old := memory.Steering; old != nil {
		a.Tiers[commandTier.name], a.Command = old.steering(), Command{ID: old.CommandID, InForce: old.InForce}
		a.Limits[CommandLimit(old.CommandID)] = Tracking{FromKW: old.ReleaseFromKW, FromShare: old.ReleasedShare}
	}
}

// steering070 has what release 0.7.0 remembered of either tier.
type steering070 struct {
	CommandID        string
	InForce, Arrived bool
	// Uses has one for each of leverNames070.
	Uses                          [6]float64
	NoiseKW, PileUpKW, DowngradeS float64
	Misses                        Misses
	ReleaseFromKW, ReleasedShare  float64
}

var leverNames070 = [...]string{"guests", "wait", "away", "contexts", "nearby", "downgrade"}

func (old *steering070) steering() *Steering {
	s := &Steering{Uses: Uses{}, Noise: Noise{old.NoiseKW, old.PileUpKW}, Arrived: old.Arrived, Misses: old.Misses, DegradedS: old.DowngradeS}
	for at, use := range old.Uses {
		if use > 0 {
			s.Uses[leverNames070[at]] = use
		}
	}
	return s
}
