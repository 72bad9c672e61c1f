package lease

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// A holder asks for headroom times its demand, so that its leases still cover that as it wanders.
	headroom = 1.3
	// Each change in a peer's part moves conversations away from their caches. So a part is left as it is while it is
	// within steadyShare under what it could be.
	steadyShare = 0.2
)

// Holder keeps the leases that one site has from its peers. The zero value has none.
type Holder struct {
	// Leases has an entry for each peer that has answered. It is exported only to be handed to a successor.
	Leases []Lease
	// usedUntilS is when no router can be going by a plan that sends work away.
	usedUntilS float64
}

// Use says that routers are being given a plan that sends work away.
func (h *Holder) Use(nowS float64) { h.usedUntilS = nowS + TermS }

// Lease is a peer's newest grant, with its times on the holder's clock.
type Lease struct {
	Site         string
	SentS, EndsS float64
	Pools        []Part
	Reason       string
}

// Part is a lease's room in one pool.
type Part struct {
	Room
	// Weight follows Free, and divides the next asks. Share follows Load, and is what routers are told.
	Weight, Share float64
}

// Work measures a pool's load by the holder's own engines. It is linear.
type Work func(fleet.Pool, forecast.Load) float64

// Usable is the share of the work meant for a peer that would get there, as far as the site's routers can tell.
type Usable func(site string, pool fleet.Pool) float64

// Granted takes a peer's answer. One that is older than the last, or to an ask from the future, changes nothing.
func (h *Holder) Granted(nowS float64, site string, grant *Grant) {
	was := h.lease(site)
	if was == nil {
		h.Leases = append(h.Leases, Lease{Site: site, SentS: math.Inf(-1), EndsS: math.Inf(-1)})
		was = &h.Leases[len(h.Leases)-1]
	}
	if !(was.SentS < grant.SentS && grant.SentS <= nowS && grant.ForS >= 0) {
		return
	}
	next := Lease{Site: site, SentS: grant.SentS, EndsS: grant.SentS + min(grant.ForS, TermS), Reason: grant.Reason}
	for _, room := range grant.Pools[:min(len(grant.Pools), fleet.MaxPools)] {
		if !sane(&room.Load, room.Free) || !sane(&room.Reserve) {
			continue
		}
		part := *was.part(nowS, room.Pool)
		if room.Renews && room.Load.Requests > part.Load.Requests {
			room.Load = part.Load
		}
		part.Room, part.Weight = room, steady(part.Weight, room.Free)
		next.Pools = append(next.Pools, part)
	}
	*was = next
}

// steady follows a figure from below, in steps.
func steady(was, most float64) float64 {
	if (1-steadyShare)*most <= was && was <= most {
		return was
	}
	return (1 - steadyShare/2) * most
}

func (h *Holder) lease(site string) *Lease {
	if at := slices.IndexFunc(h.Leases, func(l Lease) bool { return l.Site == site }); at >= 0 {
		return &h.Leases[at]
	}
	return nil
}

// renewed reports whether the lease rests on an earlier one, which its granter must then go on counting.
func (l *Lease) renewed() bool {
	return slices.ContainsFunc(l.Pools, func(p Part) bool { return p.Renews })
}

// InForce returns a peer's lease, or nil if it has none that is.
func (h *Holder) InForce(nowS float64, site string) *Lease {
	if l := h.lease(site); l != nil && nowS < l.EndsS {
		return l
	}
	return nil
}

// part returns an empty one if there is no lease, or it has ended or has nothing in the pool.
func (l *Lease) part(nowS float64, pool fleet.Pool) *Part {
	if l != nil && nowS < l.EndsS {
		if at := slices.IndexFunc(l.Pools, func(p Part) bool { return p.Pool == pool }); at >= 0 {
			return &l.Pools[at]
		}
	}
	return &Part{}
}

// Asks divides the site's demands among its peers, in proportion to the room that each last had free.
// In each demand, Need is the share that the site needs to send to all of them together.
func (h *Holder) Asks(nowS float64, peers []string, demands []Demand, work Work, usable Usable) []Ask {
	asks := make([]Ask, len(peers))
	for at, site := range peers {
		asks[at] = Ask{To: site, SentS: nowS}
		if held := h.InForce(nowS, site); held != nil && !held.renewed() && nowS > h.usedUntilS {
			asks[at].ReleasesS = held.SentS
		}
	}
	for _, whole := range demands {
		weights, sum := make([]float64, len(peers)), 0.0
		for at, site := range peers {
			weights[at] = h.lease(site).part(nowS, whole.Pool).Weight * usable(site, whole.Pool)
			sum += weights[at]
		}
		for at, site := range peers {
			demand := whole
			demand.Want = headroom * numeric.Ratio(weights[at], sum)
			demand.Need = whole.Need * demand.Want
			demand.Held = numeric.Ratio(work(whole.Pool, h.lease(site).part(nowS, whole.Pool).Load), work(whole.Pool, whole.Load))
			asks[at].Pools = append(asks[at].Pools, demand)
		}
	}
	return asks
}

// Cover gives the leases in force in a pool, as shares of the load that may leave it now. One with no share has only its reserve.
func (h *Holder) Cover(nowS float64, pool fleet.Pool, load forecast.Load, work Work, back TakeBack) (leases []plan.Lease) {
	for at := range h.Leases {
		l := &h.Leases[at]
		part := l.part(nowS, pool)
		part.Share = steady(part.Share, min(numeric.Ratio(work(pool, part.Load), work(pool, load)), h.mostShare(nowS, l, pool, work, back)))
		if part.Share > 0 || part.Reserve.Requests > 0 {
			leases = append(leases, plan.Lease{Site: l.Site, Share: float32(part.Share), ForS: float32(l.EndsS - nowS)})
		}
	}
	return leases
}

// Shifted is a copy for a clock that is byS ahead.
func (h *Holder) Shifted(byS float64) Holder {
	shifted := Holder{Leases: slices.Clone(h.Leases)}
	for at := range shifted.Leases {
		l := &shifted.Leases[at]
		l.SentS, l.EndsS, l.Pools = l.SentS+byS, l.EndsS+byS, slices.Clone(l.Pools)
	}
	return shifted
}
