package attempt_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/local"
	"github.com/ebbgate/ebbgate/internal/core/campus"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// In chaos, one router's requests of every kind get any reply that the protocol allows, however unlikely, while plans, links and
// peers change under them. The seed also draws how likely each kind of trouble is, so that some worlds have long runs of one kind.
// Placement and the key table are random too, so the traces depend on little but this package.
type chaos struct {
	tracer
	t      *testing.T
	random *rand.Rand
	router *attempt.Router
	nowS   float64
	odds   map[string]float64
	// paceS is the longest time between two events.
	paceS   float64
	classes fleet.Classes
	roster  plan.Roster
	plans   uint64
	runs    wire.RunID
	open    []*chaosCall
}

// chance draws whether a kind of thing happens. In one world it is rare, and in another it is the rule.
func (c *chaos) chance(kind string) bool {
	odds, drawn := c.odds[kind]
	if !drawn {
		odds = oneOf(c, 0, 0, 0.03, 0.15, 0.5, 0.9, 1)
		c.odds[kind] = odds
	}
	return c.random.Float64() < odds
}

// seldom is chance for trouble that leaves a world little else to do.
func (c *chaos) seldom(kind string) bool { return c.chance(kind) && c.chance(kind+" too") }

func oneOf[T any](c *chaos, choices ...T) T { return choices[c.random.IntN(len(choices))] }

// usual mostly gives the same choice throughout a world.
func usual[T any](c *chaos, kind string, choices ...T) T {
	if c.odds[kind] == 0 {
		c.odds[kind] = float64(1 + c.random.IntN(len(choices)))
	}
	if c.chance(kind + " varies") {
		return oneOf(c, choices...)
	}
	return choices[int(c.odds[kind])-1]
}

var (
	southToo   = fleet.Location{Site: "south-2", Area: south.Area}
	chaosPeers = []fleet.Location{east, west, southToo}
)

func newChaos(t *testing.T, seed uint64) *chaos {
	c := &chaos{t: t, random: rand.New(rand.NewPCG(seed, 3)), nowS: 100, odds: map[string]float64{}, classes: fleet.DefaultClasses()}
	c.paceS = oneOf(c, 0.004, 0.02, 0.02, 0.1, 0.1, 0.5, 4)
	c.router = attempt.NewRouter(local.Settings{Placer: chaosPlacer{c}, Senses: c, Seed: seed, ClockScale: oneOf(c, 1.0, 1, 1, 4)})
	c.watch(c.router)
	if seed%3 > 0 {
		c.router.Peers.Trust(south, chaosPeers)
	}
	if seed%16 > 0 {
		c.setRoster()
		c.setPlan()
	}
	return c
}

func (c *chaos) play(turns int) {
	width := oneOf(c, 1, 1, 2, 4, 12)
	for turn := range turns {
		c.nowS += c.paceS * c.random.Float64()
		if c.random.IntN(100) == 0 && c.chance("stall") {
			c.nowS += oneOf(c, 2.0, 12, 35, 130, 700)
		}
		if turn%2 == 0 {
			c.stir()
		}
		if len(c.open) < width {
			c.arrive()
		} else {
			oneOf(c, c.open...).answer()
		}
		c.open = slices.DeleteFunc(c.open, func(call *chaosCall) bool { return call.State == ended })
	}
	for _, call := range c.open {
		call.do(call.Cancel)
	}
	c.report()
	require.Zero(c.t, c.router.Queues.Backlog(), "every request has left its queue")
	require.Empty(c.t, c.router.Peers.Census(east.Site), "every request has left the census")
	c.router.Stopping = true
	c.arrive() // its refusal shows the router's next random number
}

// stir changes what the router knows.
func (c *chaos) stir() {
	rt := c.router
	rt.Queues.Tick(c.nowS)
	for _, gate := range rt.Reach.Tick() {
		if c.chance("pings fail") {
			rt.Avoid(c.nowS, gate, usual(c, "ping's symptom", reach.NoReply, reach.DialRefused))
		} else {
			rt.Ponged(c.nowS, gate, usual(c, "ping", 0.001, 0.001, 0.001, 0.3))
		}
	}
	for _, peer := range chaosPeers {
		if c.seldom(peer.Site + " is down") {
			rt.Peers.LinkDown(peer.Site)
		} else {
			rt.Peers.LinkUp(peer.Site, usual(c, "peer's ping", peerTripS, peerTripS, peerTripS, 0.01, 0.2))
		}
	}
	if !c.seldom("plans stop") {
		c.setPlan()
	}
	switch c.random.IntN(40) {
	case 0:
		c.setRoster()
	case 1, 2, 3, 4:
		c.report()
	case 5, 6:
		rt.Peers.HeardCensus(oneOf(c, chaosPeers...).Site, wire.Census{"a": 1, "b": 3})
	case 7:
		rt.LinkClosed(c.nowS)
	case 8:
		rt.Leaving = c.seldom("leaving")
		rt.Stopping = rt.Leaving && c.chance("stopping")
	case 9, 10:
		if c.chance("gates fail together") {
			for at := range c.roster.Members[c.random.IntN(2)*len(c.roster.Members)/4:] {
				rt.Avoid(c.nowS, wire.GateOf(&c.roster.Members[at]), reach.NoReply)
			}
		}
	}
}

func (c *chaos) report() {
	c.line("report", c.router.Report(), c.router.Peers.Census(east.Site), c.router.Peers.Census(southToo.Site), c.router.Keys.Trouble(c.nowS))
}

func (c *chaos) setRoster() {
	c.roster = plan.Roster{Numbering: 1}
	for at := range usual(c, "gates", 1, 3, 6, 6, 20) {
		in := bigInstance
		in.Profile.PrefillTokensPerStep, in.Profile.PerPromptTokenMs, in.Profile.KVTokens = 2048, usual(c, "reading", 0.01, 0.1, 0.5), 20_000
		switch {
		case at%6 == 1:
			in.Profile.ContextTokens = 32768
		case at%6 == 4 && c.chance("small pool"):
			in.Pool = fleet.Small
		case at%6 == 5 && c.chance("workers"):
			in.Pool = in.Pool.Workers()
		}
		if c.seldom("rollout") {
			in.Revision = "v2"
		}
		c.roster = c.roster.Join(plan.Gate{Name: fmt.Sprint("gate-", at), Instances: []plan.Instance{in}})
	}
	c.router.SetRoster(c.roster)
}

func (c *chaos) setPlan() {
	c.plans++
	p := &plan.Plan{Version: plan.Version{Seq: c.plans}, Numbering: 1}
	if c.seldom("no leader") {
		p.Version.Interim = 1
	}
	for range c.roster.SlotCount {
		p.Roles = append(p.Roles, usual(c, "role", plan.Open, plan.Open, plan.Closed, plan.Out))
	}
	if c.chance("paced") {
		waiting := &plan.Waiting{Paced: true, Share: usual[float32](c, "pace", 0, 0.5, 2), Cut: c.chance("cut"), CatchUpPerS: 50}
		p.Pools = map[fleet.Pool]plan.PoolPlan{fleet.Large: {Waiting: waiting}}
	}
	allowance := usual(c, "allowance", ample, ample, plan.Allowance{NewS: 1e-3, MovedS: 1e-3, LongTurns: true})
	if !c.seldom("no leases") {
		lease := func(to fleet.Location) plan.Lease {
			return plan.Lease{Site: to.Site, Share: 0.6, ForS: 4, Allowance: allowance}
		}
		away := &plan.Away{Share: usual[float32](c, "share", 0, 0.4, 1, 1), ContextShare: 0.5, Leases: []plan.Lease{lease(east), lease(west)}}
		away.Trim = usual(c, "trim", plan.Trim{}, plan.Trim{Share: -0.3}, plan.Trim{Over: true})
		if c.chance("nearby") {
			away.Nearby = &plan.Away{Share: 0.5, Leases: []plan.Lease{lease(southToo)}}
		}
		p.Away = map[fleet.Pool]*plan.Away{fleet.Large: away}
		p.Hosted = plan.Hosted{fleet.Large: {east.Site: allowance, southToo.Site: allowance}}
	}
	c.router.SetPlan(plan.Held{Plan: p, MadeAtS: c.nowS})
}

// These are the router's senses. Only Refuses may draw, since how often the others are read is no part of the behaviour.

func (c *chaos) Strained() bool             { return c.odds["refuses"] > 0.5 }
func (*chaos) GateStrained(reach.Gate) bool { return false }
func (*chaos) OwnLagS() float64             { return 0 }
func (*chaos) Lost(reach.Gate) bool         { return false }
func (c *chaos) Linked(reach.Gate) bool     { return !c.seldom("no link") }
func (*chaos) DelayS() float64              { return 0.001 }
func (c *chaos) AwakeS() float64            { return c.nowS - 50 }

func (c *chaos) Refuses() bool {
	refuses := c.seldom("refuses")
	c.line("    refuses", refuses)
	return refuses
}

// chaosPlacer offers random candidates, and traces all that it is told.
type chaosPlacer struct{ *chaos }

func (chaosPlacer) ShareIndex(*campus.Index)                        {}
func (chaosPlacer) Members() []*plan.Member                         { return nil }
func (chaosPlacer) SetRoster(plan.Roster)                           {}
func (chaosPlacer) SetPlan(plan.Held)                               {}
func (chaosPlacer) SetLoads(float64, plan.Loads)                    {}
func (chaosPlacer) SetRoom(float64, prefix.Place, plan.Rough, bool) {}
func (chaosPlacer) SetKinds(*estimate.Table)                        {}
func (chaosPlacer) Trust(string)                                    {}
func (p chaosPlacer) Avoid(_ float64, gate string)                  { p.line("    avoid", gate) }
func (p chaosPlacer) Suspect(_ float64, gate string)                { p.line("    suspect", gate) }
func (p chaosPlacer) Brace(_ float64, pool fleet.Pool)              { p.line("    brace", pool) }
func (p chaosPlacer) LostShare(float64, fleet.Pool) float64         { return float64(p.plans%3) / 8 }
func (p chaosPlacer) Packs(float64, fleet.Pool) bool                { return p.plans/32%2 == 0 }

func (p chaosPlacer) Follows(_ float64, _ *fleet.Class, promptTokens int, returning bool) (asks, tells bool) {
	p.line("    follows", promptTokens, returning)
	return p.chance("asks"), !p.seldom("tells nothing")
}

func (chaosPlacer) Foresee(request place.Request) (sight place.Foresight) {
	sight.Profile.Means.Tokens, sight.Profile.Returned, sight.Profile.CachedShare = 200, 0.5, 0.5
	sight.Kept, sight.Cached = request.Returning, request.Found.Tokens > 100
	return sight
}

func (p chaosPlacer) Begin(_ float64, request place.Request) local.Search {
	p.line("    search", request)
	return &chaosSearch{chaos: p.chaos, left: usual(p.chaos, "candidates", 0, 2, 4, 4, 9), refusal: fleet.RefusedDown}
}

type chaosSearch struct {
	*chaos
	left    int
	refusal fleet.Refusal
}

func (s *chaosSearch) Refusal() fleet.Refusal { return s.refusal }

func (s *chaosSearch) Next(float64) (place.Candidate, bool) {
	if s.left--; s.left < 0 || len(s.roster.Members) == 0 {
		return place.Candidate{}, false
	}
	member := &s.roster.Members[s.random.IntN(len(s.roster.Members))]
	return place.Candidate{
		Slot: member.FirstSlot, Member: member, Home: s.chance("home"), LastResort: s.chance("last resort"), Avoided: s.chance("avoided"),
		Overloaded: s.seldom("overloaded"), HasWorkers: s.chance("workers"), Braced: s.chance("braced"), InheritShare: 0.01,
		EndsRound: s.seldom("empty"), DeclineShare: usual[float32](s.chaos, "declines", 0, 0, 0.4, 0.9),
	}, true
}

func (s *chaosSearch) Also(nowS float64) (place.Candidate, bool) {
	if !s.chance("rounds") {
		return place.Candidate{}, false
	}
	return s.Next(nowS)
}

func (s *chaosSearch) Unheard(_ float64, candidate place.Candidate) {
	s.line("    unheard", candidate.Slot)
}

func (s *chaosSearch) Heard(_ float64, candidate place.Candidate, refusal fleet.Refusal, load plan.Load) {
	s.line("    heard", candidate.Slot, refusal, load)
	if refusal.Overload() || refusal == fleet.RefusedClosed {
		s.refusal = refusal
	}
}
