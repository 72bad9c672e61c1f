package allocate

import "github.com/ebbgate/ebbgate/internal/core/forecast"

// SiteLimit is the ID of the standing ceiling on the whole site, Settings.LimitKW.
const SiteLimit LimitID = "site"

// siteLimits has that ceiling, if the site has one.
func (a *Allocator) siteLimits() []Limit {
	if a.LimitKW == 0 {
		return nil
	}
	// While traffic is new, the forecast's margins are wide enough to pull every lever at a site that is well within its limit.
	young := a.f.TrafficAgeS < forecast.HeldFromS
	return []Limit{{ID: SiteLimit, Feed: wholeSite, KW: steady(a.LimitKW), margin: a.ceilingAimKW, may: anyLever, byMean: young}}
}

// ceilingAimKW is the margin of a standing ceiling, which is kept if no 10 s mean passes it by overShare.
// A noisy site uses that allowance before it leaves over mostSpareShare of the ceiling unused.
func (a *Allocator) ceilingAimKW(levelKW float64, n Noise) float64 {
	const overShare, mostSpareShare = 0.01, 0.015
	marginKW := forecast.MomentDeviations * n.KW
	return levelKW - a.f.Site.UnconfirmedKW - min(marginKW, max(marginKW-overShare*levelKW, mostSpareShare*levelKW))
}

// StandingKW is the facility power to aim for under the site's own ceiling. It is infinite if the site has none.
func (a *Allocator) StandingKW() float64 {
	return lowestAimKW(a.siteLimits(), a.f.NowS, a.steering(standingTier).Noise)
}
