package planner

import (
	"maps"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// budgets holds routers to the leases that the site holds, and to those that it has granted.
type budgets struct {
	// byLease has the leases in force.
	byLease map[report.Lease]*lease.Budget
	// sendingS and hostingS say when each router last had a request of the site's own, and a guest. Only those share a budget.
	sendingS, hostingS map[string]float64
}

func newBudgets() budgets {
	return budgets{map[report.Lease]*lease.Budget{}, map[string]float64{}, map[string]float64{}}
}

// hear takes a router's report.
func (b *budgets) hear(nowS float64, router string, told *report.Fleet) {
	for _, charge := range told.Charges {
		if budget := b.byLease[charge.Lease]; budget != nil {
			budget.Charge(charge.Work)
		}
	}
	for at := range told.Arrivals {
		if where := told.Arrivals[at].Where; where == report.Guest || where == report.Neighbour {
			b.hostingS[router] = nowS
		} else {
			b.sendingS[router] = nowS
		}
	}
}

// allowance is each router's under a lease. Call it once for each plan.
func (p *Planner) allowance(name report.Lease, room lease.Room) plan.Allowance {
	b, perS, reservePerS := &p.peers.budgets, p.work(name.Pool, room.Load), p.work(name.Pool, room.Reserve)
	if perS+reservePerS == 0 {
		delete(b.byLease, name)
		return plan.Allowance{}
	}
	if b.byLease[name] == nil {
		b.byLease[name] = &lease.Budget{Granted: name.Granted}
	}
	sharers := b.sendingS
	if name.Granted {
		sharers = b.hostingS
	}
	maps.DeleteFunc(sharers, func(_ string, atS float64) bool { return atS < p.latest.NowS-arrivalsS })
	routers := len(sharers)
	if routers == 0 {
		routers = len(p.peers.links)
	}
	return b.byLease[name].Allow(p.latest.ElapsedS, perS, reservePerS, routers)
}

// planAllowances adds those of one pool to its leases, and to the plan's list of the peers whose requests it takes.
func (p *Planner) planAllowances(nowS float64, pool *pool, hosted plan.Hosted) {
	ps := &p.peers
	for in, leases := range ps.leases[pool.ID] {
		for at, held := range leases {
			room := ps.Holders[in].Room(nowS, held.Site, pool.name)
			leases[at].Allowance = p.allowance(report.Lease{Site: held.Site, Pool: pool.name}, room)
		}
	}
	allowances := map[string]plan.Allowance{}
	for _, other := range ps.others {
		room, known := ps.granter.InForce(nowS, other.Site, pool.name)
		allowance := p.allowance(report.Lease{Site: other.Site, Pool: pool.name, Granted: true}, room)
		if !known { // until the peer's next ask, only its own leader keeps count
			allowances[other.Site] = plan.Uncounted
		} else if room.Load.Requests+room.Reserve.Requests > 0 {
			allowances[other.Site] = allowance
		}
	}
	if len(allowances) > 0 && len(pool.Instances) > 0 && p.allocator.Hosts() {
		hosted[pool.name] = allowances
	}
}

// GrantStatus is what a peer may send to one pool each second.
type GrantStatus struct {
	RequestsPerS float64 `json:"requests_per_s"`
	// PromptTokensPerS leaves out those that are cached.
	PromptTokensPerS float64 `json:"prompt_tokens_per_s"`
	AnswerTokensPerS float64 `json:"answer_tokens_per_s"`
	// The rest are what it may send at once besides, in answers that a failure has moved.
	ReserveRequests     float64 `json:"reserve_requests"`
	ReservePromptTokens float64 `json:"reserve_prompt_tokens"`
	ReserveAnswerTokens float64 `json:"reserve_answer_tokens"`
}

func (p *Planner) grantedTo(site string) map[fleet.Pool]GrantStatus {
	granted := map[fleet.Pool]GrantStatus{}
	if p.peers.granter == nil {
		return granted
	}
	for _, pool := range p.pools {
		if room, _ := p.peers.granter.InForce(p.latest.NowS, site, pool.name); room.Load.Requests+room.Reserve.Requests > 0 {
			load, reserve := room.Load, room.WholeReserve()
			granted[pool.name] = GrantStatus{load.Requests, load.PrefillTokens, load.Tokens, reserve.Requests, reserve.PrefillTokens, reserve.Tokens}
		}
	}
	return granted
}
