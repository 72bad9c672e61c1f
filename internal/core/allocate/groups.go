package allocate

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A long prompt holds up every rank of a data-parallel group, and a group gets so many requests that some answer is always
// too young to wait for it. So in a pool of groups the Heavy lane takes long prompts, and nothing else, whether or not there is a cut.

const (
	// A prompt is long if it takes longPromptShare of a first token's fixed time.
	longPromptShare = 0.4
	// For traffic's first unsureS, gates allow for prompts to be twice their estimates, so that lane needs twice the groups.
	unsureS, unsureFactor = 60.0, 2
	// For its first unseenS it has unseenShare of them, since a long prompt would find no group free once short ones had spread.
	unseenS, unseenShare = 10.0, 0.5
)

func grouped(p *forecast.Pool) bool { return p.Profile.Ranks > 1 && !p.HasWorkers() }

// Saves reports whether the last plan had a pool draw less than plain spreading would.
func (a *Allocator) Saves(pool int) bool {
	return a.chosen.Busy[pool] < a.ready.Busy[pool] || a.Readiness.Ease > 0
}

// longPromptS is that bound as lanes price a prompt.
func longPromptS(p *forecast.Pool) float32 {
	return float32(longPromptShare * p.FirstS / max(p.Overlap, 1))
}

// sizeLongPromptLane gives that lane the time to rest between its prompts, however fast it would be without.
func (s *shape) sizeLongPromptLane(p *forecast.Pool) {
	if !grouped(p) {
		return
	}
	if s.trafficAgeS < unsureS {
		s.fewest[plan.Heavy] *= unsureFactor
	}
	if s.trafficAgeS < unseenS {
		s.fewest[plan.Heavy] = max(s.fewest[plan.Heavy], math.Floor(unseenShare*s.busy))
	}
	s.wanted[plan.Heavy] = max(s.wanted[plan.Heavy], s.fewest[plan.Heavy])
}

// aroundGroups narrows the allocations to steer between while a cut is held. A group takes many seconds to empty, so closing one does nothing
// for the next moment, and steering would close them all by turns. Groups therefore keep the count that the hold needs, while other pools can make up the difference.
func (a *Allocator) aroundGroups(fewest, roomiest, held forecast.Allocation, aimKW float64) (least, most forecast.Allocation) {
	least, most = between(fewest, roomiest, 0), between(fewest, roomiest, 1)
	found := false
	for id, p := range a.f.Pools {
		if p.Profile.Ranks > 1 {
			least.Busy[id], most.Busy[id], found = held.Busy[id], held.Busy[id], true
		}
	}
	if !found || a.f.Power(least, forecast.Soon).Mean > aimKW || a.f.Power(most, forecast.Soon).Mean < aimKW {
		return fewest, roomiest
	}
	return least, most
}

// fillVacantGroups has enough requests try to be alone that a group which empties while it is open is soon at work again.
// Lanes are sized for the mean, and a pool has so few groups that several can empty together. That would take a cut far too deep.
func (s sample) fillVacantGroups(p *forecast.Pool, terms *plan.Lanes) {
	if p.Profile.Ranks <= 1 {
		return
	}
	// Like requests have nearly one price, and routers' predictions are newer than the sample's. So the bound is well clear of the median.
	const clearance = 2
	prices := s.histogram(func(r *priced) (value, weight float64) { return terms.SoloPrice(&r.Price), r.load.Requests })
	terms.SoloBelow = max(terms.SoloBelow, float32(clearance*max(prices.Quantile(0.5), 1)*histogramUnit))
}
