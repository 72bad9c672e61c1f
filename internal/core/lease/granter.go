package lease

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// Capacity is a granter's account of the pool that a demand is for, in a unit of its own such as instances. size is what the
// whole of the demand's Load would take, and room what all peers' work together may. A size of 0 means that it cannot be served.
type Capacity func(*Demand) (size, room float64)

// Granter divides a site's room among its peers, for one spell of one leader.
type Granter struct {
	// raisesFromS is when every grant of an earlier leader has lapsed.
	raisesFromS float64
	// pools has each one's claims, oldest first. A leader may have hundreds, and each is asked about several times a second.
	pools  map[fleet.Pool][]*claim
	claims map[claimName]*claim
	// Nothing lapses until after keptUntilS.
	keptUntilS float64
}

type claimName struct {
	site string
	pool fleet.Pool
}

// claim is one peer's in one pool, in the Capacity's unit.
type claim struct {
	claimName
	// need and want are from its last ask, and count until lapsesS.
	need, want, lapsesS float64
	// grants have not lapsed. The last is the newest.
	grants []granted
	// largest is the size of the largest of them.
	largest float64
}

// granted is a grant. sentS is its ask's, on the peer's clock, and serves only as its name.
type granted struct {
	size, lapsesS, sentS float64
	load, reserve        forecast.Load
}

// NewGranter is for a leader that was elected by nowS.
func NewGranter(nowS float64) *Granter {
	return &Granter{raisesFromS: nowS + countedS, pools: map[fleet.Pool][]*claim{}, claims: map[claimName]*claim{}}
}

// Raises reports whether every grant of an earlier leader has lapsed.
func (g *Granter) Raises(nowS float64) bool { return nowS >= g.raisesFromS }

// Grant answers a peer. Room goes first to what peers need now, and then to what they would want, each in proportion.
// Reserves do not follow need, since a failure moves its answers before any ask could. peers counts all that the site has.
func (g *Granter) Grant(nowS float64, site string, ask *Ask, peers int, capacity Capacity) Grant {
	g.lapse(nowS)
	grant := Grant{SentS: ask.SentS, ForS: TermS}
	for _, demand := range ask.Demands() {
		size, room := capacity(demand)
		if size <= 0 {
			continue
		}
		c := g.claim(site, demand.Pool)
		c.need, c.want, c.lapsesS = size*demand.Need, size*max(demand.Want, demand.Need), nowS+countedS
		c.release(ask.ReleasesS)
		others := g.others(c)
		unclaimed := room - others.inForce
		if !g.Raises(nowS) {
			unclaimed = 0
		}
		given := min(c.fairPart(room, others), max(unclaimed, size*demand.Held))
		load, reserve := demand.Load.Times(given/size), demand.Load.Times(room/float64(peers)/size)
		c.grants = append(c.grants, granted{given, c.lapsesS, ask.SentS, load, reserve})
		c.largest, g.keptUntilS = c.inForce().size, min(g.keptUntilS, c.lapsesS)
		free := max(room-others.need, room*numeric.Ratio(c.need, c.need+others.need))
		grant.Pools = append(grant.Pools, Room{Pool: demand.Pool, Load: load, Reserve: reserve, Free: free / size, Renews: given > max(unclaimed, 0)})
	}
	return grant
}

func (g *Granter) lapse(nowS float64) {
	if nowS <= g.keptUntilS {
		return
	}
	g.keptUntilS = math.Inf(1)
	for pool, claims := range g.pools {
		g.pools[pool] = slices.DeleteFunc(claims, func(c *claim) bool {
			if c.lapsesS < nowS {
				delete(g.claims, c.claimName)
				return true
			}
			c.lapse(nowS)
			g.keptUntilS = min(g.keptUntilS, c.grants[0].lapsesS)
			return false
		})
	}
}

// lapse is for a claim whose newest grant stands.
func (c *claim) lapse(nowS float64) {
	if c.grants[0].lapsesS < nowS {
		c.grants = slices.DeleteFunc(c.grants, func(old granted) bool { return old.lapsesS < nowS })
		c.largest = c.inForce().size
	}
}

func (g *Granter) claim(site string, pool fleet.Pool) *claim {
	name := claimName{site, pool}
	if g.claims[name] == nil {
		g.claims[name] = &claim{claimName: name}
		g.pools[pool] = append(g.pools[pool], g.claims[name])
	}
	return g.claims[name]
}

// release drops the grants that were both asked for and made before the one that the peer holds. Asks may have passed each other.
func (c *claim) release(heldSentS float64) {
	if held := slices.IndexFunc(c.grants, func(old granted) bool { return old.sentS == heldSentS }); held > 0 && heldSentS != 0 {
		earlier := slices.DeleteFunc(c.grants[:held], func(old granted) bool { return old.sentS < heldSentS })
		c.grants = append(earlier, c.grants[held:]...)
	}
}

// inForce is the most that the peer may be going by: it may not have heard of the later grants.
func (c *claim) inForce() *granted {
	largest := &noGrant
	for at := range c.grants {
		if c.grants[at].size > largest.size {
			largest = &c.grants[at]
		}
	}
	return largest
}

var noGrant granted

type totals struct{ need, want, inForce float64 }

// others sums the claims of the other peers on the same pool.
func (g *Granter) others(own *claim) (sum totals) {
	for _, c := range g.pools[own.pool] {
		if c != own {
			sum = totals{sum.need + c.need, sum.want + c.want, sum.inForce + c.largest}
		}
	}
	return sum
}

func (c *claim) fairPart(room float64, others totals) float64 {
	need, want := c.need+others.need, c.want+others.want
	if need > room {
		return room * c.need / need
	}
	return numeric.Between(c.need, c.want, min(numeric.Ratio(room-need, want-need), 1))
}

// InForce has the largest Load and Reserve that a peer may be using in a pool.
// They are not known while a grant of an earlier leader may be in force, and the peer has yet to ask.
func (g *Granter) InForce(nowS float64, site string, pool fleet.Pool) (room Room, known bool) {
	g.lapse(nowS)
	c := g.claims[claimName{site, pool}]
	if c == nil {
		return room, g.Raises(nowS)
	}
	room.Load = c.inForce().load
	for at := range c.grants {
		if reserve := &c.grants[at].reserve; reserve.Requests > room.Reserve.Requests {
			room.Reserve = *reserve
		}
	}
	return room, true
}
