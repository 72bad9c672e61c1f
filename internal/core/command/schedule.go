package command

import (
	"cmp"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Current returns the command in force or, failing that, the one being released.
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
	if !c.Open() {
		// A leader with a slow clock must not bring back a command that has ended.
		order.EndS = min(order.EndS, nowS)
	}
	return order
}

// Due reports whether the leader should record an entry that lets time pass.
// windowS is that of the baseline which the entry needs, or 0 if it needs none.
func (s *State) Due(now time.Time) (due bool, windowS float64) {
	if next := s.nextToStart(now); next != nil {
		if next.BaselineKW > 0 || s.current(now) != nil {
			return true, 0
		}
		return true, next.WindowS()
	}
	for i := range s.Commands {
		if c := &s.Commands[i]; c.Open() && !now.Before(c.End) {
			return true, 0
		}
	}
	return false, 0
}

func (s *State) current(now time.Time) *Command {
	if c := s.inForce(now); c != nil {
		return c
	}
	var last *Command
	for _, id := range s.Running {
		if c := s.find(id); now.Before(c.ReleasedAt()) && (last == nil || !c.End.Before(last.End)) {
			last = c
		}
	}
	return last
}

// inForce is the last to start of the active commands.
func (s *State) inForce(at time.Time) *Command {
	for _, id := range slices.Backward(s.Running) {
		if c := s.find(id); c.Outcome == Active && at.Before(c.End) {
			return c
		}
	}
	return nil
}

// expectedAt is the command that should be in force at a time, if nothing changes.
func (s *State) expectedAt(at, now time.Time) *Command {
	expected := s.inForce(at)
	if expected != nil && !at.After(now) {
		return expected
	}
	for i := range s.Commands {
		c := &s.Commands[i]
		covers := c.Outcome == Scheduled && !c.Start.After(at) && at.Before(c.End)
		if covers && (expected == nil || expected.Started() || !c.Start.Before(expected.Start)) {
			expected = c
		}
	}
	return expected
}

// expire closes the commands whose end has come.
func (s *State) expire(now time.Time) {
	for i := range s.Commands {
		switch c := &s.Commands[i]; {
		case now.Before(c.End):
		case c.Outcome == Active:
			c.Outcome = Completed
		case c.Outcome == Scheduled:
			c.Outcome = Missed
		}
	}
	s.Running = slices.DeleteFunc(s.Running, func(id string) bool {
		c := s.find(id)
		return !c.Open() && !now.Before(c.ReleasedAt())
	})
}

func (s *State) nextToStart(now time.Time) *Command {
	var next *Command
	for i := range s.Commands {
		if c := &s.Commands[i]; s.mayStart(c, now) && (next == nil || c.Start.Before(next.Start)) {
			next = c
		}
	}
	return next
}

// mayStart holds back a scheduled command while it would weaken one that was
// recorded after it, and that it therefore could not name.
func (s *State) mayStart(c *Command, now time.Time) bool {
	if c.Outcome != Scheduled || now.Before(c.Start) || !now.Before(c.End) {
		return false
	}
	other := s.inForce(now)
	return other == nil || other.ID == c.Replaces || !c.weakens(*other, 0)
}

// start puts a command in force, unless no baseline is known yet. An active
// command that outlasts it, and that it does not name, resumes afterwards.
func (s *State) start(c *Command, e Entry) {
	if c.Baseline = s.freeze(c, e); c.Baseline.KW <= 0 {
		c.Baseline = Frozen{}
		return
	}
	if named := s.find(c.Replaces); named != nil && named.Open() {
		named.finish(Replaced, e.At, c.ID)
	}
	s.Running = slices.DeleteFunc(s.Running, func(id string) bool {
		other := s.find(id)
		if other.Outcome == Active && !other.End.After(c.End) && !c.weakens(*other, 0) {
			other.finish(Replaced, e.At, c.ID)
		}
		return !other.Open()
	})
	c.Outcome, c.StartedAt = Active, e.At
	s.Running = append(s.Running, c.ID)
}

// freeze picks a baseline. During a command or its release the meter shows a
// site that is already cut, so that command's baseline is kept.
func (s *State) freeze(c *Command, e Entry) Frozen {
	earlier := s.current(e.At)
	switch {
	case c.BaselineKW > 0:
		return Frozen{KW: c.BaselineKW, Source: FromContract}
	case earlier != nil:
		kept := earlier.Baseline
		kept.InheritedFrom = cmp.Or(kept.InheritedFrom, earlier.ID)
		return kept
	case e.Baseline.Measured:
		return Frozen{KW: e.Baseline.KW, Source: FromMeter}
	default:
		return Frozen{KW: e.Baseline.KW, Source: FromModel}
	}
}
