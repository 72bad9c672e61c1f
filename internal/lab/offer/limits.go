package offer

import (
	"fmt"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/profiles"
)

// limitSpareShare of a standing limit may be left unused, as a margin for noise or for want of a meter.
const limitSpareShare = 0.04

// standingLimit lets a share of the site's machines draw at most mostKW, with their cooling.
type standingLimit struct{ share, mostKW float64 }

func (l standingLimit) excessKW(siteKW float64) float64 { return max(l.share*siteKW-l.mostKW, 0) }

// addLimits takes the config's standing limits.
func (s *Site) addLimits(c *config.Config, sizing Sizing) error {
	if c.LimitKW != nil {
		s.limit = standingLimit{1, (1-limitSpareShare)**c.LimitKW - c.Site.OtherLoadKW}
	}
	for _, feed := range c.FeedTable() {
		if feed.LimitKW == 0 {
			continue
		}
		share, err := sizing.shareOn(c, &feed)
		if err != nil {
			return err
		}
		s.feedLimits = append(s.feedLimits, standingLimit{share, (1 + c.Site.CoolingShare) * ((1-limitSpareShare)*feed.LimitKW - feed.OtherLoadKW)})
	}
	return nil
}

// shareOn is a feed's share of what the machines draw when all are busy.
func (s Sizing) shareOn(c *config.Config, feed *fleet.Feed) (float64, error) {
	machines, err := s.machines(c)
	if err != nil {
		return 0, err
	}
	var onW, allW float64
	for _, m := range machines {
		for _, engine := range m.Engines {
			profile, err := profiles.Load(engine.Profile)
			if err != nil {
				return 0, err
			}
			watts := float64(m.count) * (profile.DecodeW(1) + float64(profile.Accelerators)*c.Site.HostWPerAccelerator)
			if allW += watts; feed.Has(m.Labels) {
				onW += watts
			}
		}
	}
	if onW == 0 {
		return 0, fmt.Errorf("the limit of the feed %s may lower the bid, but no counted machine has its labels: "+
			"give them to gates in the config, or to machine types that --machines counts", feed.Name)
	}
	return onW / allW, nil
}

// keepLimits takes from each block the power that standing limits already hold back, since no call can cut that again.
func (d *day) keepLimits(site Site) {
	for i := range d.blocks {
		b, heldKW := &d.blocks[i], 0.0
		for _, limit := range site.feedLimits {
			heldKW += limit.excessKW(b.baselineKW)
		}
		heldKW = min(max(heldKW, site.limit.excessKW(b.baselineKW)), max(b.baselineKW-b.leastKW, 0))
		b.baselineKW, b.firmKW, b.readinessKW = b.baselineKW-heldKW, b.firmKW-heldKW, max(b.readinessKW-heldKW, 0)
	}
}
