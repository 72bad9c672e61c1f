package allocate

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Work that can wait is decided in two steps. Admit makes each such flow its arrivals, and as much of its backlog as the limits
// have power to spare for. A lever then holds back a share of that, if the limits need it.

const (
	// A backlog gets spareUse of the power that a limit has to spare, so that it does not make the lever hold back arrivals.
	spareUse = 0.8
	// Arrivals that can wait surge if they are over surgeFactor times their recent mean.
	surgeFactor = 2
	// Under a ramp limit that does not bind, a router may start rampHeadroom times the demand that it has reported.
	// One router's arrivals are much less even than the site's.
	rampHeadroom = 4
)

func hasDemand(e *forecast.Estimate) bool {
	return slices.ContainsFunc(e.Flows, func(f *forecast.Flow) bool {
		return f != nil && f.ID.Waits() && f.Demand.Arriving.Requests+f.Demand.Backlog.Requests > 0
	})
}

// Unweighed reports whether work that can wait has appeared since the last full forecast, as it does for a new leader.
func (a *Allocator) Unweighed(e *forecast.Estimate) bool { return !a.hadDemand && hasDemand(e) }

// Backlog is how much power the work that has waited gets. Its figures are for that work when it is packed.
type Backlog struct {
	// KW is what the last plan gave it.
	KW float64
	// Limited is set while a limit leaves it only SpareKW.
	Limited bool
	SpareKW float64
	Rebound Rebound
}

// admission is how much of a pool's demand is in its flows.
type admission struct {
	arriving, backlog forecast.Requests
	// arrivingShare and backlogShare are of those. roomShare is what the latter would be if only room bounded it.
	arrivingShare, backlogShare, roomShare float64
	// arrivingW and backlogW are what all of those would add when packed.
	arrivingW, backlogW float64
}

// Admit chooses the traffic of the flows that can wait. Call it before the forecaster takes the estimate.
func (a *Allocator) Admit(e *forecast.Estimate, order *plan.Order) {
	a.admitted = a.admitted[:0]
	for _, p := range e.Pools {
		a.admitted = append(a.admitted, admitArrivals(p))
	}
	b, cutting := &a.Backlog, a.Hold.Cutting(order)
	mostKW := a.followRebound(e, cutting)
	if e.Renewed && a.ladder.options != nil {
		a.followSpare(cutting)
	}
	if b.Limited {
		mostKW = min(mostKW, b.SpareKW)
	}
	b.KW = a.admitBacklog(e, mostKW)
}

// admitBacklog gives the flows as much of their backlog as has room and draws at most mostKW when packed. It returns that power.
func (a *Allocator) admitBacklog(e *forecast.Estimate, mostKW float64) (kw float64) {
	share := numeric.Ratio(mostKW, a.wholeBacklogKW())
	for id, p := range e.Pools {
		in := &a.admitted[id]
		in.backlogShare = min(share, in.roomShare)
		kw += in.backlogShare * in.backlogW / 1000
		start(p, in.arrivingShare, in.backlogShare)
	}
	return kw
}

// wholeBacklogKW is the power that would serve all of the backlog, packed, in plan.BacklogS.
func (a *Allocator) wholeBacklogKW() (kw float64) {
	for id := range a.admitted {
		kw += a.admitted[id].backlogW / 1000
	}
	return kw
}

// followSpare gives the backlog what the limits had to spare at the last full forecast.
func (a *Allocator) followSpare(cutting *plan.Order) {
	b := &a.Backlog
	headroomKW := a.headroomKW()
	spareKW := a.backlogKWUnder(a.StandingKW()-headroomKW, fineDeviations)
	if cutting != nil {
		spareKW = min(spareKW, a.backlogKWUnder(a.orderAimKW(cutting)-headroomKW, forecast.HoldDeviations))
	}
	if b.Limited, b.SpareKW = !math.IsInf(spareKW, 1), 0; b.Limited {
		b.SpareKW = spareKW
	}
}

// backlogKWUnder is the power that the backlog may have, if the tightest packing is to stay so many deviations under a level.
func (a *Allocator) backlogKWUnder(levelKW, deviations float64) float64 {
	return max(a.Backlog.KW+spareUse*(levelKW-a.ladder.packingAlone().worstHeld().Above(deviations))/a.f.Site.SettledGain, 0)
}

// admitArrivals gives a pool's flows the arrivals that fit beside the work that cannot wait, and weighs their backlog.
func admitArrivals(p *forecast.Pool) (in admission) {
	for _, f := range p.Flows {
		if f.ID.Waits() && f.FirstPool == p.ID {
			in.arriving.Add(&f.Demand.Arriving.Load, 1)
			in.backlog.Add(&f.Demand.Backlog.Load, 1)
		}
	}
	if in.arriving.Requests+in.backlog.Requests == 0 || len(p.Instances) == 0 {
		return in
	}
	backlog, arriving := start(p, 0, 1), start(p, 1, 0)
	start(p, 0, 0)
	room := spareUncapped(p)
	var backlogInstances, arrivingInstances float64
	in.backlogW, backlogInstances = packedW(p, backlog)
	in.arrivingW, arrivingInstances = packedW(p, arriving)
	in.arrivingShare = 1
	if arrivingInstances > room {
		in.arrivingShare = room / arrivingInstances
	}
	in.roomShare = min(numeric.Ratio(max(room-arrivingInstances, 0), backlogInstances), 1)
	start(p, in.arrivingShare, 0)
	return in
}

// start sets the traffic of the flows that can wait and prefer a pool, and returns their load.
func start(p *forecast.Pool, arrivingShare, backlogShare float64) (load forecast.Load) {
	for _, f := range p.Flows {
		if f.ID.Waits() && f.FirstPool == p.ID {
			f.Start(arrivingShare, backlogShare)
			load.Add(&f.Arriving, 1)
		}
	}
	return load
}

// pace tells routers how fast a pool's waiting work may start. Lack of room alone paces nothing, since gates know the room better.
// In a cut or at a feed's ceiling, work that routers have yet to report waits until it has been weighed.
// A standing limit that packing can meet paces nothing.
func (a *Allocator) pace(p *forecast.Pool, heldShare float64, cutting bool) *plan.Waiting {
	if p.ID >= len(a.admitted) || len(p.Instances) == 0 {
		return nil
	}
	in := &a.admitted[p.ID]
	demand := in.arriving.Cost() + in.backlog.Cost()
	weighs := cutting || p.Capped > 0
	if demand == 0 && !weighs && a.RampUpKWPerS == 0 {
		return nil
	}
	started := (1 - heldShare) * (in.arrivingShare*in.arriving.Cost() + in.backlogShare*in.backlog.Cost())
	rebounds := a.Backlog.Rebound.CeilingKW > 0 && in.backlogW > 0 && in.roomShare < 1 // gates would take more than the ceiling has power for
	waiting := &plan.Waiting{
		Paced: weighs || heldShare > 0 || in.backlogShare < in.roomShare || rebounds, Cut: cutting,
		Share: float32(numeric.Ratio(started, demand)), CatchUpPerS: float32(a.catchUpPerS(p, in)),
	}
	if a.RampUpKWPerS > 0 && !waiting.Paced { // the usual arrivals start as they come, but a surge must be weighed against the ramp first
		waiting.Paced, waiting.Share = true, rampHeadroom*waiting.Share
	}
	return waiting
}

// flooded reports whether a pool has more backlog than room, and no limit holds that back. Its gates then set its power,
// so a forecast's error says nothing of a cut, in which those jobs would wait. Nor does it while their arrivals surge.
func (a *Allocator) flooded(p *forecast.Pool) bool {
	if p.ID >= len(a.admitted) {
		return false
	}
	in := &a.admitted[p.ID]
	r := &a.Backlog.Rebound // its mean is not kept up in a cut, or while that cut's backlog lasts
	surges := in.arrivingW > surgeFactor*1000*r.ArrivingKW+p.WakeW() && a.Command.ID == "" && r.LastingS == 0
	return surges || in.backlogW > 0 && in.roomShare < 1 && in.backlogShare == in.roomShare
}

// catchUpPerS is the plan.Cost of backlog that each router may start with nobody steering. Routers then spread their work.
func (a *Allocator) catchUpPerS(p *forecast.Pool, in *admission) float64 {
	const usualPromptTokens, usualTokens = 1000, 200
	const unsteeredShare = 0.5 // of what a backlog may add, since nothing corrects an error
	load := in.arriving.Load
	if load.Requests == 0 {
		load = forecast.Load{Requests: 1, PrefillTokens: usualPromptTokens, Tokens: usualTokens, KVReads: usualPromptTokens * usualTokens}
	}
	watts, _ := packedW(p, load)
	kw := min(a.Backlog.Rebound.addedKW(a.f.Estimate, unsteeredShare), max(a.StandingKW()-a.f.Power(a.normal.Allocation, forecast.Settled).Mean, 0))
	pools := 0.0
	for id := range a.admitted {
		if id == p.ID || a.admitted[id].arriving.Requests+a.admitted[id].backlog.Requests > 0 {
			pools++
		}
	}
	return numeric.Ratio(1000*kw, watts+p.WokenW(load)) * plan.Cost(load.PrefillTokens, load.Tokens) / pools / float64(max(a.f.Routers, 1))
}

// WaitShare is the share of the arrivals that can wait which some moves hold back, or have no room for.
func (a *Allocator) WaitShare(moves forecast.Moves) (share float64) {
	for id, move := range moves {
		if move.Held > 0 {
			share = max(share, 1-(1-move.Held)*a.admitted[a.f.Flows[id].FirstPool].arrivingShare)
		}
	}
	return share
}
