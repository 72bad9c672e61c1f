// Package planner decides which instances take new work, so that the facility
// draws what a command allows, and says what it could shed if called now.
//
// Each Step runs three parts in turn, and they share only plain values:
//
//	estimator             turns reports and the meter into a forecast.Estimate
//	forecast.Forecaster   turns that into power, with its variance, at any horizon under any allocation
//	allocate.Allocator    chooses the allocation, and each instance's role
package planner

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/allocate"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

// Settings are the operator's choices.
type Settings struct {
	Classes fleet.Classes
	Site    model.Site
	// Prepare arranges work so that most instances can empty quickly. Without it, work is spread evenly.
	Prepare     bool
	BetweenCuts fleet.BetweenCuts
	// Allowances are those of BetweenCuts if zero.
	Allowances fleet.Allowances
	// CommitmentKW is the firm cut to keep on offer. nil leaves that to BetweenCuts.
	CommitmentKW *float64
	// FlexAheadShare is the largest share of flexible requests that may move outside a command, for the commitment's sake.
	FlexAheadShare float64
	// LimitKW is a standing ceiling on the site, or 0 for none.
	LimitKW float64
	// RampUpKWPerS is a standing limit on how fast its power may rise, or 0 for none.
	RampUpKWPerS float64
	Feeds        []fleet.Feed
	Rest         rest.Settings
	// Canaries has, for each pool, the shares of its requests that some revisions should get.
	Canaries map[fleet.Pool]map[string]float64
	// Here names the site and its area, and Peers the sites that it trusts.
	Here  fleet.Location
	Peers []fleet.Location
	// OneRanking is allocate.Settings'.
	OneRanking bool
	// Parallel, if set, shares a large site's pools and feeds among cores. It changes no plan.
	Parallel numeric.Parallel
}

// Planner makes the leading controller's plans.
type Planner struct {
	estimator
	forecaster forecast.Forecaster
	allocator  *allocate.Allocator
	feedOrders []plan.FeedOrder
	// order is the last Step's.
	order   *plan.Order
	offer   offer
	outlook Outlook
	peers   peers
	// settling has that part of each command's last delivery.
	settling map[string]settling
	// holding names the commands that the last status found to be held.
	holding []string
}

// New returns a planner that has learned nothing yet.
func New(settings Settings) *Planner {
	p := &Planner{}
	settings.Site.Limited = settings.LimitKW > 0
	p.init(settings.Classes, settings.Site)
	p.parallel = settings.Parallel
	p.steward = rest.NewSteward(settings.Rest)
	p.initFeeds(settings.Feeds, settings.Site)
	for _, pool := range p.pools {
		pool.revisions = newRevisions(settings.Canaries[pool.name])
		pool.prepares = settings.Prepare
	}
	p.allocator = allocate.New(allocate.Settings{
		Prepare: settings.Prepare, Allowances: cmp.Or(settings.Allowances, settings.BetweenCuts.Allowances()),
		Save: settings.BetweenCuts == fleet.Save, ReadyForKW: settings.BetweenCuts.ReadyForKW(settings.CommitmentKW),
		LimitKW: settings.LimitKW, RampUpKWPerS: settings.RampUpKWPerS, FlexAheadShare: settings.FlexAheadShare, OneRanking: settings.OneRanking,
	}, &p.forecaster, len(p.pools))
	p.SetPeers(settings.Here, settings.Peers)
	return p
}

// SetCommitment changes the firm cut to keep on offer.
func (p *Planner) SetCommitment(kw float64) { p.allocator.ReadyForKW = &kw }

// SetNotice gives the largest cut that is about to start. A site that saves power gets ready for it.
func (p *Planner) SetNotice(cutKW float64) { p.allocator.NoticeKW = cutKW }

// Decision is the result of one Step.
type Decision struct {
	// Plan has no Version yet.
	Plan   *plan.Plan
	Loads  plan.Loads
	Status Status
	// Kinds is for routers. It is the same table until there is a new one.
	Kinds *estimate.Table
	// Rests is what the ledger should record, or nil.
	Rests *rest.Change
}

// Step plans for the next plan.PeriodS. order is nil when no command is in force or being released.
func (p *Planner) Step(nowS float64, order *plan.Order) Decision {
	if order != nil && nowS >= order.EndS+order.ReleaseS {
		order = nil
	}
	p.power.FollowBaselines(order)
	cutting := p.allocator.Hold.Cutting(order)
	e := p.estimate(nowS, cutting != nil)
	if p.allocator.Hurried(cutting) { // steering would otherwise give back a fall that is not going to come
		e.Site.UnconfirmedKW += p.sharedKW()
	}
	p.describePeers(nowS)
	uncountedKW := 0.0
	if order != nil {
		uncountedKW = p.power.UncountedKW(order.NextBaselineKW)
	}
	order = p.withEarlierFalls(order)
	feedLimits := p.feedLimits(nowS)
	cappedSides := p.allocator.Cap(e, feedLimits)
	for _, group := range p.canaryGroups() {
		group.open(cappedSides)
	}
	p.allocator.Admit(e, order)
	anew := e.Renewed || commandID(order) != commandID(p.order) || p.allocator.Unweighed(e) || p.peerRoomChanged()
	p.forecaster.Update(e, anew, p.allocator.Hurried(cutting))
	p.order = order

	next := &plan.Plan{Numbering: p.roster.Numbering, Roles: make([]plan.Role, p.roster.SlotCount), Pools: map[fleet.Pool]plan.PoolPlan{}}
	choice := p.allocator.Step(order, next.Roles)
	next.Moves = p.named(choice.Moves)
	p.scheduleCaps(nowS, choice.Pools)
	next.CapsEndS = p.capsEndS(nowS)
	p.planPeers(nowS, &choice.Routing, next)
	next.SlowTier, next.LinkUse = p.tierWatch.slow, float32(p.linkUse())
	for id, pool := range p.pools {
		pool.workerGroup(choice.Moves, p.allocator.Saves(id)).open(cappedSides)
		pool.long.movedShare = 1 - pool.LongPromptShare(choice.Moves)
		pool.moves, next.SharedTier = choice.Moves, next.SharedTier || pool.tier.Shared
		if pool.revisions != nil {
			choice.Pools[id].Revisions = new(pool.revisions.Revisions)
		}
		next.Pools[pool.name] = choice.Pools[id]
	}
	if order != nil {
		next.Cut = &plan.Cut{CommandID: order.CommandID, LeftS: order.EndS - nowS, ReleaseS: order.ReleaseS}
	}
	loads := p.gave(next.Roles)
	p.barUnusedSlots(next.Roles)
	if p.forecaster.Fresh {
		p.renewOffer(nowS)
		p.renewOutlook()
		p.peers.forecastShare = p.peerRoomShare()
	}
	rests := p.planRests(nowS, next)
	status := p.status(nowS, &choice)
	status.UncountedKW = uncountedKW
	p.power.FollowUncut(status.UncutKW)
	status.Limits = p.limits(nowS, &status, feedLimits)
	return Decision{Plan: next, Loads: loads, Status: status, Kinds: p.traffic.kinds, Rests: rests}
}

// withEarlierFalls copies an order into the terms of the estimate, which adds back other load that has gone off since the highest baseline.
func (p *Planner) withEarlierFalls(order *plan.Order) *plan.Order {
	if order == nil {
		return nil
	}
	raised := *order
	raised.EarlierFallKW = p.power.BaselineLacksKW(order.CommandID)
	if order.Ceiling { // status then gives its cut from the baseline as the meter has corrected it
		raised.MovedKW -= p.power.BaselineMissedKW(order.CommandID)
	}
	raised.NextBaselineKW += p.power.NextBaselineLacksKW(order.NextBaselineKW)
	raised.BaselineKW, raised.Others = order.BaselineKW+raised.EarlierFallKW, nil
	for _, other := range order.Others {
		raised.Others = append(raised.Others, p.withEarlierFalls(other))
	}
	return &raised
}

func commandID(order *plan.Order) string {
	if order == nil {
		return ""
	}
	return order.CommandID
}
