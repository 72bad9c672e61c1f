package controller

import (
	"cmp"
	"reflect"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

func settingsOf(c *config.Config) planner.Settings {
	site := c.Site
	site.Metered = c.Meter.Enabled()
	return planner.Settings{
		Classes: c.ClassTable(), Site: site, Prepare: c.Placement == config.Prepared,
		BetweenCuts: c.BetweenCuts, Allowances: c.Allowances(), CommitmentKW: c.Commitment.KW, FlexAheadShare: c.FlexAheadShare,
		LimitKW: *cmp.Or(c.LimitKW, new(0.0)), RampUpKWPerS: *cmp.Or(c.RampUpKWPerS, new(0.0)),
		Feeds: c.FeedTable(), Here: c.Location(), Peers: c.PeerLocations(), Canaries: c.Canaries, Rest: c.RestSettings(),
	}
}

// reloader hands over to a planner with the new settings, just as one leader does to the next.
func (s *site) reloader() node.Reloader {
	return node.Reloader{
		Apply: func(next *config.Config) error {
			s.mu.Lock()
			defer s.mu.Unlock()
			settings, week := settingsOf(next), next.Week()
			if !reflect.DeepEqual(settings, s.settings) || !reflect.DeepEqual(week, s.week) {
				s.settings, s.week = settings, week
				s.loop.SetWeek(week)
				s.loop.StartOver()
			}
			return nil
		},
		Fixed: func(c *config.Config) config.Config {
			fixed := c.Membership()
			fixed.Credentials = c.Credentials
			fixed.PublicTLS = c.PublicTLS
			fixed.Meter, fixed.PowerFeeds = c.Meter, c.FeedMeters()
			fixed.Grid = c.Grid
			return fixed
		},
	}
}

var relayReloader = node.Reloader{Apply: func(*config.Config) error { return nil }, Fixed: (*config.Config).Membership}
