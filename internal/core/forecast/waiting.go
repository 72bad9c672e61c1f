package forecast

import (
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Demand is what routers have of a flow that can wait. How much of it starts is the allocator's choice, which it gives to Start.
type Demand struct {
	// Arriving comes each second. Backlog is what waits, over plan.BacklogS.
	Arriving, Backlog Requests
	// Choices is the mean of its requests', and StallShare the part of their prefill that is Load.StallTokens.
	Choices, StallShare float64
	// FromCut is set if some router's backlog has lasted since a cut.
	FromCut bool
}

// Requests are so many a second, with the sizes that routers expect of them.
type Requests struct {
	Load
	PromptTokens float64
}

// Cost is their plan.Cost.
func (r *Requests) Cost() float64 { return plan.Cost(r.PrefillTokens, r.Tokens) }

// Start makes the traffic of a flow that can wait a share of its arrivals, and a share of its backlog.
func (f *Flow) Start(arrivingShare, backlogShare float64) {
	d := &f.Demand
	f.Arriving = d.Arriving.Times(arrivingShare)
	f.Arriving.Add(&d.Backlog.Load, backlogShare)
	f.Arriving.StallTokens = d.StallShare * f.Arriving.PrefillTokens
	f.PromptTokens = arrivingShare*d.Arriving.PromptTokens + backlogShare*d.Backlog.PromptTokens
	f.ExtraSequences, f.HomeTokens, f.TiedTokens, f.MissedTokens = max(d.Choices-1, 0)*f.Arriving.Requests, 0, 0, 0
	f.RequestsVariance, f.PrefillVariance, f.ContextsVariance = f.Arriving.Requests, 2*f.Arriving.Positions, 0
	f.Arriving = f.Steady()
}

// WokenW is what a load adds to a pool's power beyond its own work, where routers spread it: each request may wake an instance.
func (p *Pool) WokenW(l Load) float64 {
	busyShare := numeric.Ratio(p.Spread().Busy, float64(len(p.Instances)))
	return (1 - busyShare*busyShare) * l.Running(&p.Profile, p.Profile.DecodeS(1)) * p.WakeW()
}
