package controller

import (
	"context"
	"fmt"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/control/power"
)

// openMeters returns the feeds' meters by name, and the site's under no name.
func openMeters(c *config.Config) (meters map[string]*power.Meter, err error) {
	meters = map[string]*power.Meter{}
	if c.Meter.Enabled() {
		if meters[""], err = power.NewMeter(c.Meter); err != nil {
			return nil, err
		}
	}
	for _, feed := range c.FeedMeters() {
		if meters[feed.Name], err = power.NewMeter(feed.Meter); err != nil {
			return nil, fmt.Errorf("the feed %s: %w", feed.Name, err)
		}
	}
	return meters, nil
}

// readMeter passes a meter's readings to the loop until ctx ends. feed is empty for the site's own meter.
func (s *site) readMeter(ctx context.Context, n *node.Node, feed string, meter *power.Meter) {
	if feed == "" {
		meter.Run(ctx, n.Clock, n.Log, s.meter)
		return
	}
	meter.Run(ctx, n.Clock, n.Log.With("feed", feed), func(kw float64) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.loop.FeedMeter(s.clock.NowS(), feed, kw)
	})
}
