package planner

import (
	"maps"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/allocate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// verdictsS is how long peers' verdicts are remembered. Each peer is taken to have had trustedVerdicts more that were good.
const verdictsS, trustedVerdicts = 3.0, 10

// peers is a planner's dealings with other sites. At a site alone it is empty, and changes nothing.
type peers struct {
	here   fleet.Location
	others []*peer
	peerMemory
	granter *lease.Granter
	budgets budgets
	// forecastShare is the peerRoomShare that the last whole forecast went by.
	forecastShare float64
	classWork     classWork
	// links has each router's last word on its own.
	links map[string][]report.Link
	// leases has one entry a pool, for the plan that is being made. needed is the routing to ask room for.
	leases [][scopeCount][]plan.Lease
	needed allocate.Routing
	// surgesUntilS is when the answers that a lost peer had will have been read again here.
	surgesUntilS float64
	// clientsDueS is when its clients will have come, if it has lost power.
	clientsDueS float64
}

// peerMemory is the part that a successor takes over, so that a change of leader brings no work home.
type peerMemory struct {
	Holders [scopeCount]lease.Holder
	// Arrivals has one entry a pool, with sums over SpanS.
	Arrivals []poolArrivals
	SpanS    float64
	// Routers is how many there were at poolArrivals.AllHeard.
	Routers int `cbor:",omitempty"`
	// NeighboursKW is forecast.Site's.
	NeighboursKW float64
	// GuestsKW is the most that guests from other areas have lately added to the baseline.
	GuestsKW float64 `cbor:",omitempty"`
	// Asks has the last ask of each peer that is sending guests, in case it has no controller to ask again. Only a handover fills it.
	Asks map[string]*lease.Ask `cbor:",omitempty"`
}

type peer struct {
	fleet.Location
	// taken and declined are fading sums of its verdicts.
	taken, declined float64
	// linked is set while most routers can use it.
	linked bool
	// suspendedUntilS is when a router's last word that it has suspended its link lapses.
	suspendedUntilS float64
	// asked has one entry a pool, from its last ask.
	asked []forecast.Load
	// lastAsk was answered or renewed at grantedS, and holds what was granted.
	// Routers last told of a guest of its at guestS.
	lastAsk          *lease.Ask
	grantedS, guestS float64
	// cutsUntilS is when its last word that it has a cut lapses.
	cutsUntilS float64
}

// scope divides peers into those of other areas and those of the site's own. Each is asked for room for different work.
type scope int

const (
	distant scope = iota
	nearby
	scopeCount
)

// SetPeers gives the site's own name and area, and the sites that it trusts.
func (p *Planner) SetPeers(here fleet.Location, others []fleet.Location) {
	all := make([]*peer, len(others))
	for at, other := range others {
		if all[at] = p.peers.named(other.Site); all[at] == nil {
			all[at] = &peer{asked: make([]forecast.Load, len(p.pools))}
		}
		all[at].Location = other
	}
	p.peers.here, p.peers.others = here, all
	p.peers.dropStrayLeases()
	if len(all) > 0 && p.peers.Arrivals == nil {
		p.peers.Arrivals, p.peers.budgets = make([]poolArrivals, len(p.pools)), newBudgets()
	}
}

// named returns nil for a site that is no peer.
func (ps *peers) named(site string) *peer {
	if at := slices.IndexFunc(ps.others, func(other *peer) bool { return other.Site == site }); at >= 0 {
		return ps.others[at]
	}
	return nil
}

func (ps *peers) scopeOf(other *peer) scope {
	if fleet.InArea.Permits(ps.here, other.Location) {
		return nearby
	}
	return distant
}

// dropStrayLeases forgets those of sites that are no longer peers, or have changed their scope.
func (ps *peers) dropStrayLeases() {
	for in := range scopeCount {
		ps.Holders[in].Leases = slices.DeleteFunc(ps.Holders[in].Leases, func(l lease.Lease) bool {
			other := ps.named(l.Site)
			return other == nil || ps.scopeOf(other) != in
		})
	}
}

// Router takes a router's report.
func (p *Planner) Router(nowS float64, router report.Router) {
	p.estimator.Router(nowS, router)
	ps := &p.peers
	if router.Fleet == nil || len(ps.others) == 0 {
		delete(ps.links, router.Name)
		return
	}
	for at := range router.Fleet.Arrivals {
		p.learnArrivals(&router.Fleet.Arrivals[at])
	}
	for at := range router.Fleet.Unserved {
		p.learnUnserved(&router.Fleet.Unserved[at])
	}
	ps.budgets.hear(nowS, router.Name, router.Fleet)
	ps.noteGuests(nowS, router.Fleet.Charges)
	if ps.links == nil {
		ps.links = map[string][]report.Link{}
	}
	ps.links[router.Name] = router.Fleet.Links
	for _, site := range router.Fleet.Suspended {
		if other := ps.named(site); other != nil {
			other.suspendedUntilS = nowS + 1
		}
	}
	for _, link := range router.Fleet.Links {
		if other := ps.named(link.Site); other != nil {
			other.taken, other.declined = other.taken+float64(link.Taken), other.declined+float64(link.Declined)
		}
	}
}

// linkedShare is the share of the routers that could send a peer requests with some target for their first token.
// A new leader takes them all to, until one has reported.
func (ps *peers) linkedShare(site string, firstS float64) float64 {
	if len(ps.links) == 0 {
		return 1
	}
	linked := 0.0
	for _, links := range ps.links {
		if slices.ContainsFunc(links, func(l report.Link) bool { return l.Site == site && plan.Near(float64(l.RoundTripS), firstS) }) {
			linked++
		}
	}
	return linked / float64(len(ps.links))
}

func (other *peer) takenShare() float64 {
	return 1 - other.declined/(other.taken+other.declined+trustedVerdicts)
}

// describePeers adds to the latest estimate what could leave the site, and what has.
func (p *Planner) describePeers(nowS float64) {
	ps, elapsedS := &p.peers, p.latest.ElapsedS
	if ps.Arrivals == nil {
		return
	}
	maps.DeleteFunc(ps.links, func(router string, _ []report.Link) bool {
		return p.routers[router] == nil || nowS-p.routers[router].heardAtS > silentS
	})
	for _, other := range ps.others {
		keep := numeric.Fade(elapsedS, verdictsS)
		other.taken, other.declined = keep*other.taken, keep*other.declined
	}
	for _, f := range p.traffic.Flows {
		// A site with peers keeps room for bursts of contexts, since it would otherwise grant that power to guests.
		// That costs a small site a few instances of its deepest cut. See journal/contexts-beside-lanes.md.
		f.described.ContextsVariance = 0
		if pool := p.pools[f.described.FirstPool]; len(pool.all) > 0 {
			f.describeDepartures(&pool.Profile, p.traffic.SpanS, elapsedS)
		}
	}
	ps.noteLostPeers(nowS)
	// A new leader finds a site idle after a loss of power, and all its clients are about to come back at once.
	if nowS-p.contact.beganS < forecast.DeadlineS && p.latest.Learned && p.idle() {
		ps.surgesUntilS = nowS + forecast.DeadlineS
	}
	ps.classWork.fade(numeric.Fade(elapsedS, rareS))
	keep := numeric.Fade(elapsedS, arrivalsS)
	ps.SpanS, ps.leases = (ps.SpanS+elapsedS)*keep, ps.leases[:0]
	for id, pool := range p.pools {
		ps.Arrivals[id].fade(elapsedS)
		var leases [scopeCount][]plan.Lease
		for in := range scopeCount {
			leases[in] = ps.Holders[in].Cover(nowS, pool.name, p.movable(id, in), p.work, p.takeBack(pool))
		}
		ps.leases = append(ps.leases, leases)
		p.describeAway(pool)
	}
	p.followNeighbours(nowS)
	p.noteAllHeard()
}

// roomIn sums a pool's leases in one scope.
func (ps *peers) roomIn(pool *pool, in scope) forecast.Away {
	var leased, taken float64
	for _, l := range ps.leases[pool.ID][in] {
		share := float64(l.Share) * ps.linkedShare(l.Site, pool.FirstS)
		leased, taken = leased+share, taken+share*ps.named(l.Site).takenShare()
	}
	return forecast.Away{LeasedShare: min(leased, 1), TakenShare: numeric.Ratio(taken, leased)}
}

func (p *Planner) describeAway(pool *pool) {
	ps := &p.peers
	const lostShare = 0.2 // of the work that may leave
	used := min(pool.Away.LeasedShare+pool.Nearby.LeasedShare, p.leftShare(pool.ID, distant))
	pool.Away, pool.Nearby = ps.roomIn(pool, distant), ps.roomIn(pool, nearby)
	if pool.Away.LeasedShare+pool.Nearby.LeasedShare < used-lostShare {
		ps.surgesUntilS = p.latest.NowS + forecast.DeadlineS
	}
	if p.latest.NowS < ps.surgesUntilS || pool.welcomes() {
		p.forecaster.Errors.DropPending()
	}
	if len(pool.all) > 0 {
		kept := ps.Arrivals[pool.ID].Kept.shares(&pool.Profile)
		pool.Away.MovableContexts, pool.Away.GoneContexts = kept[report.Movable]+kept[report.Left], kept[report.Left]
	}
}

// movable is the load that may leave a pool for the peers in a scope.
// Work that finds no room here also counts as an arrival once it has left, so the greater of the two is taken, and not their sum.
func (p *Planner) movable(id int, in scope) forecast.Load {
	wheres := []report.Whereabouts{report.Movable, report.Left, report.InArea, report.LeftInArea}
	if in == distant {
		wheres = wheres[:2]
	} else if p.allocator.Hold.Cutting(p.order) != nil {
		return forecast.Load{}
	}
	arrivals, name := &p.peers.Arrivals[id], p.pools[id].name
	started, unserved := arrivals.sum(p.peers.SpanS, wheres...), (&poolArrivals{Plain: arrivals.Unserved}).sum(p.peers.SpanS, wheres...)
	if p.work(name, unserved) > p.work(name, started) {
		return unserved
	}
	return started
}

// leftShare is the part of that load which has lately run elsewhere.
func (p *Planner) leftShare(id int, in scope) float64 {
	wheres := []report.Whereabouts{report.Left}
	if in == nearby {
		wheres = append(wheres, report.LeftInArea)
	}
	name := p.pools[id].name
	return numeric.Ratio(p.work(name, p.peers.Arrivals[id].sum(p.peers.SpanS, wheres...)), p.work(name, p.movable(id, in)))
}

// poolNamed returns nil unless the site has instances of that pool.
func (p *Planner) poolNamed(name fleet.Pool) *pool {
	if at := slices.IndexFunc(p.pools, func(known *pool) bool { return known.name == name && len(known.all) > 0 }); at >= 0 && name != unlisted {
		return p.pools[at]
	}
	return nil
}

// work is a lease.Work.
func (p *Planner) work(name fleet.Pool, load forecast.Load) float64 {
	if pool := p.poolNamed(name); pool != nil {
		return load.WorkS(&pool.commonest.Profile) // as routers weigh it. Typical leaves out the prompts that overlap, or that workers read
	}
	return 0
}

// overflows reports whether routers are using a scope's leases, as they may for requests that find no room here.
func (p *Planner) overflows(in scope) bool {
	const leastShare = 0.02
	return slices.ContainsFunc(p.pools, func(pool *pool) bool { return p.leftShare(pool.ID, in) > leastShare })
}

// planPeers tells routers what to send away, and whose requests to take.
func (p *Planner) planPeers(nowS float64, routing *allocate.Routing, next *plan.Plan) {
	ps := &p.peers
	if len(ps.others) == 0 {
		return
	}
	for in, use := range [scopeCount]float64{distant: routing.OtherAreas + routing.Contexts, nearby: routing.SameArea} {
		if use > 0 || ps.granter == nil || p.overflows(scope(in)) { // the last leader's plans may have sent work away
			ps.Holders[in].Use(nowS)
		}
	}
	if ps.granter == nil {
		ps.granter = lease.NewGranter(nowS)
	}
	p.renewUsedLeases(nowS)
	ps.needed = p.allocator.ToLease()
	p.traffic.learner.Absent = routing.OtherAreas+routing.Contexts+routing.SameArea > 0
	next.Away, next.Hosted = map[fleet.Pool]*plan.Away{}, plan.Hosted{}
	for id, pool := range p.pools {
		away := &plan.Away{Share: float32(routing.OtherAreas), ContextShare: float32(routing.Contexts), Leases: ps.leases[id][distant]}
		away.TooLongShare, away.Trim, away.Overdrawn = ps.Arrivals[id].tooLongShare(), routing.Trim, p.overdrawn(pool)
		if leases := ps.leases[id][nearby]; len(leases) > 0 && p.allocator.Hold.Cutting(p.order) == nil {
			away.Nearby = &plan.Away{Share: float32(routing.SameArea), TooLongShare: away.TooLongShare, Leases: leases}
		}
		if len(away.Leases) > 0 || away.Nearby != nil {
			next.Away[pool.name] = away
		}
		p.planAllowances(nowS, pool, next.Hosted)
	}
}
