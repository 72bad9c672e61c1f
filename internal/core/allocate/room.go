package allocate

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// guestShare is the most of a pool that may be filled by taking in other work, so that its own class keeps room for a burst.
const guestShare = 0.9

// spareInstances is how many instances a pool has for other work, when its own is packed.
func spareInstances(p *forecast.Pool) float64 {
	if len(p.Instances) == 0 {
		return 0
	}
	return max(guestShare*float64(len(p.Instances))-p.InstancesFor(p.SteadyLoad(nil), p.PackedS()), 0)
}

// spareUncapped leaves out those that their feeds have no power for.
func spareUncapped(p *forecast.Pool) float64 {
	return max(spareInstances(p)-guestShare*float64(p.Capped), 0)
}

// Room is how many times an extra load would fit at the site, which has one entry a pool. It must fit within the latency targets
// and within every limit, by packing alone, and leave a commitment on offer.
func (a *Allocator) Room(extra []forecast.Load) float64 {
	if !a.f.Learned {
		return 0
	}
	times, addedKW := math.Inf(1), 0.0
	for id, p := range a.f.Pools {
		if extra[id].Requests == 0 {
			continue
		}
		if len(p.Instances) == 0 {
			return 0
		}
		_, instances := packedW(p, extra[id])
		times = min(times, numeric.Ratio(spareUncapped(p), instances))
		if p.HasWorkers() && extra[id].PrefillTokens > 0 {
			spareTokensPerS := (guestShare-p.WorkersUse(nil))*p.Workers.TokensPerS - guestShare*p.Workers.CappedTokensPerS
			times = min(times, max(spareTokensPerS, 0)/extra[id].PrefillTokens)
		}
		addedKW += a.f.Site.SettledGain * PackedKW(p, extra[id])
	}
	return min(times, numeric.Ratio(max(a.spareKW(), 0), addedKW))
}

// PackedKW is what a load adds to the power of a pool's accelerators when it is packed.
func PackedKW(p *forecast.Pool, load forecast.Load) float64 {
	if len(p.Instances) == 0 || load.Requests == 0 {
		return 0
	}
	watts, _ := packedW(p, load)
	return (watts + p.Workers.TokenJ*load.PrefillTokens) / 1000
}

// spareKW is how much more the site may draw once it is packed. Until then long answers keep more instances awake, but new work would share those.
func (a *Allocator) spareKW() float64 {
	spareKW := a.lowestTargetKW() - a.ladder.packingAlone().At(plan.NoticeS).Above(forecast.HoldDeviations)
	if a.ReadyForKW != nil && *a.ReadyForKW > 0 && a.Hold.Cutting(a.order) == nil {
		// Readiness that is being saved can be bought back, but what a cut must still serve comes off the offer.
		spareKW = min(spareKW, a.FirmKW(a.f.Site.KW, forecast.DeadlineS)+a.Readiness.SavedKW/a.f.Site.SettledGain-*a.ReadyForKW)
	}
	return spareKW
}

// lowestTargetKW is the power to aim for under both the standing limits and the commands.
func (a *Allocator) lowestTargetKW() float64 { return min(a.StandingKW(), a.TargetKW(a.f.NowS)) }
