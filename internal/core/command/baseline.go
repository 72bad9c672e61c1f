package command

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Source says where a baseline came from.
type Source string

// The sources.
const (
	FromMeter    Source = "meter"
	FromModel    Source = "model" // the meter was silent, or not believed
	FromContract Source = "given"
)

// Baseline is the site's recent mean power as the leader knows it. KW is 0 if it does not.
type Baseline struct {
	KW        float64   `json:"kw"`
	Measured  bool      `json:"measured"`
	Readiness Readiness `json:"readiness,omitzero"`
	// Makeup is zero in entries before format 7, and for a baseline that only gates remember.
	Makeup plan.Makeup `json:"makeup,omitzero"`
	// PowerKW is what the site draws at this moment, or 0 if that is not known. Ramps start from it.
	PowerKW float64 `json:"power_kw,omitempty"`
	// UncutKW is what it would draw with no command, or 0 if that is not known or nothing is held back.
	UncutKW float64 `json:"uncut_kw,omitempty"`
	// HeldBackS is how long commands have kept the site under what it would draw, or 0 if they do not now. It is nil in
	// older entries, which must replay as they first ran.
	HeldBackS *float64 `json:"held_back_s,omitempty"`
	// CeilingLacksKW is for a standing ceiling whose baseline came from the model. It is how far the meter has shown that
	// baseline to be too low.
	CeilingLacksKW float64 `json:"ceiling_lacks_kw,omitempty"`
	// UncountedKW is added to PowerKW for a cut that inherits a baseline. It covers a fall that no command caused, such as
	// other load that went off.
	UncountedKW float64 `json:"uncounted_kw,omitempty"`
	// RampUpKWPerS is the site's standing limit on how fast its power may rise, or 0.
	RampUpKWPerS float64 `json:"ramp_up_kw_per_s,omitempty"`
	// First is set if KW is the baseline that the command had before a recovery lost it. It is then preferred to an
	// inherited baseline.
	First bool `json:"first,omitempty"`
	// GivenKW goes with First, if the command had kept a contract's baseline from another.
	GivenKW float64 `json:"given_kw,omitempty"`
}

// Frozen is the baseline that a command is held to.
type Frozen struct {
	KW     float64 `json:"kw"`
	Source Source  `json:"source"`
	// InheritedFrom names the earlier command for which it was frozen, if any.
	InheritedFrom string `json:"inherited_from,omitempty"`
	// SiteKW and SiteSource are the site's own baseline, where another was given.
	SiteKW     float64 `json:"site_kw,omitempty"`
	SiteSource Source  `json:"site_source,omitempty"`
	// Disputed is set if the given baseline was far from the site's own. KW is then the lower of the two, and status claims
	// no delivery.
	Disputed bool `json:"disputed,omitempty"`
	// Readiness and Makeup are those of the site's own baseline.
	Readiness Readiness   `json:"readiness,omitzero"`
	Makeup    plan.Makeup `json:"makeup,omitzero"`
}

// Far reports whether a baseline is too far from what a site drew to count a cut from. A contract's baseline is seldom a
// quarter out. One that is a tenth too high is also far, if the gap alone would pass for the cut.
func Far(baselineKW, siteKW, cutKW float64) bool {
	gapKW := baselineKW - siteKW
	return math.Abs(gapKW) > siteKW/4 || gapKW > siteKW/10 && gapKW >= 0.9*cutKW
}

// Slipped reports whether a baseline is so far from what a site drew that a digit or a unit must be wrong.
func Slipped(baselineKW, siteKW float64) bool { return baselineKW > 2*siteKW || baselineKW < siteKW/2 }

// Dispute says why status claims no delivery for the command, if that is so.
func (c Command) Dispute() string {
	if !c.Baseline.Disputed {
		return ""
	}
	return fmt.Sprintf("the given baseline of %.1f kW is far from the %.1f kW that the site drew; "+
		"the cut is counted from the lower, and only the report can say what it delivers", c.BaselineKW, c.Baseline.SiteKW)
}

// freeze picks the baseline of a command that starts.
func (s *State) freeze(c *Command, e Entry) Frozen {
	if shared, found := s.sharedBaseline(c); found {
		return shared
	}
	return c.heldTo(s.kept(c, e))
}

// heldTo is the command's baseline, given kept, the one that it would have if it gave none itself.
func (c *Command) heldTo(kept Frozen) Frozen {
	if c.BaselineKW == 0 {
		return kept
	}
	given := Frozen{KW: c.BaselineKW, Source: FromContract, Readiness: kept.Readiness, Makeup: kept.Makeup}
	own := kept.own()
	if !c.Vetted || own.KW <= 0 {
		return given
	}
	given.SiteKW, given.SiteSource = own.KW, own.Source
	given.Disputed = c.far(given.KW, own.KW)
	if given.Disputed && own.KW < given.KW {
		given.KW, given.Source = own.KW, own.Source
	}
	return given
}

// checkBaseline refuses a given baseline with a wrong digit or unit. It checks only a command that starts now, whose
// sender can still be told.
func (s *State) checkBaseline(c Command, e Entry) error {
	if !c.Vetted || c.BaselineKW == 0 || c.Start.After(e.At) {
		return nil
	}
	if siteKW := s.kept(&c, e).own().KW; siteKW > 0 && Slipped(c.BaselineKW, siteKW) {
		return invalid("the baseline of %.1f kW is far from the %.1f kW that the site draws: "+
			"check its unit, leave it out, or give a ceiling in place of a cut",
			c.BaselineKW, siteKW)
	}
	return nil
}

// kept is the baseline of a command that gives none. During a command or its release the meter
// shows a site that is already cut, so that command's baseline is kept, if it still describes the site.
func (s *State) kept(c *Command, e Entry) Frozen {
	running := s.runningWhenAsked(c, e)
	earlier := predecessor(running, e)
	if earlier == nil || c.FreshBaseline || e.Baseline.outranks(earlier.Baseline) {
		return e.Baseline.frozen()
	}
	kept := earlier.Baseline
	kept.InheritedFrom = cmp.Or(kept.InheritedFrom, earlier.ID)
	if !c.Vetted {
		return kept
	}
	own := kept.own()
	mostKW := mostUncutKW(running, e)
	if (!earlier.Vetted || earlier.SinceStartS(e.At) > plan.DefaultReleaseS+c.WindowS()) && own.KW > mostKW && c.far(own.KW, mostKW) {
		return Frozen{KW: mostKW, Source: FromModel}
	}
	if kept.Disputed || !earlier.Open() || c.far(kept.KW, own.KW) {
		return own
	}
	return kept
}

// outranks reports whether a lost command's first baseline shows that it had not kept another.
func (b Baseline) outranks(other Frozen) bool {
	if b.GivenKW > 0 {
		return b.GivenKW != other.KW
	}
	return b.First && b.KW != other.own().KW
}

func (b Baseline) frozen() Frozen {
	fresh := Frozen{KW: b.KW, Source: FromModel, Readiness: b.Readiness, Makeup: b.Makeup}
	if b.Measured {
		fresh.Source = FromMeter
	}
	if b.GivenKW > 0 {
		return Frozen{KW: b.GivenKW, Source: FromContract, SiteKW: fresh.KW, SiteSource: fresh.Source, Readiness: b.Readiness, Makeup: b.Makeup}
	}
	return fresh
}

// runningWhenAsked is the running commands, and also those whose release ended while a new command waited to be recorded.
// The new command's baseline is measured up to its first try.
func (s *State) runningWhenAsked(c *Command, e Entry) []*Command {
	running := s.running()
	if e.Submit == nil || e.before(5) || c.WaitedS == 0 {
		return running
	}
	askedAt := e.AskedAt(e.At)
	for i := range s.Commands {
		if other := &s.Commands[i]; other.Started() && other.ReleasedAt().After(askedAt) && !slices.Contains(running, other) {
			running = append(running, other)
		}
	}
	slices.SortStableFunc(running, func(a, b *Command) int { return a.StartedAt.Compare(b.StartedAt) })
	return running
}

// predecessor is the command whose baseline a new command inherits, or nil. That is the latest cut. With no cut, it is
// the lowest ceiling that has held the site's power down ever since its baseline was frozen.
func predecessor(running []*Command, e Entry) (ceiling *Command) {
	site := e.Baseline
	for _, c := range slices.Backward(running) {
		switch {
		case c.LimitKW == nil, site.HeldBackS == nil && !c.slack(e):
			return c
		case site.HeldBackS == nil || *site.HeldBackS == 0 || c.outdated(e.At, site) || c.Baseline.own().shownKW(site) < site.KW:
		case ceiling == nil || *c.LimitKW < *ceiling.LimitKW:
			ceiling = c
		}
	}
	return ceiling
}

// shownKW is a ceiling's baseline as the meter would have given it.
func (f Frozen) shownKW(site Baseline) float64 {
	if f.Source == FromModel {
		return f.KW + site.CeilingLacksKW
	}
	return f.KW
}

// outdated reports whether the site has run free since a ceiling's baseline was frozen. A ceiling may stand for years.
func (c *Command) outdated(now time.Time, site Baseline) bool {
	return site.HeldBackS != nil && now.Sub(c.StartedAt).Seconds()*c.ClockScale > *site.HeldBackS+plan.DefaultBaselineS
}

// standingBaselineKW is the baseline from which a started command is steered and judged now. That is its frozen baseline,
// except for a ceiling whose baseline no longer describes the site. A ceiling asks only that power stay under it.
func (c *Command) standingBaselineKW(now time.Time, site Baseline) float64 {
	if c.LimitKW == nil || site.KW <= 0 || c.rampedKW(now) > c.allowedKW(now) {
		return c.Baseline.KW
	}
	recentKW := min(site.KW, *c.LimitKW)
	if c.outdated(now, site) {
		return recentKW
	}
	return max(c.Baseline.KW, recentKW)
}

// mostUncutKW is the most that the site could be drawing with no command: what it draws, and the deepest cut asked.
func mostUncutKW(running []*Command, e Entry) float64 {
	if e.Baseline.KW <= 0 {
		return math.Inf(1)
	}
	cutKW := 0.0
	for _, c := range running {
		cutKW = max(cutKW, c.TargetKW()*(1+c.margin()))
	}
	return e.Baseline.KW + cutKW
}

func (c *Command) far(baselineKW, siteKW float64) bool {
	if c.LimitKW != nil {
		return Far(baselineKW, siteKW, math.Inf(1))
	}
	return Far(baselineKW, siteKW, *c.CutKW)
}

// own is the site's own baseline, whatever was given.
func (f Frozen) own() Frozen {
	return Frozen{
		KW: cmp.Or(f.SiteKW, f.KW), Source: cmp.Or(f.SiteSource, f.Source), InheritedFrom: f.InheritedFrom, Readiness: f.Readiness, Makeup: f.Makeup,
	}
}

// slack guesses, for an entry with no HeldBackS, whether the command is a ceiling that the site is well under anyway.
func (c *Command) slack(e Entry) bool {
	const settledS, slackShare = plan.DefaultReleaseS + plan.DefaultBaselineS, 0.95
	settled := c.Baseline.InheritedFrom == "" || c.SinceStartS(e.At) > settledS
	if c.LimitKW == nil || !settled || e.Baseline.KW <= 0 {
		return false
	}
	aimKW := *c.LimitKW - c.margin()*max(c.TargetKW(), 0)
	return e.Baseline.KW < aimKW*slackShare
}
