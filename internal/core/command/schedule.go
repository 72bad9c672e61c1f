package command

import (
	"slices"
	"time"
)

// Due reports whether a command should start, and over what window its baseline should be taken.
func (s *State) Due(now time.Time) (due bool, windowS float64) {
	if next := s.nextToStart(now); next != nil {
		return true, next.WindowS()
	}
	return false, 0
}

// Lapsed reports whether the leader should record an entry that only lets time pass. That is so when a command's end has
// come, when one that began ahead has reached its start, or when one is Missed although its end is still to come.
func (s *State) Lapsed(now time.Time) bool {
	return scopedLapsed(s.FeedCommands, now) || scopedLapsed(s.AreaCommands, now) || slices.ContainsFunc(s.Commands, func(c Command) bool {
		return c.Open() && (!now.Before(c.End) || c.Ahead && !now.Before(c.Start)) || c.missedEarly(now)
	})
}

// displacedBy is the command that a new one would replace at its start even without naming it, or nil. It assumes that
// the command cancelled, which may be nil, never runs.
func (s *State) displacedBy(next *Command, now time.Time, cancelled *Command) *Command {
	var expected *Command
	at := next.Start
	for i := range s.Commands {
		c := &s.Commands[i]
		covers := c != cancelled && c.Open() && next.mayEndUnnamed(c) && (!c.pending() || !c.Start.After(at)) && at.Before(c.End)
		if covers && (expected == nil || !c.weakens(*expected, 0) || c.Replaces == expected.ID && at.After(now)) {
			expected = c
		}
	}
	return expected
}

// expire closes the commands whose end has come.
func (s *State) expire(now time.Time, site Baseline) {
	// A command that follows another back to back is started a moment late, and must still find its baseline.
	const lingerS = 5
	advanceScoped(s.FeedCommands, now)
	advanceScoped(s.AreaCommands, now)
	s.reachStarts(now)
	for i := range s.Commands {
		switch c := &s.Commands[i]; {
		case now.Before(c.End):
		case c.Outcome == Active:
			c.Outcome = Completed
			c.measureEnd(now, site)
		case c.Outcome == Scheduled:
			c.Outcome = Missed
		}
	}
	s.dropRunning(func(c *Command) bool {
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
	levelKW := (*Command).rampedKW
	if e.Baseline.HeldBackS == nil {
		levelKW = (*Command).allowedKW
	}
	if earlier := least(s.running(), e.At, levelKW); earlier != nil {
		powerKW := e.Baseline.PowerKW
		if c.Baseline.InheritedFrom != "" && c.LimitKW == nil {
			powerKW += e.Baseline.UncountedKW
		}
		c.FromKW = max(0, c.Baseline.KW-max(levelKW(earlier, e.At), powerKW))
	}
	c.SiteRampUpKWPerS = e.Baseline.RampUpKWPerS
	c.Yields = e.Baseline.HeldBackS != nil && c.RampDownKWPerS > 0
	c.Outcome, c.StartedAt, c.Ahead = Active, e.At, e.At.Before(c.Start)
	if !c.Ahead {
		s.takeOver(c, e)
	}
	s.Running = append(s.Running, c.ID)
}

// takeOver ends the commands that c replaces as it starts, and their releases.
func (s *State) takeOver(c *Command, e Entry) {
	replaceable := func(other *Command) bool { return other != c && other.Open() && other.End.After(e.At) }
	if named := s.find(c.Replaces); named != nil && replaceable(named) {
		named.finish(Replaced, e, c.ID)
	}
	if part := s.replacedPart(c); part != nil && replaceable(part) {
		part.finish(Replaced, e, c.ID)
		part.Origin.ReplacedBy = c.Origin.ID
	}
	if c.Alongside {
		return
	}
	s.dropRunning(func(other *Command) bool {
		weaker := c.weakens(*other, 0) || c.Yields && c.rampedKW(e.At) > other.rampedKW(e.At)
		if replaceable(other) && !other.pending() && c.mayEndUnnamed(other) && !other.End.After(c.End) && !weaker {
			other.finish(Replaced, e, c.ID)
		}
		return other != c && !other.Open() && other.RampUpKWPerS == 0
	})
}
