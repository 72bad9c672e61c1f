package rival

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// countLimit is the number of requests at which rivals that count take an instance to be full.
const countLimit = 96

// commanded is Ebbgate's placer until a command is in force, and a rival's while it is.
type commanded struct {
	virtual.ShippedPlacer
	random *rand.Rand
	held   plan.Held
	// duringCut lists a pool's slots in the order in which to ask them.
	duringCut func(pool larkspur.Pool) *listSearch
}

func newCommanded(seed uint64) commanded {
	return commanded{ShippedPlacer: virtual.ShippedPlacer{Placer: place.New(seed)}, random: rand.New(rand.NewPCG(seed, 1))}
}

func (p *commanded) SetPlan(held plan.Held) {
	p.held = held
	p.ShippedPlacer.SetPlan(held)
}

// cutting is true during a command, and for a falling share of requests through its release.
func (p *commanded) cutting(nowS float64) bool {
	if p.held.Plan == nil || p.held.Plan.Cut == nil {
		return false
	}
	cut := p.held.Plan.Cut
	return nowS < p.held.MadeAtS+cut.LeftS+cut.ReleaseS*p.random.Float64()
}

func (p *commanded) poolFor(nowS float64, request place.Request) larkspur.Pool {
	switch {
	case request.Recovery != nil:
		return larkspur.PoolNamed(request.Recovery.Pool)
	case request.Class.Flexible() && p.random.Float64() < p.held.Move(nowS, request.Class.Name).Share:
		return larkspur.Small
	default:
		return larkspur.PoolNamed(request.Class.Pools[0])
	}
}

func (p *commanded) Begin(nowS float64, request place.Request) virtual.Search {
	if p.cutting(nowS) {
		return p.duringCut(p.poolFor(nowS, request))
	}
	return p.ShippedPlacer.Begin(nowS, request)
}

// listSearch asks each slot of a list that counts has under countLimit.
type listSearch struct {
	slots  []plan.Slot
	counts plan.Loads
	bySlot []place.Candidate
}

func (s *listSearch) Next(float64) (place.Candidate, bool) {
	for len(s.slots) > 0 {
		slot := s.slots[0]
		s.slots = s.slots[1:]
		if s.counts[slot] < countLimit {
			s.counts[slot]++
			return s.bySlot[slot], true
		}
	}
	return place.Candidate{}, false
}

func (s *listSearch) Heard(_ float64, candidate place.Candidate, refusal fleet.Refusal, _ plan.Load) {
	if refusal != fleet.Admitted {
		s.counts[candidate.Slot] = countLimit // until the next loads come
	}
}

// Also adds nothing: it asks one gate at a time.
func (*listSearch) Also(float64) (place.Candidate, bool) { return place.Candidate{}, false }
func (*listSearch) Unheard(float64, place.Candidate)     {}

func (s *listSearch) Refusal() fleet.Refusal { return fleet.RefusedBatch }

func newFloorPlacer(seed uint64, _, _ int) virtual.Placer {
	p := newCommanded(seed)
	p.duringCut = func(larkspur.Pool) *listSearch { return &listSearch{} }
	return &p
}

// counting is a placer that knows each instance's requests from the last loads, plus what it has sent since.
type counting struct {
	commanded
	pools  [larkspur.PoolCount][]plan.Slot
	counts plan.Loads
	bySlot []place.Candidate
	sorted [larkspur.PoolCount]bool
	// Of each pool it uses every stride-th instance, from first.
	first, stride int
}

func (p *counting) SetRoster(roster plan.Roster) {
	p.commanded.SetRoster(roster)
	p.counts = make(plan.Loads, roster.SlotCount)
	p.bySlot = make([]place.Candidate, roster.SlotCount)
	var seen [larkspur.PoolCount]int
	for _, member := range roster.Members {
		for i := range member.Instances {
			pool, slot := larkspur.PoolNamed(member.Instances[i].Pool), member.FirstSlot+plan.Slot(i)
			// It predicts no lengths and makes no second round, so a gate must not send it on to an emptier instance.
			p.bySlot[slot] = place.Candidate{Slot: slot, Member: &member, Index: i, LastResort: true}
			if seen[pool]%p.stride == p.first {
				p.pools[pool] = append(p.pools[pool], slot)
			}
			seen[pool]++
		}
	}
}

func (p *counting) SetLoads(nowS float64, loads plan.Loads) {
	p.commanded.SetLoads(nowS, loads)
	copy(p.counts, loads)
	p.sorted = [larkspur.PoolCount]bool{}
}

func (p *counting) fullestFirst(pool larkspur.Pool) *listSearch {
	if !p.sorted[pool] {
		p.pools[pool], p.sorted[pool] = slices.Clone(p.pools[pool]), true // searches under way keep the old order
		slices.SortStableFunc(p.pools[pool], func(a, b plan.Slot) int { return cmp.Compare(p.counts[b], p.counts[a]) })
	}
	return &listSearch{p.pools[pool], p.counts, p.bySlot}
}

func newFullestPlacer(seed uint64, _, _ int) virtual.Placer {
	p := &counting{commanded: newCommanded(seed), stride: 1}
	p.duringCut = p.fullestFirst
	return p
}

// slicePlacer has no herd, since no other router uses its instances.
type slicePlacer struct{ counting }

func newSlicePlacer(seed uint64, router, routers int) virtual.Placer {
	return &slicePlacer{counting{commanded: newCommanded(seed), first: router, stride: routers}}
}

func (p *slicePlacer) Begin(nowS float64, request place.Request) virtual.Search {
	pool := p.poolFor(nowS, request)
	own := p.pools[pool]
	if p.cutting(nowS) || len(own) == 0 {
		return p.fullestFirst(pool)
	}
	a, b := own[p.random.IntN(len(own))], own[p.random.IntN(len(own))]
	if p.counts[b] < p.counts[a] {
		a = b
	}
	return &listSearch{append([]plan.Slot{a}, own...), p.counts, p.bySlot}
}
