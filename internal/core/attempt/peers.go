package attempt

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// shunS is how long a router passes over a peer that has given no verdict, or has declined for a reason that holds for other requests too.
const shunS = 1.0

// leastMovedWeight lets moved answers reach a peer whose lease has a reserve, but little or no share of new requests.
const leastMovedWeight = 0.1

// peer is a router's view of another site.
type peer struct {
	fleet.Location
	hash uint64
	// link has the verdicts since the last report. It is of use only while the link is sound.
	link          report.Link
	shunnedUntilS float64
	uses          []*leaseUse
	// soundAtS is when a report last had the link, on the awake clock.
	soundAtS float64
	pings
	censuses
}

// SetPeers gives the router's own site, and the others that it trusts. A link is down until LinkUp is called for it.
func (rt *Router) SetPeers(here fleet.Location, others []fleet.Location) {
	peers := make([]*peer, len(others))
	for at, other := range others {
		if peers[at] = rt.peer(other.Site); peers[at] == nil {
			peers[at] = &peer{hash: wire.Hash([]byte(other.Site)), link: report.Link{Site: other.Site}}
			peers[at].believed = map[string]int{}
		}
		peers[at].Location = other
	}
	rt.here, rt.peers = here, peers
}

// peer returns nil for a site that is not trusted.
func (rt *Router) peer(site string) *peer {
	for _, p := range rt.peers {
		if p.Site == site {
			return p
		}
	}
	return nil
}

// choosePeer returns the peer for a request with some draw, and the share of requests that the usable leases have room for.
// It is weighted rendezvous hashing, so a lease that changes or ends moves only its own part of the conversations.
// It returns no peer if the router has used its allowance under each of them.
func (r *Request) choosePeer(away *plan.Away) (chosen *peer, leasedShare float64) {
	if r.draw == 0 && r.Conversation != 0 {
		r.draw = wire.Scramble(r.Conversation)
	} else if r.draw == 0 {
		r.draw = r.router.random.Uint64()
	}
	rt, best := r.router, math.Inf(1)
	for _, lease := range away.Leases {
		p := rt.peer(lease.Site)
		if p == nil || r.nowS > rt.held.MadeAtS+float64(lease.ForS) || !r.mayUse(p) {
			continue
		}
		leasedShare += float64(lease.Share)
		moved, weight := r.standing >= committed, lease.Share
		if !r.fitsLease(p, lease.Allowance, moved) {
			continue
		}
		if moved {
			weight = max(weight, leastMovedWeight)
		}
		if cost := -math.Log(1-unit(wire.Scramble(r.draw^p.hash))) / float64(weight); cost < best {
			chosen, best = p, cost
		}
	}
	return chosen, leasedShare
}

func (r *Request) mayUse(p *peer) bool {
	return r.mayRunAt(p) && r.router.sound(p, r.Accepted()) && !r.router.missesPings(p) && r.nowS >= p.shunnedUntilS &&
		r.isNear(p) && !slices.Contains(r.failedPeers, p)
}

// isNear allows for a large body, but for an accepted request, which is better late than never.
func (r *Request) isNear(p *peer) bool {
	tripS := float64(p.link.RoundTripS)
	return plan.Near(tripS, r.Class.FirstS) && (r.Accepted() || plan.Near(tripS+r.sendingS(p), r.Class.FirstTokenS(r.PromptTokens)))
}

// unit turns a hash into a number from 0 to under 1.
func unit(hash uint64) float64 { return float64(hash>>11) / (1 << 53) }

// countArrival adds a new request to the router's report, once it is known where it runs.
func (r *Request) countArrival(where report.Whereabouts) {
	if len(r.router.peers) > 0 && r.progress.Model == nil {
		r.addTo(&r.router.arrivals, where)
	}
}

// countUnserved reports a request that may leave and has found no room here. Otherwise only work that has started would earn a lease.
func (r *Request) countUnserved() {
	if len(r.router.peers) > 0 && r.MayRunIn.Leaves() && !r.countedUnserved {
		r.countedUnserved = true
		r.addTo(&r.router.unserved, r.whereabouts())
	}
}

// countExpiring does that for the requests of a line, from one place in its heap down, whose wait runs out by some time.
func (l *line) countExpiring(place int, byS float64) {
	if place < len(l.requests) && l.requests[place].expiresS <= byS {
		l.requests[place].countUnserved()
		l.countExpiring(2*place+1, byS)
		l.countExpiring(2*place+2, byS)
	}
}

func (r *Request) addTo(sums *[]report.Arrivals, where report.Whereabouts) {
	sight := r.foresee()
	key := report.Arrivals{Class: r.Class.Name, Tier: sight.Profile.Tier, Where: where, Kept: sight.Kept, Waits: r.Traits.Waits}
	key.Adapter, key.MostTokens = r.Adapter, uint32(r.mostTokens())
	key.TooLong = !sight.Kept && !r.couldComeBack()
	at := slices.IndexFunc(*sums, func(a report.Arrivals) bool {
		return a.Tier == key.Tier && a.Where == key.Where && a.Kept == key.Kept && a.TooLong == key.TooLong && a.Waits == key.Waits &&
			a.Class == key.Class && a.Adapter == key.Adapter
	})
	if at < 0 {
		at, *sums = len(*sums), append(*sums, key)
	}
	if most := &(*sums)[at].MostTokens; *most != 0 && (key.MostTokens == 0 || key.MostTokens > *most) {
		*most = key.MostTokens
	}
	size := r.sizeBy(&sight.Profile)
	(*sums)[at].Add(&size, 1)
}

func (r *Request) foresee() place.Foresight {
	return r.router.Placer.Foresee(place.Request{Class: r.Class, PromptTokens: r.PromptTokens, Traits: r.Traits, Returning: r.Returning, Found: r.lastSent})
}

// reportFleet returns nil at a site with no peers.
func (rt *Router) reportFleet() *report.Fleet {
	if len(rt.peers) == 0 {
		return nil
	}
	const leasingS = 3.0 // is enough to get a lease
	for _, q := range rt.queues {
		for _, l := range q.lines {
			l.countExpiring(0, rt.tickedS+leasingS)
		}
	}
	told := &report.Fleet{Arrivals: rt.arrivals, Unserved: rt.unserved}
	rt.arrivals, rt.unserved = nil, nil
	for _, p := range rt.peers {
		if rt.sound(p, false) {
			told.Links, p.soundAtS = append(told.Links, p.link), rt.Senses.AwakeS()
		} else if p.up {
			told.Suspended = append(told.Suspended, p.Site)
		}
		if rt.justLost(p) && p.soundAtS >= p.heardS-LeastPeerSilenceS { // a suspended link loses packets, so its silence means little
			told.JustLost = append(told.JustLost, p.Site)
		}
		p.link.Taken, p.link.Declined = 0, 0
		told.Charges = append(told.Charges, p.takeCharges()...)
	}
	return told
}
