package place

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A conversation's turns go to its home, where the engine may still have the
// earlier ones cached. Its hash seeds an order of all slots, and its home is the
// first of them that is open and not crowded. Routers agree on that without
// sharing anything, and a conversation moves only when its own home closes.
//
// A home is always plan.Open. Cohorts close within seconds, so they would be
// gone by the next turn, and a closed instance must be left to drain.

const (
	// leastHomeTokens is the shortest prompt that passes up a cohort for its home.
	leastHomeTokens = 512
	// A home is crowded above crowdedFactor times the open instances' mean load,
	// plus crowdedSlack, which one long prompt must not fill. A hot key then spills
	// down its order, onto few instances.
	crowdedFactor = 1.5
	crowdedSlack  = 128
	// mostProbes finds a home all but surely while one slot in 500 is open.
	mostProbes = 4096

	// A first turn looks like any lone request. It is given a home only where
	// returning conversations make up returningShare of recent prompt tokens.
	returningShare = 0.2
	recentRequests = 100
)

// affinity is what a placer remembers in order to give conversations a home.
type affinity struct {
	// caches says whether any of a pool's engines has a prefix cache.
	caches [fleet.PoolCount]bool

	recentTokens, returningTokens float64

	crowdedLoad   [fleet.PoolCount]float64
	crowdedUntilS [fleet.PoolCount]float64
}

func (a *affinity) adopt(pools [fleet.PoolCount][]*instance) {
	for pool, instances := range pools {
		a.caches[pool] = slices.ContainsFunc(instances, func(i *instance) bool { return !i.spec().Profile.NoPrefixCache })
	}
}

// wantsHome notes a request, and reports whether its prompt is likely to be seen again.
func (a *affinity) wantsHome(request Request) bool {
	if request.Conversation == 0 || request.Recovery != nil || !a.caches[request.Class.Home()] {
		return false
	}
	const keep = 1 - 1.0/recentRequests
	a.recentTokens = keep*a.recentTokens + float64(request.PromptTokens)
	if a.returningTokens *= keep; request.Returning {
		a.returningTokens += float64(request.PromptTokens)
	}
	return request.Returning || a.amongConversations()
}

func (a *affinity) amongConversations() bool {
	return a.returningTokens > returningShare*a.recentTokens
}

// home returns the conversation's first home that has not been tried, or nil.
func (s *Search) home(nowS float64, l *lanes) *instance {
	p := s.placer
	if !s.wantsHome || len(l.open) == 0 || len(l.cohort) > 0 && s.request.PromptTokens < leastHomeTokens {
		return nil
	}
	crowded := p.crowdedLoad(nowS, s.pool, l.open)
	order := rand.NewPCG(s.request.Conversation, mix(s.request.Conversation))
	// Drawing below a power of two keeps the order as it is when machines join.
	slots := 1 << bits.Len(uint(len(p.bySlot)-1))
	for range min(mostProbes, 16*slots/len(l.open)) {
		slot := int(order.Uint64() % uint64(slots))
		if slot >= len(p.bySlot) || p.bySlot[slot] == nil {
			continue
		}
		i := p.bySlot[slot]
		if p.role(nowS, i) == plan.Open && i.spec().Pool == s.pool && float64(p.load(nowS, i)) <= crowded && s.usable(nowS, i) {
			return i
		}
	}
	return nil
}

func (p *Placer) crowdedLoad(nowS float64, pool fleet.Pool, open []*instance) float64 {
	a := &p.affinity
	if nowS >= a.crowdedUntilS[pool] {
		sum := 0
		for _, i := range open {
			sum += int(p.load(nowS, i))
		}
		a.crowdedLoad[pool] = crowdedFactor*float64(sum)/float64(len(open)) + crowdedSlack
		a.crowdedUntilS[pool] = nowS + plan.PeriodS
	}
	return a.crowdedLoad[pool]
}
