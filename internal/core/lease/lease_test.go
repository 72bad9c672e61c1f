package lease_test

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/lease"
)

// In these tests a load's size is its Requests. Each site could send 100, and the one granter has room for 150.
const demand, room, stepS = 100.0, 150.0, 0.05

const peers = 3

func work(_ fleet.Pool, load forecast.Load) float64  { return load.Requests }
func usable(string, fleet.Pool) float64              { return 1 }
func capacity(d *lease.Demand) (size, inAll float64) { return d.Load.Requests, room }

// site is a holder whose clock has its own start and rate.
type site struct {
	lease.Holder
	name         string
	startS, rate float64
	need         float64
	// told has what each plan has let routers send, and until when by the true time.
	told []told
}

type told struct{ size, untilS float64 }

func (s *site) clockS(trueS float64) float64 { return s.startS + s.rate*trueS }

func (s *site) ask(trueS float64) lease.Ask {
	whole := lease.Demand{Pool: fleet.Large, Load: forecast.Load{Requests: demand}, Need: s.need}
	return s.Asks(s.clockS(trueS), []string{"host"}, []lease.Demand{whole}, work, usable)[0]
}

// held is the size of its lease.
func (s *site) held(trueS float64) float64 {
	if l := s.InForce(s.clockS(trueS), "host"); l != nil && len(l.Pools) > 0 {
		return l.Pools[0].Load.Requests
	}
	return 0
}

// counted is the most that the site or any of its routers may go by, even one that has missed the later plans.
func (s *site) counted(trueS float64) float64 {
	size := s.held(trueS)
	if s.need > 0 && size > 0 {
		s.Use(s.clockS(trueS))
		s.told = append(s.told, told{size, (s.InForce(s.clockS(trueS), "host").EndsS - s.startS) / s.rate})
	}
	s.told = slices.DeleteFunc(s.told, func(t told) bool { return t.untilS < trueS })
	for _, t := range s.told {
		size = max(size, t.size)
	}
	return size
}

func (s *site) renew(trueS float64, g *lease.Granter) {
	ask := s.ask(trueS)
	grant := g.Grant(trueS, s.name, &ask, peers, capacity)
	s.Granted(s.clockS(trueS), "host", &grant)
}

func newSites() []*site {
	return []*site{{name: "a", startS: 5000, rate: 1}, {name: "b", startS: 70, rate: 0.99}, {name: "c", startS: 3, rate: 1.01}}
}

// play renews every lease on time, and returns the time at the end.
func play(sites []*site, g *lease.Granter, fromS, forS float64) float64 {
	for atS := fromS + lease.RenewS; atS <= fromS+forS; atS += lease.RenewS {
		for _, s := range sites {
			s.renew(atS, g)
			s.counted(atS)
		}
	}
	return fromS + forS
}

func TestRoomStandsBeforeACallAndThenFollowsNeed(t *testing.T) {
	sites, g := newSites(), lease.NewGranter(0)
	nowS := play(sites, g, 0, 10)
	for _, s := range sites {
		assert.InDelta(t, room/3, s.held(nowS), 1e-6)
	}
	sites[0].need = 1
	nowS = play(sites, g, nowS, 1)
	assert.GreaterOrEqual(t, sites[0].held(nowS), demand, "the others were sending nothing, so they have released theirs")
	sites[1].need = 1
	nowS = play(sites, g, nowS, 2)
	assert.Less(t, sites[1].held(nowS), room/2, "routers of the first may still go by its larger lease")
	nowS = play(sites, g, nowS, lease.TermS+1)
	assert.InDeltaSlice(t, []float64{room / 2, room / 2, 0}, []float64{sites[0].held(nowS), sites[1].held(nowS), sites[2].held(nowS)}, 1e-6)
}

func TestEachPeerKeepsItsReserveWhileOthersNeedAllTheRoom(t *testing.T) {
	sites, g := newSites(), lease.NewGranter(0)
	sites[0].need, sites[1].need = 1, 1
	nowS := play(sites, g, 0, 15)
	require.Zero(t, sites[2].held(nowS))
	for _, s := range sites {
		counted, _ := g.InForce(nowS, s.name, fleet.Large)
		assert.InDelta(t, room/peers, counted.Reserve.Requests, 1e-6, "together they are the room")
		assert.Equal(t, counted.Reserve, s.Room(s.clockS(nowS), "host", fleet.Large).Reserve)
		assert.Len(t, s.Cover(s.clockS(nowS), fleet.Large, forecast.Load{Requests: demand}, work, lease.TakeBack{}), 1, "routers are told of it")
	}
}

func TestANewLeaderRenewsLeasesAndAtFirstRaisesNone(t *testing.T) {
	sites := newSites()
	sites[0].need = 1
	nowS := play(sites, lease.NewGranter(0), 0, 10)
	before := []float64{sites[0].held(nowS), sites[1].held(nowS)}
	next := lease.NewGranter(nowS)
	nowS = play(sites[:2], next, nowS, lease.TermS)
	after := []float64{sites[0].held(nowS), sites[1].held(nowS)}
	assert.InDeltaSlice(t, before, after, 1e-6)
	nowS = play(sites[:2], next, nowS, 2)
	assert.Greater(t, sites[1].held(nowS), before[1], "the silent site's room is free again")
}

func TestALeaseEndsByItsHoldersOwnClock(t *testing.T) {
	s, g := newSites()[0], lease.NewGranter(-100)
	nowS := play([]*site{s}, g, 0, 2)
	ask := s.ask(nowS + 1)
	late := g.Grant(nowS+3, s.name, &ask, peers, capacity)
	late.ForS = 3600
	s.Granted(s.clockS(nowS+4), "host", &late)
	assert.Positive(t, s.held(nowS+0.9+lease.TermS))
	assert.Zero(t, s.held(nowS+1.1+lease.TermS), "it counts from the ask, and never for more than a term")
}

func TestFiguresThatMakeNoSenseTakeNoRoom(t *testing.T) {
	sites, g := newSites(), lease.NewGranter(-100)
	for _, bad := range []float64{math.NaN(), math.Inf(1), -1} {
		ask := lease.Ask{Pools: []lease.Demand{{Pool: fleet.Large, Load: forecast.Load{Requests: 1}, Need: bad}}}
		assert.Empty(t, g.Grant(0, "x", &ask, peers, capacity).Pools)
		sites[1].Granted(1, "host", &lease.Grant{SentS: bad, ForS: 4, Pools: []lease.Room{{Pool: fleet.Large, Load: forecast.Load{Requests: bad}}}})
		assert.Empty(t, sites[1].Cover(1, fleet.Large, forecast.Load{Requests: demand}, work, lease.TakeBack{}))
	}
	assert.GreaterOrEqual(t, sites[0].held(play(sites[:1], g, 0, 2)), demand)
}

type message struct {
	atS     float64
	deliver func(trueS float64)
}

// network loses, repeats and delays messages.
type network struct {
	random *rand.Rand
	queue  []message
}

func (n *network) send(trueS float64, deliver func(trueS float64)) {
	for range []int{0, 1, 1, 1, 1, 2}[n.random.IntN(6)] {
		n.queue = append(n.queue, message{trueS + 5*math.Pow(n.random.Float64(), 12), deliver})
	}
}

func (n *network) advance(trueS float64) {
	slices.SortStableFunc(n.queue, func(a, b message) int { return cmp.Compare(a.atS, b.atS) })
	for len(n.queue) > 0 && n.queue[0].atS <= trueS {
		next := n.queue[0]
		n.queue = n.queue[1:]
		next.deliver(trueS)
	}
}

func TestNoRoomIsCountedTwice(t *testing.T) {
	for seed := range uint64(200) {
		net, sites := &network{random: rand.New(rand.NewPCG(seed, 0))}, newSites()
		leader, electedS, fullest := lease.NewGranter(0), 0.0, 0.0
		deposed := leader
		for step := range 2400 {
			nowS := stepS * float64(step)
			if net.random.IntN(300) == 0 {
				deposed, leader, electedS = leader, lease.NewGranter(nowS), nowS
			}
			total := 0.0
			for _, s := range sites {
				if net.random.IntN(100) == 0 {
					s.need = float64(net.random.IntN(3)) / 2
				}
				if step%5 == 0 {
					ask := s.ask(nowS)
					net.send(nowS, func(atS float64) {
						g := leader
						if atS < electedS+0.9 && net.random.IntN(2) == 0 {
							g = deposed
						}
						grant := g.Grant(atS, s.name, &ask, peers, capacity)
						net.send(atS, func(backS float64) { s.Granted(s.clockS(backS), "host", &grant) })
					})
				}
				total += s.counted(nowS)
			}
			require.LessOrEqual(t, total, room+1e-6, "seed %d at %.2f s", seed, nowS)
			fullest = max(fullest, total)
			net.advance(nowS)
		}
		assert.InDelta(t, room, fullest, 1, "seed %d", seed)
	}
}

func TestALeaseThatIsRenewedByUseNeverGetsBackRoomThatAnotherHolds(t *testing.T) {
	need := func(held float64) *lease.Ask {
		return &lease.Ask{Pools: []lease.Demand{{Pool: fleet.Large, Load: forecast.Load{Requests: demand}, Need: 1, Held: held}}}
	}
	g, last := lease.NewGranter(-10), need(1)
	granted := func(atS float64, site string, ask *lease.Ask) float64 {
		return g.Grant(atS, site, ask, peers, capacity).Pools[0].Load.Requests
	}
	require.InDelta(t, demand, granted(0, "silent", last), 1e-9)
	assert.InDelta(t, demand, granted(3, "silent", last.ByUse()), 1e-9)
	assert.InDelta(t, room-demand, granted(7, "other", need(0)), 1e-9, "the renewal is counted")

	require.InDelta(t, demand, granted(9, "other", need(0.5)), 1e-9, "it has lapsed")
	assert.InDelta(t, room-demand, granted(10, "silent", last.ByUse()), 1e-9)
}
