package allocate

import (
	"maps"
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
	// RampUpKWPerS is a standing limit on how fast its power may rise, or 0 for none.
	RampUpKWPerS float64
	// NoticeKW is the largest cut that is about to start, from a baseline that has yet to be measured.
	NoticeKW float64
	// FlexAheadShare is the largest share of flexible requests that may move outside a command, for the commitment's sake.
	FlexAheadShare float64
	// OneRanking leaves only the Quick and Open lanes. It gains a simpler plan, and is off because the offer is lower
	// (journal/planner-redesign.md). Only the rival of that name turns it on, to check that the other lanes still pay.
	OneRanking bool
}

// Allocator makes each plan's choices from the Forecaster that it was made with.
type Allocator struct {
	Settings
	State
	f      *forecast.Forecaster
	ladder ladder

	// order is the last Step's.
	order *plan.Order
	// ready meets no limit at all, normal the standing limits, and commanded the commands too.
	// chosen meets every limit, and is the last plan's.
	ready, normal, commanded, chosen outcome
	// fewest is the tightest allocation for the levers of the last tier that had a limit.
	fewest forecast.Allocation
	// tracked has the limits that the plan under way has met so far.
	tracked map[LimitID]bool

	// lasting is how many of each pool's instances the feeds will leave uncapped once their present work has ended.
	lasting []int
	// wouldCap has the results of WouldCap since the last full forecast.
	wouldCap map[feedLevel][]plan.SlotSet
	// admitted has an entry for each pool. hadDemand is set if the last full forecast had work that can wait.
	admitted  []admission
	hadDemand bool
	opening   opening
	sample    sample // scratch space
}

// New returns an allocator for so many pools.
func New(settings Settings, f *forecast.Forecaster, pools int) *Allocator {
	state := State{Lanes: slices.Repeat([]Lanes{newLanes()}, pools), Limits: map[LimitID]Tracking{}, Tiers: map[string]*Steering{}}
	return &Allocator{Settings: settings, State: state, f: f, ladder: newLadder(f, newLevers()), tracked: map[LimitID]bool{}}
}

// Choice is one plan's worth of decisions.
type Choice struct {
	forecast.Allocation
	Routing Routing
	// Pools has one entry a pool.
	Pools []plan.PoolPlan
}

// Step decides for the forecaster's latest estimate, and writes each instance's role into roles. order is nil outside a command.
// The allocator's other methods then answer for that estimate and that order.
func (a *Allocator) Step(order *plan.Order, roles []plan.Role) Choice {
	a.order = order
	if a.f.Fresh {
		a.ladder.renew()
		a.hadDemand, a.wouldCap = hasDemand(a.f.Estimate), map[feedLevel][]plan.SlotSet{}
	}
	a.followDeclines()
	a.meetLimits()
	if a.f.Renewed {
		a.followNeed(!a.Hold.Free)
	}
	choice := Choice{Allocation: a.chosen.Allocation, Routing: a.ladder.routing(a.chosen.uses)}
	choice.Routing.Trim = a.chosen.trim

	commanded := a.steersTo(order)
	// While power is falling, a small error of timing is a large one of power, and says nothing of the hold.
	shedding := commanded && a.Hurried(order) && a.f.NowS < order.StartS+settlingS
	for _, p := range a.f.Pools {
		a.Lanes[p.ID].BriefBusy = 0
		laid := a.layOut(p, commanded, roles)
		if laid.Steered() && !shedding && !a.flooded(p) {
			a.f.Expect(p, a.chosen.Allocation, a.Lanes[p.ID].BriefBusy)
			if commanded && a.Command.InForce {
				a.f.CheckFloor(p, a.fewest, a.chosen.Busy[p.ID]-a.fewest.Busy[p.ID]-a.headroomOf(p.ID, a.fewest))
			}
		}
		laid.Waiting = a.pace(p, choice.Routing.Held, commanded)
		choice.Pools = append(choice.Pools, laid)
	}
	return choice
}

// meetLimits starts from the allocation for a site with no limit, and lowers it for each tier in turn.
func (a *Allocator) meetLimits() {
	a.ready = a.getReady()
	a.normal = a.meet(standingTier, slices.Concat(a.siteLimits(), a.uncappedLimits(), a.wakingLimits(), a.reboundLimits()), a.ready)
	a.followBacklogNoise()
	a.followHold(a.order)
	a.commanded = a.meetCommands(a.order)
	a.chosen = a.meet(rampTier, a.rampLimits(a.commanded), a.commanded)

	maps.DeleteFunc(a.Limits, func(id LimitID, _ Tracking) bool { return !a.tracked[id] })
	clear(a.tracked)
}
