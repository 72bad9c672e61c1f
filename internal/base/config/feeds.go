package config

import (
	"fmt"
	"maps"
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// The bounds on feeds and limits.
const (
	MaxFeeds     = 1000
	leastLimitKW = 0.001
	mostLimitKW  = 1e7
)

// Feed is a fleet.Feed, as a file gives it.
type Feed struct {
	Name        string                 `yaml:"name"`
	Labels      map[string]LabelValues `yaml:"labels"`
	LimitKW     *float64               `yaml:"limit_kw,omitempty"`
	OtherLoadKW float64                `yaml:"other_load_kw,omitempty"`
	Meter       Meter                  `yaml:"meter,omitempty"`
}

// writtenLimit is the limit_kw of a site or a feed, before it is read as a number.
type writtenLimit struct {
	LimitKW yaml.Node            `yaml:"limit_kw"`
	Ramp    yaml.Node            `yaml:"ramp_up_kw_per_s"`
	Feeds   []writtenLimit       `yaml:"feeds"`
	Rest    map[string]yaml.Node `yaml:",inline"`
}

// UnmarshalYAML refuses a limit with no value, as a template's missing variable leaves it. That would lift the limit.
func (c *Config) UnmarshalYAML(decode func(any) error) error {
	type fields Config
	if err := decode((*fields)(c)); err != nil {
		return err
	}
	var site writtenLimit
	if err := decode(&site); err != nil {
		return err
	}
	if site.Ramp.Tag == "!!null" {
		return fmt.Errorf("line %d: ramp_up_kw_per_s has no value: give a number, or remove it to have no limit", site.Ramp.Line)
	}
	for _, each := range append(site.Feeds, site) {
		if each.LimitKW.Tag == "!!null" {
			return fmt.Errorf("line %d: limit_kw has no value: give a number, or remove it to have no ceiling", each.LimitKW.Line)
		}
	}
	return nil
}

// LabelValues are those that a label may have.
type LabelValues []string

// UnmarshalYAML takes one value, or a list.
func (v *LabelValues) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.SequenceNode {
		return node.Decode((*[]string)(v))
	}
	*v = LabelValues{""}
	return node.Decode(&(*v)[0])
}

// FeedTable is the feeds as the planner takes them.
func (c *Config) FeedTable() (feeds []fleet.Feed) {
	for _, f := range c.PowerFeeds {
		feed := fleet.Feed{Name: f.Name, Labels: map[string][]string{}, OtherLoadKW: f.OtherLoadKW, Metered: f.Meter.Enabled()}
		for key, values := range f.Labels {
			feed.Labels[key] = values
		}
		if f.LimitKW != nil {
			feed.LimitKW = *f.LimitKW
		}
		feeds = append(feeds, feed)
	}
	return feeds
}

// FeedMeters has only the names and meters of the feeds that have one.
func (c *Config) FeedMeters() (metered []Feed) {
	for _, f := range c.PowerFeeds {
		if f.Meter.Enabled() {
			metered = append(metered, Feed{Name: f.Name, Meter: f.Meter})
		}
	}
	return metered
}

func (c *Config) validateLimits(found *problems) {
	found.limit("limit_kw", c.LimitKW, c.Site.OtherLoadKW)
	if ramp := c.RampUpKWPerS; ramp != nil {
		found.check(*ramp >= leastLimitKW && *ramp <= mostLimitKW, "ramp_up_kw_per_s", "is %g: give the most kW that power may rise in a second, or leave it out", *ramp)
	}
	found.check(len(c.PowerFeeds) <= MaxFeeds, "feeds", "has %d, but may have at most %d", len(c.PowerFeeds), MaxFeeds)
	named := map[string]bool{}
	for at, f := range c.PowerFeeds {
		field := fmt.Sprintf("feeds[%d].", at)
		found.name(field+"name", f.Name)
		found.check(!named[f.Name], field+"name", "an earlier feed is also called %s", f.Name)
		named[f.Name] = true
		found.check(len(f.Labels) > 0, field+"labels", "must choose the feed's machines, as in {row: a} or {rack: [r1, r2]}")
		for _, key := range slices.Sorted(maps.Keys(f.Labels)) {
			values := f.Labels[key]
			found.check(key != "" && len(values) > 0 && !slices.Contains(values, ""), field+"labels", "%q needs a key and a value, as in {row: a}", key)
		}
		found.within(field+"other_load_kw", f.OtherLoadKW, 0, mostLimitKW)
		found.limit(field+"limit_kw", f.LimitKW, f.OtherLoadKW)
		var own problems
		f.Meter.validate(&own)
		for _, err := range own {
			*found = append(*found, fmt.Errorf("%s%w", field, err))
		}
	}
}

func (p *problems) limit(field string, kw *float64, otherLoadKW float64) {
	if kw == nil {
		return
	}
	p.check(*kw >= leastLimitKW && *kw <= mostLimitKW, field, "is %g: give the most kW that may be drawn, or leave it out", *kw)
	p.check(otherLoadKW == 0 || *kw > otherLoadKW, field, "is %g, which other_load_kw alone would pass", *kw)
}
