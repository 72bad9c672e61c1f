package tier_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/sim/engine"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
	"github.com/ebbgate/ebbgate/internal/lab/sim/tier"
)

const (
	blockTokens = 50
	// A median agent's turn, and the times to bring it over a link and to copy it from its host.
	turnTokens   = 61_000
	linkS, hostS = 0.61, 0.244
	// startS is what a first token takes once the context is there: a step for the last prompt token, and one for the token itself.
	startS = 0.036
)

func shared() physics.Tier { return *physics.TierChoice{CacheTier: physics.SharedTier}.Tier() }

func namesOf(conversation, tokens int) []uint64 {
	names := make([]uint64, tokens/blockTokens)
	for i := range names {
		names[i] = uint64(conversation+1)<<32 + uint64(i)
	}
	return names
}

func conversationOf(pool larkspur.Pool, conversation, tokens int) tier.Context {
	return tier.NewContext(pool, namesOf(conversation, tokens), blockTokens)
}

// site has two engines on each machine, so that engine n is on machine n/2.
type site struct {
	*tier.Store
	pool    larkspur.Pool
	engines []*engine.Engine
	nowS    float64
}

func newSite(truth physics.Tier, pool larkspur.Pool, machines int) *site {
	s := &site{Store: tier.NewStore(truth, machines), pool: pool}
	for n := range 2 * machines {
		e := engine.New(0, engine.Config{Physics: physics.Larkspur()[pool]})
		e.Connect(&tier.Connector{
			Service: s.Store, Engine: e, Change: func(change func()) { change() }, Machine: n / 2, Instance: n, Pool: pool, LoadW: truth.MovingW(pool),
		})
		s.engines = append(s.engines, e)
	}
	return s
}

func (s *site) runUntil(untilS float64) {
	for {
		nextS := min(untilS, s.NextChangeS())
		for _, e := range s.engines {
			nextS = min(nextS, e.NextChangeS())
		}
		s.nowS = max(s.nowS, nextS)
		for _, e := range s.engines {
			e.AdvanceTo(s.nowS)
		}
		if s.AdvanceTo(s.nowS); s.nowS == untilS {
			return
		}
	}
}

func (s *site) keep(machine, conversation int) {
	s.Write(machine, conversationOf(s.pool, conversation, turnTokens), 0)
}

func (s *site) send(t *testing.T, to, conversation, promptTokens, outputTokens int) *engine.Request {
	t.Helper()
	r := &engine.Request{
		PromptTokens: promptTokens, OutputTokens: outputTokens, Blocks: namesOf(conversation, promptTokens+outputTokens), BlockTokens: blockTokens,
	}
	require.NoError(t, s.engines[to].Submit(s.nowS, r))
	return r
}

func TestALoadTakesTheYardsticksTimeAndEnergy(t *testing.T) {
	slowLinks, host := shared(), shared()
	slowLinks.LinkMs, host.Shared = 0.030, false
	for name, c := range map[string]struct {
		truth           physics.Tier
		pool            larkspur.Pool
		holder          int
		seconds, joules float64
	}{
		"from its own machine":       {host, larkspur.Large, 0, 0.244, 48.8},
		"from another machine":       {shared(), larkspur.Large, 1, 0.854, 170.8},
		"over slow links":            {slowLinks, larkspur.Large, 1, 2.074, 414.8},
		"in proportion, small model": {shared(), larkspur.Small, 1, 0.4 * 0.854, 0.16 * 170.8},
	} {
		t.Run(name, func(t *testing.T) {
			s, bare := newSite(c.truth, c.pool, 2), newSite(c.truth, c.pool, 2)
			bare.send(t, 0, 0, turnTokens, 1) // it finds the context in its KV memory when it comes again
			s.keep(c.holder, 0)
			s.runUntil(100)
			bare.runUntil(100)
			extraJ := bare.engines[0].EnergyJ(100) - s.engines[0].EnergyJ(100)
			r, hit := s.send(t, 0, 0, turnTokens, 1), bare.send(t, 0, 0, turnTokens, 1)
			s.runUntil(100 + c.seconds/2)
			assert.Equal(t, engine.Stats{Waiting: 1, KVTokens: turnTokens}, s.engines[0].Stats(), "a load holds KV memory")
			s.runUntil(200)
			bare.runUntil(200)
			assert.InDelta(t, c.seconds, r.FirstTokenS-hit.FirstTokenS, 1e-9)
			assert.InDelta(t, c.joules, s.engines[0].EnergyJ(200)-bare.engines[0].EnergyJ(200)+extraJ, 1e-3)
			assert.Equal(t, [2]int{turnTokens - 1, turnTokens - 1}, [2]int{r.CachedTokens, r.LoadedTokens})
			assert.Equal(t, [2]int{turnTokens - 1, 0}, [2]int{hit.CachedTokens, hit.LoadedTokens})
			own, _ := s.Holds(0, conversationOf(c.pool, 0, turnTokens))
			assert.Equal(t, turnTokens, own, "a machine keeps what it has loaded")
		})
	}
}

func TestWhoFindsAContext(t *testing.T) {
	host := shared()
	host.Shared = false
	for truth, want := range map[physics.Tier][3]int{host: {0, 10_200, 0}, shared(): {0, 10_200, 10_200}} {
		s := newSite(truth, larkspur.Large, 2)
		s.send(t, 0, 0, 10_000, 200)
		for to := range 3 {
			s.runUntil(s.nowS + 30)
			r := s.send(t, to, 0, 10_201, 1)
			s.runUntil(s.nowS + 30)
			assert.Equal(t, want[to], r.LoadedTokens, "on engine %d, with the earlier answer", to)
		}
		own, most := s.Holds(0, conversationOf(larkspur.Small, 0, 10_000))
		assert.Zero(t, own+most, "the other model's blocks are its own")
	}
}

func TestLoadsTakeTurns(t *testing.T) {
	duplex := shared()
	duplex.Duplex = true
	type load struct {
		holder, engine int
		doneS          float64
	}
	for name, c := range map[string]struct {
		truth physics.Tier
		loads []load
	}{
		"on one instance":                {shared(), []load{{0, 0, hostS}, {0, 0, 2 * hostS}}},
		"not on two":                     {shared(), []load{{0, 0, hostS}, {0, 1, hostS}}},
		"on the receiver's link":         {shared(), []load{{1, 0, linkS + hostS}, {2, 1, 2*linkS + hostS}}},
		"on the sender's link":           {shared(), []load{{0, 2, linkS + hostS}, {0, 4, 2*linkS + hostS}}},
		"in both directions":             {shared(), []load{{0, 2, linkS + hostS}, {1, 0, 2*linkS + hostS}}},
		"unless links are duplex":        {duplex, []load{{0, 2, linkS + hostS}, {1, 0, linkS + hostS}}},
		"a local one passes a remote":    {shared(), []load{{1, 0, linkS + hostS}, {0, 0, hostS}}},
		"a free link does not wait idle": {shared(), []load{{0, 2, linkS + hostS}, {0, 4, 2*linkS + hostS}, {3, 5, linkS + hostS}}},
	} {
		s := newSite(c.truth, larkspur.Large, 4)
		var requests []*engine.Request
		for conversation, l := range c.loads {
			s.keep(l.holder, conversation)
			requests = append(requests, s.send(t, l.engine, conversation, turnTokens, 1))
		}
		s.runUntil(10)
		for i, l := range c.loads {
			assert.InDelta(t, l.doneS+startS, requests[i].FirstTokenS, 0.001, "%s: load %d", name, i)
		}
	}
}

func TestOtherAnswersGoOnDuringALoad(t *testing.T) {
	s, alone := newSite(shared(), larkspur.Large, 2), newSite(shared(), larkspur.Large, 2)
	s.keep(1, 0)
	s.send(t, 0, 0, turnTokens, 1)
	later, same := s.send(t, 0, 1, 1000, 500), alone.send(t, 0, 1, 1000, 500)
	s.runUntil(0.8)
	alone.runUntil(0.8)
	assert.Greater(t, same.Tokens(), 30)
	assert.Equal(t, same.Tokens(), later.Tokens())
}

func TestALoadUnderFaults(t *testing.T) {
	const atS, readS = 0.305, 4.85 // half way over the link; the time to read the prompt instead
	for name, c := range map[string]struct {
		machine   int
		condition tier.Condition
		spare     bool
		firstS    float64
	}{
		"its source dies":          {1, tier.Condition{Gone: true}, false, atS + readS},
		"its source is cut off":    {1, tier.Condition{CutOff: true}, false, atS + readS},
		"another source is left":   {1, tier.Condition{Gone: true}, true, atS + linkS + hostS + startS},
		"its own tier goes":        {0, tier.Condition{Gone: true}, true, atS + readS},
		"its source slows":         {1, tier.Condition{Slowdown: 3}, false, atS + 3*linkS/2 + hostS + startS},
		"its own machine's slows":  {0, tier.Condition{Slowdown: 3}, false, atS + 3*linkS/2 + 3*hostS + startS},
		"an unconcerned one slows": {2, tier.Condition{Slowdown: 3}, true, linkS + hostS + startS},
	} {
		s := newSite(shared(), larkspur.Large, 3)
		if c.spare {
			s.keep(2, 0)
		}
		s.keep(1, 0)
		r := s.send(t, 0, 0, turnTokens, 1)
		s.runUntil(atS)
		s.Set(atS, c.machine, c.condition)
		s.runUntil(20)
		assert.InDelta(t, c.firstS, r.FirstTokenS, 0.05, name)
		assert.InDelta(t, 486, s.engines[0].PowerW(20), 1e-6, name)
	}
}

func TestAnAbortFreesMemoryLinkAndPower(t *testing.T) {
	s := newSite(shared(), larkspur.Large, 2)
	s.keep(1, 0)
	s.keep(1, 1)
	first, second := s.send(t, 0, 0, turnTokens, 1), s.send(t, 1, 1, turnTokens, 1)
	s.runUntil(0.1)
	require.True(t, s.engines[0].Abort(0.1, first))
	s.runUntil(10)
	assert.InDelta(t, 0.1+linkS+hostS+startS, second.FirstTokenS, 0.001)
	assert.Equal(t, engine.Stats{}, s.engines[0].Stats())
	assert.InDelta(t, 10*486+0.1*200, s.engines[0].EnergyJ(10), 1e-3)
}

func TestAKilledEnginesAnswerStaysInItsMachinesMemory(t *testing.T) {
	s := newSite(shared(), larkspur.Large, 1)
	r := s.send(t, 0, 0, 10_000, 2000)
	s.runUntil(10)
	s.engines[0].Kill(10)
	moved := s.send(t, 1, 0, 10_000+r.Tokens(), 100)
	s.runUntil(20)
	assert.InDelta(t, moved.PromptTokens, moved.LoadedTokens, blockTokens)
}

// Loads, evictions, aborts and faults meet in every order here. Whatever happens, each request ends, and nothing stays held.
func TestOverloadedEnginesLoseNoRequestAndLeakNothing(t *testing.T) {
	for seed := range uint64(4) {
		truth := shared()
		truth.MachineBytes /= 4
		s, random := newSite(truth, larkspur.Large, 3), rand.New(rand.NewPCG(seed, 2))
		type sent struct {
			*engine.Request
			to      int
			aborted bool
		}
		var all []*sent
		for range 600 {
			s.runUntil(s.nowS + random.ExpFloat64()*0.4)
			to := min(random.IntN(6), random.IntN(6))
			all = append(all, &sent{Request: s.send(t, to, random.IntN(20), 1+random.IntN(120_000), 1+random.IntN(8000)), to: to})
			require.LessOrEqual(t, s.engines[to].Stats().KVTokens, 450_000)
			if victim := all[max(len(all)-1-random.IntN(5), 0)]; random.IntN(8) == 0 {
				victim.aborted = s.engines[victim.to].Abort(s.nowS, victim.Request) || victim.aborted
			}
			if random.IntN(20) == 0 {
				s.Set(s.nowS, random.IntN(3), []tier.Condition{{}, {}, {}, {Gone: true}, {CutOff: true}, {Slowdown: 4}}[random.IntN(6)])
			}
		}
		s.runUntil(1e5)
		loads, evictions := 0, 0
		for _, r := range all {
			require.True(t, r.aborted || r.Tokens() == r.OutputTokens)
			loads, evictions = loads+min(r.LoadedTokens, 1), evictions+r.Evictions
		}
		assert.Greater(t, loads, 50)
		assert.Positive(t, evictions)
		assert.True(t, math.IsInf(s.NextChangeS(), 1))
		for _, e := range s.engines {
			assert.Zero(t, e.Stats().KVTokens)
			assert.InDelta(t, 486, e.PowerW(1e5), 1e-6)
		}
	}
}
