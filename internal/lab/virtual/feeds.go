package virtual

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/facility"
)

// powerFeed is one of the scenario's feeds.
type powerFeed struct {
	scenario.Feed
	// meter is nil unless the scenario gives the feed one.
	meter *facility.Meter
}

func (w *world) buildFeeds(meterDelayS float64) {
	for _, declared := range w.scenario.Feeds {
		feed := powerFeed{Feed: declared}
		if declared.Meter {
			feed.meter = facility.NewFeedMeter(w.scenario.Seed, declared.Name, meterDelayS)
		}
		w.feeds = append(w.feeds, feed)
	}
}

// sampleFeeds returns each feed's true power, and shows it to the feed's meter.
func (w *world) sampleFeeds() (feedKW []float64) {
	for _, feed := range w.feeds {
		accelerators, acceleratorW := 0, 0.0
		for _, m := range w.machines[feed.Machines.First:feed.Machines.End] {
			for _, in := range m.instances {
				accelerators += in.accelerators()
				acceleratorW += in.ranks.PowerW(w.nowS)
			}
			acceleratorW += w.otherW(m)
		}
		kw := w.facility.ITKW(accelerators, acceleratorW)
		if feed.meter != nil {
			feed.meter.Observe(w.nowS, kw)
		}
		feedKW = append(feedKW, kw)
	}
	return feedKW
}

// feedSettings are the feeds as the site's config would give them.
func (w *world) feedSettings() (feeds []fleet.Feed) {
	for _, feed := range w.scenario.Feeds {
		key, value := feed.Label()
		feeds = append(feeds, fleet.Feed{Name: feed.Name, Labels: map[string][]string{key: {value}}, LimitKW: feed.LimitKW, Metered: feed.Meter})
	}
	return feeds
}

func (w *world) pollFeedMeters() {
	for _, feed := range w.feeds {
		if feed.meter == nil {
			continue
		}
		kw, ok := feed.meter.Read()
		for _, member := range w.control.members {
			if ok && member.running() {
				member.loop.FeedMeter(w.nowS, feed.Name, kw)
			}
		}
	}
}

func recordedLimits(limits []planner.Limit) (recorded []record.Limit) {
	for _, limit := range limits {
		recorded = append(recorded, record.Limit{Feed: limit.Feed, LimitKW: limit.LimitKW, PowerKW: limit.PowerKW, ShortfallKW: limit.ShortfallKW})
	}
	return recorded
}

func recordedRamp(ramp *planner.Ramp) record.Ramp {
	if ramp == nil {
		return record.Ramp{}
	}
	return record.Ramp{AllowedKW: ramp.AllowedKW, ShortfallKW: ramp.ShortfallKW}
}
