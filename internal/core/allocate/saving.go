package allocate

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
)

// What readiness costs is told against the same site with fleet.Save and no commitment. A site that is ready has no such lanes
// to measure, so they are modelled as one lane at the allowed median.

// savingLooseness is how many instances such a site keeps busy for each that the one lane would take. The rest serve brief requests,
// finish stray answers, or are lost to rounding. See journal/saving-power.md.
const savingLooseness = 1.12

// SavesAll reports whether the site keeps no power on for a cut.
func (a *Allocator) SavesAll() bool { return a.Save && a.Readiness.Ease == 1 }

// SavingTokenS is about the slowest that a pool's median token would come, if the site saved.
func (a *Allocator) SavingTokenS(p *forecast.Pool) float64 {
	allowances := a.Allowances
	if !a.Save {
		allowances.Median = max(allowances.Median, fleet.Save.Allowances().Median)
	}
	return p.PaceWithin(p.Present(nil), allowedPaces(p, allowances).MedianS)
}

// overSavingKW is how much less the site would draw if it saved, once cooling had followed.
func (a *Allocator) overSavingKW() float64 {
	if a.SavesAll() {
		return 0
	}
	saving := a.ladder.fewest(nil)
	for id, p := range a.f.Pools {
		if len(p.Instances) > 0 {
			busy := savingLooseness * p.InstancesFor(p.Present(nil), a.SavingTokenS(p))
			saving.Busy[id] = max(saving.Busy[id], int(math.Ceil(min(busy, float64(len(p.Instances))))))
		}
	}
	return a.f.Site.SettledGain * max(a.f.Site.KW-a.f.Power(saving, forecast.Settled).Mean, 0)
}

// underSpreadingKW is how much less the site draws than with the most readiness, once cooling has followed.
func (a *Allocator) underSpreadingKW() float64 {
	if a.Readiness.Ease <= 0 {
		return 0
	}
	watts := 0.0
	for _, p := range a.f.Pools {
		if len(p.Instances) > 0 {
			watts += p.Spread().W - p.RecentW
		}
	}
	return a.f.Site.SettledGain * max(watts, 0) / 1000
}
