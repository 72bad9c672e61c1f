package command

import (
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Current returns the command that binds: the deepest in force or, failing that, one being released.
func (s *State) Current(now time.Time) (Command, bool) {
	if c := s.current(now); c != nil {
		return *c, true
	}
	return Command{}, false
}

// Order is Current as the planner takes it, or nil. nowS is the planner's reading of now.
func (s *State) Order(now time.Time, nowS float64) *plan.Order {
	c := s.current(now)
	if c == nil {
		return nil
	}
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
	}
	if c.CutKW != nil {
		order.CutKW = *c.CutKW
	}
	if releasing := s.deepest(now, Command.ReleasedAt); releasing != c {
		order.RampKW = releasing.allowedKW(now)
	}
	if active := s.deepestActive(now); active != nil && active != c {
		order.ReleaseToKW = active.allowedKW(now)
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

// Due reports whether a command should start, and over what window its baseline should be taken.
func (s *State) Due(now time.Time) (due bool, windowS float64) {
	if next := s.nextToStart(now); next != nil {
		return true, next.WindowS()
	}
	return false, 0
}

// Lapsed reports whether a command's end has come, or the start of one that began ahead,
// so that the leader should record an entry that lets time pass.
func (s *State) Lapsed(now time.Time) bool {
	return slices.ContainsFunc(s.Commands, func(c Command) bool {
		return c.Open() && (!now.Before(c.End) || c.Ahead && !now.Before(c.Start))
	})
}

// current prefers an active cut to a deeper one's release, which then only leads
// up to it. A ceiling above the released command's baseline may never be reached,
// so it leaves that release alone, and only bounds it.
func (s *State) current(now time.Time) *Command {
	deepest := s.deepest(now, Command.ReleasedAt)
	if active := s.deepestActive(now); active != nil && active.allowedKW(now) < deepest.Baseline.KW {
		return active
	}
	return deepest
}

func (s *State) deepestActive(now time.Time) *Command {
	return s.deepest(now, func(c Command) time.Time {
		if !c.Open() {
			return time.Time{}
		}
		return c.End
	})
}

// deepest is the command that allows least power, among those that count until after now.
func (s *State) deepest(now time.Time, countsUntil func(Command) time.Time) *Command {
	var deepest *Command
	for _, id := range s.Running {
		c := s.find(id)
		if now.Before(countsUntil(*c)) && (deepest == nil || c.allowedKW(now) <= deepest.allowedKW(now)) {
			deepest = c
		}
	}
	return deepest
}

// expectedAt is the command that a new one starting at a time would replace, if nothing changes
// but that cancelled, which may be nil, never runs.
func (s *State) expectedAt(at, now time.Time, cancelled *Command) *Command {
	var expected *Command
	for i := range s.Commands {
		c := &s.Commands[i]
		covers := c != cancelled && c.Open() && !c.Alongside && (!c.pending() || !c.Start.After(at)) && at.Before(c.End)
		if covers && (expected == nil || !c.weakens(*expected, 0) || c.Replaces == expected.ID && at.After(now)) {
			expected = c
		}
	}
	return expected
}

// expire closes the commands whose end has come. powerKW is the site's now, or 0.
func (s *State) expire(now time.Time, powerKW float64) {
	// A command that follows another back to back is started a moment late, and must still find its baseline.
	const lingerS = 5
	s.reachStarts(now)
	for i := range s.Commands {
		switch c := &s.Commands[i]; {
		case now.Before(c.End):
		case c.Outcome == Active:
			c.Outcome = Completed
			c.measureEnd(now, powerKW)
		case c.Outcome == Scheduled:
			c.Outcome = Missed
		}
	}
	s.Running = slices.DeleteFunc(s.Running, func(id string) bool {
		c := s.find(id)
		return !c.Open() && !now.Before(c.ReleasedAt()) && now.After(c.End.Add(c.Real(lingerS)))
	})
}

func (s *State) nextToStart(now time.Time) *Command {
	var next *Command
	for i := range s.Commands {
		if c := &s.Commands[i]; c.due(now) && (next == nil || c.Start.Before(next.Start)) {
			next = c
		}
	}
	return next
}

func (c *Command) due(now time.Time) bool {
	return c.Outcome == Scheduled && !now.Before(c.Start) && now.Before(c.End)
}

// start puts a command in force, unless no baseline is known yet. It never
// weakens or shortens a command that it does not name, as a scheduled one could
// if the other was recorded later: both then stay active.
func (s *State) start(c *Command, e Entry) {
	c.Baseline = s.freeze(c, e)
	if c.Baseline.KW <= 0 {
		c.Baseline = Frozen{}
		return
	}
	if earlier := s.deepest(e.At, Command.ReleasedAt); earlier != nil {
		c.FromKW = max(0, c.Baseline.KW-max(earlier.allowedKW(e.At), e.Baseline.PowerKW))
	}
	c.Ahead = e.At.Before(c.Start)
	if !c.Ahead {
		s.takeOver(c, e)
	}
	c.Outcome, c.StartedAt = Active, e.At
	s.Running = append(s.Running, c.ID)
}

// takeOver ends the commands that one replaces as it starts, and their releases.
func (s *State) takeOver(c *Command, e Entry) {
	replaceable := func(other *Command) bool { return other != c && other.Open() && other.End.After(e.At) }
	if named := s.find(c.Replaces); named != nil && replaceable(named) {
		named.finish(Replaced, e, c.ID)
	}
	if c.Alongside {
		return
	}
	s.Running = slices.DeleteFunc(s.Running, func(id string) bool {
		other := s.find(id)
		if replaceable(other) && !other.pending() && !other.Alongside && !other.End.After(c.End) && !c.weakens(*other, 0) {
			other.finish(Replaced, e, c.ID)
		}
		return other != c && !other.Open() && other.RampUpKWPerS == 0
	})
}
