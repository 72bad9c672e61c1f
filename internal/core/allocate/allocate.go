// Package allocate chooses, from a forecast, how many instances of each pool are kept busy, where
// flexible work goes, and each instance's role.
//
// Outside a command each pool draws what plain spreading would, or as little as a commitment allows (readiness.go).
// Under one, the site draws what the command leaves (steer.go). Either way the busy instances are divided into lanes (lanes.go, layout.go).
package allocate

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Settings are the operator's choices.
type Settings struct {
	// Prepare arranges work so that most instances can empty quickly. Without it, work is spread evenly until a command.
	Prepare    bool
	Allowances fleet.Allowances
	// CommitmentKW is the firm cut to keep on offer. 0 is as much as can be.
	CommitmentKW float64
	// FlexAheadShare is the largest share of flexible requests that may move outside a command, for the commitment's sake.
	FlexAheadShare float64
	// OneRanking leaves only the Quick and Open lanes. It gains a simpler plan, and is off because the offer is lower
	// (journal/planner-redesign.md). Only the rival of that name turns it on, to check that the other lanes still pay.
	OneRanking bool
}

// State is all that an allocator remembers, and what a successor takes over.
type State struct {
	// Lanes has one entry a pool.
	Lanes     []Lanes
	Readiness Readiness
	Steering  Steering
	Hold      Hold
}

// Clone returns a copy that shares nothing.
func (s State) Clone() State {
	s.Lanes = slices.Clone(s.Lanes)
	return s
}

// Allocator makes each plan's choices from the Forecaster that it was made with.
type Allocator struct {
	Settings
	State
	f *forecast.Forecaster

	flexible flexible
	// options are the deepest cuts that ever more flexible work allows.
	options []option
	// normal is the allocation with no command, fewest the tightest, and chosen the last plan's.
	normal, fewest, chosen forecast.Allocation
	sample                 sample // scratch space
}

// New returns an allocator for so many pools.
func New(settings Settings, f *forecast.Forecaster, pools int) *Allocator {
	return &Allocator{Settings: settings, f: f, State: State{Lanes: slices.Repeat([]Lanes{newLanes()}, pools)}}
}

// Choice is one plan's worth of decisions.
type Choice struct {
	forecast.Allocation
	// Pools has one entry a pool.
	Pools []plan.PoolPlan
	// MovedShare is the share of flexible requests that Moves moves.
	MovedShare float64
}

// Step decides for the forecaster's latest estimate, and writes each instance's role into roles. order is nil outside a command.
func (a *Allocator) Step(order *plan.Order, roles []plan.Role) Choice {
	if a.f.Fresh {
		a.weighOptions()
	}
	if a.f.Renewed && a.Hold.Cutting(order) == nil {
		a.followCommitment()
	}
	a.normal = a.ready()
	choice := Choice{Allocation: a.normal, MovedShare: a.aheadShare()}
	a.followHold(order)
	switch {
	case order == nil:
		a.Steering = Steering{}
	case a.Hold.Free && a.f.UnheardS == 0: // with no reports, nobody would see a ceiling begin to bind
		a.Steering, order = Steering{NoiseKW: a.f.NoiseKW(a.normal)}, nil
	default:
		choice.Allocation = a.steer(order)
		choice.MovedShare = a.Steering.MovedShare
	}
	a.chosen = choice.Allocation
	// While power is falling, a small error of timing is a large one of power, and says nothing of the hold.
	shedding := a.Steering.Hurried(order) && a.f.NowS < order.StartS+settlingS
	for _, p := range a.f.Pools {
		laid := a.layOut(p, order != nil, roles)
		if laid.Lanes != nil && !shedding {
			a.f.Expect(p, a.chosen)
		}
		choice.Pools = append(choice.Pools, laid)
	}
	return choice
}

// between gives each pool the same share of the instances that it has in one allocation beyond another.
func between(least, most forecast.Allocation, share float64) forecast.Allocation {
	least.Busy = slices.Clone(least.Busy)
	for id := range least.Busy {
		least.Busy[id] += int(share * float64(max(most.Busy[id]-least.Busy[id], 0)))
	}
	return least
}

// roomiest is the allocation between two that has most instances, of those for which within holds.
func roomiest(least, most forecast.Allocation, within func(forecast.Allocation) bool) forecast.Allocation {
	steps := 1
	for id := range least.Busy {
		steps += max(most.Busy[id]-least.Busy[id], 0)
	}
	return between(least, most, numeric.MostShare(steps, func(share float64) bool { return within(between(least, most, share)) }))
}

func (a *Allocator) each(moves forecast.Moves, count func(*forecast.Pool) int) forecast.Allocation {
	all := forecast.Allocation{Busy: make([]int, len(a.f.Pools)), Moves: moves}
	for id, p := range a.f.Pools {
		all.Busy[id] = count(p)
	}
	return all
}

func (a *Allocator) everything() forecast.Allocation {
	return a.each(nil, func(p *forecast.Pool) int { return len(p.Instances) })
}
