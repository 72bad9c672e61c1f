package allocate

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Work that can wait is decided in two steps. Admit makes each such flow its arrivals, and as much of its backlog as the limits
// have power to spare for. The Wait lever then holds back a share of that, if the limits need it.

const (
	// A backlog gets spareUse of the power that a limit has to spare, so that it does not make the lever hold back arrivals.
	spareUse = 0.8
	// Waiting acts within a second, and every target has a margin already, so it keeps only waitDeviations for steering.
	waitDeviations = 1
	// Arrivals that can wait surge if they are over surgeFactor times their recent mean.
	surgeFactor = 2
	// waitSteps divides the use between two options.
	waitSteps = 32
)

// wait is the Wait lever. Its use is a share of every flow that can wait.
type wait struct{ e *forecast.Estimate }

// easePerS is quick, since nothing is lost by starting and stopping such work.
func (*wait) easePerS() float64 { return 0.1 }

func (*wait) after(use float64) float64 { return use + 0.25 }

func (l *wait) weigh(e *forecast.Estimate) (most float64) {
	if l.e = e; hasDemand(e) {
		return 1
	}
	return 0
}

func hasDemand(e *forecast.Estimate) bool {
	return slices.ContainsFunc(e.Flows, func(f *forecast.Flow) bool {
		return f != nil && f.ID.Waits() && f.Demand.Arriving.Requests+f.Demand.Backlog.Requests > 0
	})
}

// Unweighed reports whether work that can wait has appeared since the last full forecast, as it does for a new leader.
func (a *Allocator) Unweighed(e *forecast.Estimate) bool { return a.most[Wait] == 0 && hasDemand(e) }

// unheldKW is how much more could be shed by holding back the rest of the work that can wait.
func (a *Allocator) unheldKW(uses Uses) float64 {
	all := slices.IndexFunc(a.options, func(o option) bool { return o.uses[Wait] == 1 })
	none := slices.IndexFunc(a.options, func(o option) bool { return o.uses[Wait] > 0 }) - 1
	return (1 - uses[Wait]) * (a.options[none].worstHeld().Mean - a.options[all].worstHeld().Mean)
}

func (l *wait) pull(use float64, moves forecast.Moves) {
	for id, f := range l.e.Flows {
		if f != nil && f.ID.Waits() {
			moves[id].Taken, moves[id].Held = use, use
		}
	}
}

// leastWait finds the least use of the Wait lever that is enough, between an option that is not and one that is.
func (a *Allocator) leastWait(tooLittle, uses Uses, enough func(option) bool) Uses {
	at := func(back float64) Uses {
		tried := uses
		tried[Wait] = numeric.Between(uses[Wait], tooLittle[Wait], back)
		return tried
	}
	return at(numeric.MostShare(waitSteps, func(back float64) bool { return enough(option{at(back), a.f.Deepest(a.moves(at(back)))}) }))
}

// mostWaitInRelease bounds the Wait lever as a release nears normal operation. Its margin for steering would otherwise hold back
// a third of the arrivals until the ramp's last moment. They would then come at once, and overflow lanes that had not grown for them.
func mostWaitInRelease(nowS float64, order *plan.Order) float64 {
	const lastShare = 2.0 / 3 // of the ramp, over which the bound falls to 0
	if nowS < order.EndS || order.ReleaseToKW > 0 || order.RampKW > 0 || len(order.Others) > 0 {
		return 1
	}
	return (1 - (nowS-order.EndS)/order.ReleaseS) / lastShare
}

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
	if e.Renewed && a.options != nil {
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
	spareKW := a.backlogKWUnder(a.StandingKW(), waitDeviations)
	if cutting != nil {
		_, headroomKW := a.withHeadroom(a.chosenFewest())
		spareKW = min(spareKW, a.backlogKWUnder(a.TargetKW(a.f.NowS, cutting)-headroomKW, forecast.HoldDeviations))
	}
	if b.Limited, b.SpareKW = !math.IsInf(spareKW, 1), 0; b.Limited {
		b.SpareKW = spareKW
	}
}

// backlogKWUnder is the power that the backlog may have, if the tightest packing is to stay so many deviations under a level.
func (a *Allocator) backlogKWUnder(levelKW, deviations float64) float64 {
	return max(a.Backlog.KW+spareUse*(levelKW-a.options[0].worstHeld().Above(deviations))/a.f.Site.SettledGain, 0)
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
func (a *Allocator) pace(p *forecast.Pool, use float64, cutting bool) *plan.Waiting {
	if p.ID >= len(a.admitted) || len(p.Instances) == 0 {
		return nil
	}
	in := &a.admitted[p.ID]
	demand := in.arriving.Cost() + in.backlog.Cost()
	weighs := cutting || p.Capped > 0
	if demand == 0 && !weighs {
		return nil
	}
	started := (1 - use) * (in.arrivingShare*in.arriving.Cost() + in.backlogShare*in.backlog.Cost())
	rebounds := a.Backlog.Rebound.CeilingKW > 0 && in.backlogW > 0 && in.roomShare < 1 // gates would take more than the ceiling has power for
	return &plan.Waiting{
		Paced: weighs || use > 0 || in.backlogShare < in.roomShare || rebounds, Cut: cutting,
		Share: float32(numeric.Ratio(started, demand)), CatchUpPerS: float32(a.catchUpPerS(p, in)),
	}
}

// flooded reports whether a pool has more backlog than room, and no limit holds that back. Its gates then set its power,
// so a forecast's error says nothing of a cut, in which those jobs would wait. Nor does it while their arrivals surge.
func (a *Allocator) flooded(p *forecast.Pool) bool {
	if p.ID >= len(a.admitted) {
		return false
	}
	in := &a.admitted[p.ID]
	r := &a.Backlog.Rebound // its mean is not kept up in a cut, or while that cut's backlog lasts
	surges := in.arrivingW > surgeFactor*1000*r.ArrivingKW+p.WakeW() && a.Steering.CommandID == "" && r.LastingS == 0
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
	kw := min(a.Backlog.Rebound.addedKW(a.f.Estimate, unsteeredShare), max(a.StandingKW()-a.f.Power(a.normal, forecast.Settled).Mean, 0))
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
