package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// Asks has one for each peer. It is empty until the first Step.
func (p *Planner) Asks(nowS float64) []lease.Ask {
	if p.peers.granter == nil {
		return nil
	}
	near := p.asksIn(nowS, nearby)
	for at := range near {
		near[at].Cutting = p.cutting()
		for pool := range near[at].Pools {
			near[at].Pools[pool].Want *= nearbyStandbyShare
		}
	}
	return append(p.asksIn(nowS, distant), near...)
}

func (p *Planner) asksIn(nowS float64, in scope) []lease.Ask {
	ps := &p.peers
	var sites []string
	for _, other := range ps.others {
		if ps.scopeOf(other) == in {
			sites = append(sites, other.Site)
		}
	}
	var demands []lease.Demand
	for id, pool := range p.pools {
		if load := p.askedFor(id, in); p.work(pool.name, load) > 0 {
			demand := p.demandOf(pool, in)
			demand.Load, demand.Need = load, p.need(pool, in)
			demands = append(demands, demand)
		}
	}
	return ps.Holders[in].Asks(nowS, sites, demands, p.work, func(site string, pool fleet.Pool) float64 {
		return ps.linkedShare(site, p.poolNamed(pool).FirstS) * ps.named(site).takenShare()
	})
}

// noteAllHeard keeps the load as it was, once routers fall silent while work is leaving. Those beyond a partition go on sending it.
func (p *Planner) noteAllHeard() {
	ps := &p.peers
	if len(ps.links) < ps.Routers && p.allocator.Command.ID != "" {
		return
	}
	ps.Routers = len(ps.links)
	for id := range ps.Arrivals {
		ps.Arrivals[id].AllHeard = p.movable(id, distant)
	}
}

// askedFor is the load that may leave a pool for the peers in a scope, with that of the routers which have fallen silent.
func (p *Planner) askedFor(id int, in scope) forecast.Load {
	load, allHeard, name := p.movable(id, in), p.peers.Arrivals[id].AllHeard, p.pools[id].name
	if in == distant && len(p.peers.links) < p.peers.Routers && p.work(name, allHeard) > p.work(name, load) {
		return allHeard
	}
	return load
}

// need is the share of a pool's movable load that must have room in a scope now, for the limits or for an overload.
func (p *Planner) need(pool *pool, in scope) float64 {
	// Refusals are a lagging mean, and fall on the larger requests.
	const refusedWeight = 3
	ps := &p.peers
	overflow := p.leftShare(pool.ID, in) + refusedWeight*p.service.overloadedShare()
	distantS := p.work(pool.name, p.movable(pool.ID, distant))
	if in == nearby {
		// Neighbours get only what other areas have no room for.
		elsewhereS := min(p.leftShare(pool.ID, distant), pool.Away.LeasedShare) * distantS
		return min(max(ps.needed.SameArea, overflow-elsewhereS/p.work(pool.name, p.movable(pool.ID, nearby))), 1)
	}
	kept := poolArrivals{Kept: ps.Arrivals[pool.ID].Kept}
	keptShare := p.work(pool.name, kept.sum(ps.SpanS, report.Movable, report.Left)) / distantS
	planned := numeric.Between(ps.needed.OtherAreas, max(ps.needed.Contexts, pool.Away.GoneContexts), keptShare)
	return min(max(planned, overflow), 1)
}

// Granted takes a peer's answer to one of those.
func (p *Planner) Granted(nowS float64, from string, grant *lease.Grant) {
	if other := p.peers.named(from); other != nil {
		p.peers.Holders[p.peers.scopeOf(other)].Granted(nowS, from, grant)
	}
}

// Asked answers a peer. It reports false until the first Step: an empty grant would take away the one that the peer holds.
func (p *Planner) Asked(nowS float64, from string, ask *lease.Ask) (lease.Grant, bool) {
	ps := &p.peers
	asker := ps.named(from)
	switch {
	case asker == nil:
		return lease.Grant{SentS: ask.SentS, ForS: lease.TermS, Reason: "it does not list this site as a peer"}, true
	case ps.granter == nil:
		return lease.Grant{}, false
	}
	reason, roomShares := "", map[fleet.Pool]float64{}
	clear(asker.asked)
	if ask.Cutting {
		asker.cutsUntilS = nowS + lease.TermS
	}
	for _, demand := range ask.Demands() {
		mismatch, roomShare := p.matchDemand(demand)
		if reason = cmp.Or(mismatch, reason); roomShare > 0 {
			asker.asked[p.poolNamed(demand.Pool).ID], roomShares[demand.Pool] = demand.Load, roomShare
		}
	}
	rooms := p.guestRoom(nowS)
	grant := ps.granter.Grant(nowS, from, ask, len(ps.others), func(demand *lease.Demand) (size, room float64) {
		pool := p.poolNamed(demand.Pool)
		if pool == nil || len(pool.Instances) == 0 {
			return 0, 0
		}
		if size = pool.InstancesFor(asker.asked[pool.ID], pool.PackedS()); math.IsInf(size, 0) {
			return 0, 0
		}
		return numeric.Ratio(size, roomShares[demand.Pool]), rooms[pool.ID]
	})
	asker.lastAsk, asker.grantedS = ask.Holding(&grant), nowS
	grant.Reason, grant.Mismatch = reason, reason
	if ps.neighbourCuts(nowS) {
		grant.Reason = "another site of its area has a cut in force"
	}
	if !p.allocator.Hosts() {
		grant.Reason = "it has a cut in force or about to start, or does not hear from its machines"
	}
	return grant, true
}

func (ps *peers) noteGuests(nowS float64, charges []report.Charge) {
	for _, charge := range charges {
		if other := ps.named(charge.Lease.Site); other != nil && charge.Lease.Granted {
			other.guestS = nowS
		}
	}
}

// renewUsedLeases asks in the name of each peer whose guests still come though its asks have stopped, as when it has no controller.
func (p *Planner) renewUsedLeases(nowS float64) {
	const missedS = 4 * lease.RenewS
	for _, other := range p.peers.others {
		if other.lastAsk != nil && other.guestS > other.grantedS+missedS {
			// A new leader renews only what is held, and the last grant is held for its term.
			ask := other.lastAsk
			if p.peers.granter.Raises(nowS) || nowS > other.grantedS+lease.TermS {
				ask = ask.ByUse()
			}
			p.Asked(nowS, other.Site, ask)
		}
	}
}

func (p *Planner) guestRoom(nowS float64) []float64 {
	present, asked := make([]forecast.Load, len(p.pools)), make([]forecast.Load, len(p.pools))
	for id := range p.pools {
		present[id] = p.peers.Arrivals[id].sum(p.peers.SpanS, report.Guest, report.Neighbour)
		for _, other := range p.peers.others {
			asked[id].Add(&other.asked[id], 1)
		}
	}
	rooms := p.allocator.GuestRoom(present, asked)
	for id, pool := range p.pools {
		if rooms[id] > 0 && p.peers.neighbourCuts(nowS) {
			rooms[id] = min(rooms[id], pool.InstancesFor(p.peers.Arrivals[id].GuestsBeforeCut, pool.PackedS()))
		}
	}
	return rooms
}

// Peering is the part of Status that concerns other sites.
type Peering struct {
	// AvailableAloneKW is the firm cut on offer with no other site's help.
	AvailableAloneKW float64 `json:"available_alone_kw"`
	// AwayPerS of this site's requests go to other sites each second, and GuestsPerS come from them.
	AwayPerS   float64      `json:"away_per_s"`
	GuestsPerS float64      `json:"guests_per_s"`
	Peers      []PeerStatus `json:"peers"`
}

// PeerStatus says what one peer does for this site.
type PeerStatus struct {
	Site string `json:"site"`
	Area string `json:"area"`
	// Leased has, for each pool, the share of the work that may leave for which the peer has granted room.
	Leased map[fleet.Pool]float64 `json:"leased"`
	// Granted has, for each pool, what this site lets the peer send it.
	Granted map[fleet.Pool]GrantStatus `json:"granted"`
	// Reason says why no work could go there now, and is empty if some could.
	Reason string `json:"reason,omitempty"`
}

// peering follows renewOffer.
func (p *Planner) peering() Peering {
	ps := &p.peers
	told := Peering{AvailableAloneKW: p.offer.availableKW, Peers: []PeerStatus{}}
	if len(ps.others) == 0 {
		return told
	}
	told.AvailableAloneKW = p.offerOn(p.allocator.Alone())
	for id := range ps.Arrivals {
		told.AwayPerS += ps.Arrivals[id].sum(ps.SpanS, report.Left, report.LeftInArea).Requests
		told.GuestsPerS += ps.Arrivals[id].sum(ps.SpanS, report.Guest, report.Neighbour).Requests
	}
	// A leader with no recent memory has yet to learn how much of the site's traffic runs elsewhere.
	const learnedS = 3
	if told.AwayPerS > 0 && p.traffic.SpanS < learnedS {
		told.AvailableAloneKW = 0
	}
	for _, other := range ps.others {
		told.Peers = append(told.Peers, p.peerStatus(other))
	}
	return told
}

func (p *Planner) peerStatus(other *peer) PeerStatus {
	ps, status := &p.peers, PeerStatus{Site: other.Site, Area: other.Area, Leased: map[fleet.Pool]float64{}, Granted: p.grantedTo(other.Site)}
	for id, pool := range p.pools {
		for _, l := range ps.leases[id][ps.scopeOf(other)] {
			if l.Site != other.Site {
				continue
			}
			if share := float64(l.Share) * ps.linkedShare(l.Site, pool.FirstS); share > 0 {
				status.Leased[pool.name] = share
			}
		}
	}
	held := ps.Holders[ps.scopeOf(other)].InForce(p.latest.NowS, other.Site)
	switch {
	case len(status.Leased) > 0:
	case ps.scopeOf(other) == nearby && p.allocator.Hold.Cutting(p.order) != nil:
		status.Reason = "it is in this site's area, so work sent there would be no cut"
	case held == nil:
		status.Reason = "its leader does not answer"
	case held.Reason != "":
		status.Reason = held.Reason
	case ps.linkedShare(other.Site, loosestS) == 0 && p.latest.NowS < other.suspendedUntilS:
		status.Reason = "this site's routers reach it, but have suspended the link since packets were lost or delayed"
	case ps.linkedShare(other.Site, loosestS) == 0:
		status.Reason = "this site's routers cannot reach it"
	case len(held.Pools) == 0:
		status.Reason = "no request's key lets it run there"
	default:
		status.Reason = "it has no room, or is too far for the latency targets"
	}
	return status
}

// remember copies what a successor takes over.
func (ps *peers) remember(nowS float64) peerMemory {
	memory := ps.shifted(0)
	asks := map[string]*lease.Ask{}
	for _, other := range ps.others {
		if other.lastAsk != nil && nowS < other.guestS+lease.TermS {
			asks[other.Site], memory.Asks = other.lastAsk, asks
		}
	}
	return memory
}

// WithoutGrants is for a stand-in, which must renew no lease: a leader beyond its reach may have given that room to another.
func (m Memory) WithoutGrants() Memory {
	m.Peers.Asks = nil
	return m
}

// shifted is a copy for a clock that is byS ahead.
func (m peerMemory) shifted(byS float64) peerMemory {
	for in := range m.Holders {
		m.Holders[in] = m.Holders[in].Shifted(byS)
	}
	m.Arrivals = slices.Clone(m.Arrivals)
	return m
}

// restorePeers takes a memory from a clock that is byS behind. It keeps no lease beyond its term, which began before the memory was sent.
func (p *Planner) restorePeers(memory *Memory, byS float64) {
	const transitS = 0.25 // the most that a handover is taken to have been under way
	ps := &p.peers
	if ps.Arrivals == nil || len(memory.Peers.Arrivals) != len(p.pools) || !slices.Equal(memory.Classes.Pools(), p.classes.Pools()) {
		return
	}
	ps.peerMemory = memory.Peers.shifted(byS - transitS)
	ps.Asks = nil
	ps.dropStrayLeases()
	for _, other := range ps.others {
		other.lastAsk, other.grantedS = memory.Peers.Asks[other.Site], memory.AtS+byS-transitS
	}
}
