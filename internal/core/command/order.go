package command

import (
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
// counts a ceiling's figures from recent power once its own baseline no longer describes the site.
func (s *State) OrderAt(now time.Time, nowS float64, site Baseline) *plan.Order {
	order := s.orderOf(now, func(c *Command) *plan.Order {
		order := c.order(now, nowS)
		if kw := c.standingBaselineKW(now, site); kw != order.BaselineKW {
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

// orderOf prefers a cut in force to a deeper one's release, which then only leads up to it. A ceiling
// above the released command's baseline may never be reached, so it leaves that release alone, and only bounds it.
func (s *State) orderOf(now time.Time, describe func(*Command) *plan.Order) *plan.Order {
	running := s.running()
	deepest := least(running, now, (*Command).rampedKW)
	if deepest == nil {
		return nil
	}
	inForce := slices.DeleteFunc(running, func(c *Command) bool { return !c.inForce(now) })
	binding, active := deepest, least(inForce, now, (*Command).rampedKW)
	if active != nil && active.rampedKW(now) < deepest.Baseline.KW {
		binding = active
	}
	order := describe(binding)
	if deepest != binding {
		order.RampKW = deepest.allowedKW(now)
	}
	if active != nil && active != binding {
		order.ReleaseToKW = active.rampedKW(now)
	}
	for _, c := range inForce {
		if c != binding {
			order.Others = append(order.Others, describe(c))
		}
	}
	return order
}

func (c *Command) order(now time.Time, nowS float64) *plan.Order {
	atS := func(at time.Time) float64 { return nowS + at.Sub(now).Seconds()*c.ClockScale }
	order := &plan.Order{
		CommandID:      c.ID,
		StartS:         min(atS(c.StartedAt), nowS),
		EndS:           atS(c.End),
		BaselineKW:     c.Baseline.KW,
		CutKW:          c.TargetKW(),
		Margin:         c.margin(),
		RampDownKWPerS: c.RampDownKWPerS,
		ReleaseS:       c.ReleaseSpanS(),
		Ceiling:        c.LimitKW != nil,
		FreshBaseline:  c.Baseline.InheritedFrom == "" && c.Baseline.Source != FromContract,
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
func least(commands []*Command, at time.Time, levelKW func(*Command, time.Time) float64) (lowest *Command) {
	for _, c := range commands {
		if at.Before(c.ReleasedAt()) && (lowest == nil || levelKW(c, at) <= levelKW(lowest, at)) {
			lowest = c
		}
	}
	return lowest
}
