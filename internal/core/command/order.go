package command

import (
	"math"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Current returns the command that binds: the one in force that allows least power now or, failing that, one being released.
func (s *State) Current(now time.Time) (Command, bool) {
	if order := s.Order(now, 0); order != nil {
		return *s.find(order.CommandID), true
	}
	return Command{}, false
}

// Order is Current as the planner takes it, with the others in force, or nil. nowS is the planner's reading of now.
func (s *State) Order(now time.Time, nowS float64) *plan.Order {
	return s.orderOf(now, func(c *Command) *plan.Order { return c.order(now, nowS) })
}

// OrderAt is Order for a site with that recent power. It has the baseline that the next cut would get, and
// steers and judges a ceiling from recent power once its own baseline no longer describes the site.
func (s *State) OrderAt(now time.Time, nowS float64, site Baseline) *plan.Order {
	order := s.orderOf(now, func(c *Command) *plan.Order {
		order := c.order(now, nowS)
		if kw := c.standingBaselineKW(now, site); kw != order.BaselineKW {
			order.MovedKW = kw - order.BaselineKW
			order.BaselineKW, order.CutKW, order.RampDownKWPerS = kw, kw-*c.LimitKW, 0
		}
		return order
	})
	if order != nil {
		next := Command{Request: Request{CutKW: new(LeastPositive)}, Vetted: true}
		order.NextBaselineKW = s.kept(&next, Entry{At: now, Baseline: site}).KW
	}
	return order
}

func (s *State) orderOf(now time.Time, describe func(*Command) *plan.Order) *plan.Order {
	order, running := s.binding(now, describe)
	for _, c := range running {
		if c.inForce(now) && c.ID != order.CommandID {
			order.Others = append(order.Others, describe(c))
		}
	}
	return order
}

// binding returns the order of the command that binds. A cut in force is preferred to the release of a deeper one, which
// then only ramps up to the cut. But a ceiling above the released command's baseline may never be reached, so that
// release stays the order, and the ceiling only bounds it.
func (s *State) binding(now time.Time, describe func(*Command) *plan.Order) (order *plan.Order, running []*Command) {
	running = s.running()
	deepest, active := lowest(running, now)
	switch {
	case deepest == nil:
		return nil, nil
	case active == nil || active == deepest:
		order = describe(deepest)
	case active.rampedKW(now) < deepest.Baseline.KW:
		order = describe(active)
		order.RampKW = deepest.allowedKW(now)
	default:
		order = describe(deepest)
		order.ReleaseToKW = active.rampedKW(now)
	}
	return order, running
}

// lowest returns the command that allows the least power at a time, first among all that run and then among those in
// force. Either may be nil.
func lowest(running []*Command, at time.Time) (deepest, active *Command) {
	inForce := slices.DeleteFunc(slices.Clone(running), func(c *Command) bool { return !c.inForce(at) })
	return least(running, at, (*Command).rampedKW), least(inForce, at, (*Command).rampedKW)
}

func (c *Command) order(now time.Time, nowS float64) *plan.Order {
	atS := func(at time.Time) float64 { return nowS + at.Sub(now).Seconds()*c.ClockScale }
	order := &plan.Order{
		CommandID:      c.ID,
		StartS:         min(atS(c.StartedAt), nowS),
		WaitedS:        c.WaitedS,
		EndS:           atS(c.End),
		BaselineKW:     c.Baseline.KW,
		CutKW:          c.TargetKW(),
		GivenBaseline:  c.Baseline.Source == FromContract,
		KeptBaseline:   c.Baseline.InheritedFrom != "",
		Makeup:         c.Baseline.Makeup,
		WindowS:        c.WindowS(),
		Margin:         c.margin(),
		RampDownKWPerS: c.RampDownKWPerS,
		ReleaseS:       c.ReleaseSpanS(),
		Modelled:       c.Baseline.Source == FromModel,
		Ceiling:        c.LimitKW != nil,
		FreshBaseline:  c.Baseline.InheritedFrom == "" && c.Baseline.Source != FromContract,
	}
	if c.Baseline.SiteSource == FromModel && c.Baseline.Source == FromContract {
		order.SiteKW = c.Baseline.SiteKW
	}
	if c.Baseline.Disputed && c.Baseline.SiteSource == FromModel {
		order.DisputedKW = c.BaselineKW
	}
	if c.CutKW != nil {
		order.CutKW = *c.CutKW
	}
	if c.RampDownKWPerS > 0 {
		order.StartS -= c.FromKW / c.RampDownKWPerS
	}
	order.DueS = order.StartS
	if c.StartedAt.Before(c.Start) {
		order.DueS = max(atS(c.Start), order.StartS)
	}
	if !c.Open() {
		// A leader with a slow clock must not bring back a command that has ended.
		order.EndS = min(order.EndS, nowS)
	}
	return order
}

// running returns the commands that Running names.
func (s *State) running() []*Command {
	place := make(map[string]int, len(s.Running))
	for at, id := range s.Running {
		place[id] = at
	}
	running := make([]*Command, len(s.Running))
	for i := range s.Commands {
		if at, found := place[s.Commands[i].ID]; found {
			running[at] = &s.Commands[i]
		}
	}
	return running
}

// least is the last of the commands with the lowest level at a time, among those whose release is not over, or nil.
func least(commands []*Command, at time.Time, levelKW func(*Command, time.Time) float64) (found *Command) {
	leastKW := math.Inf(1)
	for _, c := range commands {
		if !c.inForce(at) && !at.Before(c.ReleasedAt()) {
			continue
		}
		if kw := levelKW(c, at); kw <= leastKW {
			found, leastKW = c, kw
		}
	}
	return found
}

// dropRunning removes from Running each command for which over is true. It calls over in Running's order.
func (s *State) dropRunning(over func(*Command) bool) {
	kept := s.Running[:0]
	for _, c := range s.running() {
		if !over(c) {
			kept = append(kept, c.ID)
		}
	}
	s.Running = kept
}
