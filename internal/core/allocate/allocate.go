package allocate

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Settings are the operator's choices.
type Settings struct {
	// Prepare arranges work so that most instances can empty quickly. Without it, work is spread evenly until a command.
	Prepare    bool
	Allowances fleet.Allowances
	// Save is set for fleet.Save. Brief requests then run alone, and the site gets ready for a notice.
	Save bool
	// ReadyForKW is the firm cut to keep on offer. nil is as much as can be.
	ReadyForKW *float64
	// LimitKW is a standing ceiling on the site, or 0 for none.
	LimitKW float64
	// NoticeKW is the largest cut that is about to start, from a baseline that has yet to be measured.
	NoticeKW float64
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
	Standing  Standing
	Steering  Steering
	Hold      Hold
	Backlog   Backlog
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

	levers [leverCount]lever
	// options are the deepest cuts that ever more use of the levers allows, and most is the greatest use of each.
	options []option
	most    Uses
	// ready is the allocation with no limit at all, and normal that with no command on the site. fewest is the tightest, and chosen the last plan's.
	ready, normal, fewest, chosen forecast.Allocation
	// lasting is how many of each pool's instances the feeds will leave uncapped once their present work has ended.
	lasting []int
	// wouldCap has the results of WouldCap since the last full forecast.
	wouldCap map[Ceiling][]plan.SlotSet
	// admitted has an entry for each pool.
	admitted []admission
	opening  opening
	sample   sample // scratch space
}

// New returns an allocator for so many pools.
func New(settings Settings, f *forecast.Forecaster, pools int) *Allocator {
	return &Allocator{Settings: settings, f: f, levers: newLevers(), State: State{Lanes: slices.Repeat([]Lanes{newLanes()}, pools)}}
}

// Choice is one plan's worth of decisions.
type Choice struct {
	forecast.Allocation
	// Pools has one entry a pool.
	Pools []plan.PoolPlan
	// Uses is the use of the levers that gives Moves.
	Uses Uses
}

// Step decides for the forecaster's latest estimate, and writes each instance's role into roles. order is nil outside a command.
func (a *Allocator) Step(order *plan.Order, roles []plan.Role) Choice {
	if a.f.Fresh {
		a.weighLevers()
		a.wouldCap = map[Ceiling][]plan.SlotSet{}
	}
	if a.f.Renewed && a.Hold.Cutting(order) == nil {
		a.followCommitment()
	}
	if order != nil && a.f.NowS >= order.EndS && a.Hold.Cutting(order) != nil {
		a.Readiness.dropNotice()
	}
	a.ready = a.readyAllocation()
	a.normal = a.underRebound(a.keepStanding())
	choice := Choice{Allocation: a.normal, Uses: a.Standing.Uses}
	a.followHold(order)
	if a.f.Renewed {
		a.followNeed(!a.Hold.Free)
	}
	switch {
	case order == nil:
		a.Steering = Steering{}
	case a.Hold.Free && a.f.UnheardS == 0: // with no reports, nobody would see a ceiling begin to bind
		a.Steering, order = Steering{NoiseKW: a.f.NoiseKW(a.normal)}, nil
	default:
		choice.Allocation = a.steer(order)
		choice.Uses = a.Steering.Uses
	}
	a.chosen = choice.Allocation
	// While power is falling, a small error of timing is a large one of power, and says nothing of the hold.
	shedding := a.Steering.Hurried(order) && a.f.NowS < order.StartS+settlingS
	for _, p := range a.f.Pools {
		a.Lanes[p.ID].BriefBusy = 0
		laid := a.layOut(p, order != nil, roles)
		if (laid.Lanes != nil || laid.Prices != nil && p.Priced) && !shedding && !a.flooded(p) {
			a.f.Expect(p, a.chosen, a.Lanes[p.ID].BriefBusy)
		}
		laid.Waiting = a.pace(p, choice.Uses[Wait], order != nil)
		choice.Pools = append(choice.Pools, laid)
	}
	return choice
}
