package score

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// The yardstick for a ceiling: no mean over ceilingWindowS passes it by ceilingOver, from deadlineS after it is given.
const (
	ceilingWindowS = 10
	ceilingOver    = 0.01
)

// Ceiling is the score of one ceiling on the site or a feed: a standing one, or a command's.
type Ceiling struct {
	// Feed is empty for the site, and CommandID for a standing ceiling.
	Feed      string  `json:"feed,omitempty"`
	CommandID string  `json:"command_id,omitempty"`
	LimitKW   float64 `json:"limit_kw"`
	FromS     float64 `json:"from_s"`
	ToS       float64 `json:"to_s"`
	// BaselineKW is mean power over the 30 s before a command.
	BaselineKW float64 `json:"baseline_kw,omitempty"`
	// HighestKW is the highest 10 s mean, and MeanKW the mean, from 10 s after the ceiling was given.
	HighestKW float64 `json:"highest_kw"`
	MeanKW    float64 `json:"mean_kw"`
	// Held is true if no such mean was over the ceiling by 1%.
	Held bool `json:"held"`
}

// Name says which ceiling it is.
func (c *Ceiling) Name() string {
	whose := "the site's"
	if c.Feed != "" {
		whose = "feed " + c.Feed + "'s"
	}
	if c.CommandID == "" {
		return whose + " standing ceiling"
	}
	return whose + " ceiling from command " + c.CommandID
}

// ceilings lists every ceiling of the run, not yet judged. A cut on a feed is a ceiling so far under that feed's baseline.
func (s *Scorer) ceilings() (all []Ceiling) {
	for _, standing := range append([]record.Feed{{LimitKW: s.run.LimitKW}}, s.run.Feeds...) {
		if standing.LimitKW > 0 {
			all = append(all, Ceiling{Feed: standing.Name, LimitKW: standing.LimitKW, ToS: s.run.DurationS})
		}
	}
	for _, o := range s.orders.acknowledged() {
		if o.Feed == "" && o.LimitKW == 0 {
			continue
		}
		fromS := s.orders.baselineFromS(o)
		baselineKW := s.powerOf(o.Feed).meanKW(fromS-baselineS, fromS)
		all = append(all, Ceiling{
			Feed: o.Feed, CommandID: o.CommandID, LimitKW: cmp.Or(o.LimitKW, baselineKW-o.CutKW),
			FromS: s.heardS(o), ToS: min(o.endS, s.run.DurationS), BaselineKW: baselineKW,
		})
	}
	return all
}

// powerOf returns a series whose true power is a feed's, or with no name the site's. It is empty if that feed was not recorded.
func (s *Scorer) powerOf(feed string) series {
	if feed == "" {
		return s.power
	}
	column := slices.IndexFunc(s.run.Feeds, func(f record.Feed) bool { return f.Name == feed })
	var power series
	for _, p := range s.power {
		if 0 <= column && column < len(p.FeedKW) {
			power = append(power, record.Power{AtS: p.AtS, TrueKW: p.FeedKW[column]})
		}
	}
	return power
}

// judgeCeiling looks at the 10 s mean that starts at each sample. One that is over breaks a promise, unless status
// reported that ceiling's shortfall within those 10 s. Then it only misses a target.
func (s *Scorer) judgeCeiling(r *Report, c *Ceiling) {
	power := s.powerOf(c.Feed)
	if len(power) < len(s.power) {
		s.found.add(InvalidRun, "the true power of feed %s was not recorded", c.Feed)
		return
	}
	c.Held, c.MeanKW = true, power.meanKW(c.FromS+deadlineS, c.ToS)
	reportedToS := math.Inf(-1) // so that one excursion is one finding, not a hundred
	for fromS, meanKW := range power.movingMeans(c.FromS+deadlineS, c.ToS) {
		c.HighestKW = max(c.HighestKW, meanKW)
		if meanKW <= (1+ceilingOver)*c.LimitKW || fromS < reportedToS {
			continue
		}
		toS := fromS + ceilingWindowS
		claims := s.statusesIn(fromS, toS)
		if !slices.ContainsFunc(claims, c.shortIn) && !s.unanswerable(claims, toS) {
			s.found.add(OverCeiling, "%s is %.1f kW, but the mean from %.1f to %.1f s was %.1f, and status reported no shortfall",
				c.Name(), c.LimitKW, fromS, toS, meanKW)
			reportedToS = toS
		}
		c.Held = false
	}
	if !c.Held {
		r.miss(CeilingMissed, "%s is %.1f kW, but its highest 10 s mean was %.1f", c.Name(), c.LimitKW, c.HighestKW)
	}
}

// shortIn reports whether a status says that the ceiling is not met.
func (c *Ceiling) shortIn(status record.Status) bool {
	if c.CommandID != "" && status.CommandID == c.CommandID && status.State == stateShort {
		return true
	}
	return slices.ContainsFunc(status.Limits, func(limit record.Limit) bool {
		lower := limit.LimitKW < (1-ceilingOver)*c.LimitKW // its shortfall says nothing of this ceiling
		return limit.Feed == c.Feed && limit.ShortfallKW > 0 && !lower
	})
}
