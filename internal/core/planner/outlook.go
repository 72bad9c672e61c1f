package planner

import (
	"github.com/ebbgate/ebbgate/internal/core/allocate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
)

// Outlook is the part of Status that says what the site could do, beyond the offer itself.
type Outlook struct {
	Peering
	// AvailableWithoutDowngradeKW is the firm cut if no flexible request could go to a later pool.
	AvailableWithoutDowngradeKW float64 `json:"available_without_downgrade_kw"`
	// AvailableByTime has the depth on offer at 10 s, and at 1, 5 and 15 minutes.
	AvailableByTime []Depth `json:"available_by_time"`
	// RoomShare is how much the present traffic could grow, within the latency targets, every limit and the commitment.
	RoomShare float64 `json:"room_share"`
	// BetweenCuts is the site's setting, and SavedKW how much less it draws than with the most readiness.
	BetweenCuts fleet.BetweenCuts `json:"between_cuts"`
	SavedKW     float64           `json:"saved_kw"`
	// Paces has an entry for each pool whose answers have been timed.
	Paces []Pace `json:"paces"`
	// NeededInstances is how many each pool should have, for its traffic and the commitment. A pool is missing until that is known.
	NeededInstances map[fleet.Pool]int `json:"needed_instances"`
	// GettingReady is set while power or the baseline is still rising for a scheduled cut.
	GettingReady bool `json:"-"`
}

// Pace is what saving power costs a pool's answers, as the median time a token.
type Pace struct {
	Pool    fleet.Pool `json:"pool"`
	TokenMs float64    `json:"token_ms"`
	// UnderSaveMs is about the most that it would be with fleet.Save and no commitment.
	UnderSaveMs float64 `json:"token_ms_under_save"`
}

// renewOutlook follows renewOffer.
func (p *Planner) renewOutlook() {
	a := p.allocator
	p.outlook = Outlook{
		AvailableWithoutDowngradeKW: p.offerOn(a.DeepestWithout(func(t allocate.Traits) bool { return t.Degrades })),
		AvailableByTime:             p.depths(),
		BetweenCuts:                 fleet.Ready, SavedKW: a.Readiness.SavedKW, Paces: []Pace{}, Peering: p.peering(),
	}
	p.outlook.NeededInstances = map[fleet.Pool]int{}
	for _, pool := range p.pools {
		if needed := a.NeededInstances(pool.ID); needed > 0 && pool.name != unlisted {
			p.outlook.NeededInstances[pool.name] = p.neededWithRests(pool, needed+pool.revisions.openInstances())
		}
	}
	if a.Save {
		p.outlook.BetweenCuts = fleet.Save
	}
	const caughtUp = 0.99
	p.outlook.GettingReady = a.Readiness.Noticed && (a.Readiness.Ease > 0 || p.offer.baselineKW < caughtUp*p.latest.Site.KW)

	present := make([]forecast.Load, len(p.pools))
	for id, pool := range p.pools {
		present[id] = pool.SteadyLoad(nil)
		if tokenS := pool.Paces.MedianS; tokenS > 0 && len(pool.Instances) > 0 {
			pace := Pace{Pool: pool.name, TokenMs: 1000 * tokenS, UnderSaveMs: 1000 * tokenS}
			if !a.SavesAll() {
				pace.UnderSaveMs = 1000 * max(a.SavingTokenS(&pool.Pool), tokenS)
			}
			p.outlook.Paces = append(p.outlook.Paces, pace)
		}
	}
	p.outlook.RoomShare = a.Room(present)
}
