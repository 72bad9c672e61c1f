package command

import (
	"slices"
	"time"
)

// The commands on feeds and those for areas follow the rules in this file. They have no baseline here, so time alone starts them.

func (c *Command) scoped() bool { return c.Feed != "" || c.Divided() }

// findAny is find, among the feeds' and the areas' commands too.
func (s *State) findAny(id string) *Command {
	for _, commands := range [...][]Command{s.FeedCommands, s.AreaCommands} {
		if at := slices.IndexFunc(commands, func(c Command) bool { return c.ID == id }); at >= 0 {
			return &commands[at]
		}
	}
	return s.find(id)
}

// submitScoped adds to a list a new command whose Start and End are set.
func (s *State) submitScoped(list *[]Command, c Command, e Entry) (Result, error) {
	commands := *list
	if err := s.checkScoped(commands, &c, e); err != nil {
		return Result{}, err
	}
	if named := s.findAny(c.Replaces); named != nil && named.Outcome == Scheduled {
		named.finish(Replaced, Entry{At: e.At}, c.ID)
	}
	if at := slices.IndexFunc(commands, func(old Command) bool { return !old.mattersAfter(e.At) }); at >= 0 && len(commands) >= MaxCommands {
		s.Retired = append(s.Retired, commands[at])
		commands = slices.Delete(commands, at, at+1)
	}
	commands = append(commands, c)
	advanceScoped(commands, e.At)
	*list = commands
	return Result{Command: commands[len(commands)-1]}, nil
}

func (s *State) checkScoped(commands []Command, c *Command, e Entry) error {
	kind, name := "feed", c.Feed
	if c.Divided() {
		kind, name = "area", c.Area
	}
	var named *Command
	open := 0
	for i := range commands {
		other := &commands[i]
		if other.Open() {
			open++
		}
		if other.ID == c.Replaces {
			named = other
		} else if c.meets(other) && !c.covers(other) {
			return conflict("this would weaken or shorten the command %q on the same %s; to do that, name it in replaces", other.ID, kind)
		}
	}
	switch {
	case !c.End.After(e.At):
		return invalid("it would end at %s, which has passed", c.End.Format(time.RFC3339))
	case c.Start.Sub(e.At) > MaxLead:
		return invalid("start_at is more than a year ahead")
	case c.Replaces != "" && (named == nil || !c.sharesScope(named) || !named.Open()):
		return conflict("replaces names %q, which is not scheduled or in force on the %s %s", c.Replaces, kind, name)
	case open >= MaxOpen && (c.Start.After(e.At) || e.before(7)):
		return conflict("%d commands on %ss are already open; release some first", MaxOpen, kind)
	}
	return s.checkAssumed(e)
}

func (c *Command) sharesScope(other *Command) bool {
	return other.Feed == c.Feed && other.Area == c.Area
}

// inForceAtStartOf reports whether the command would be in force on the same feed or area when next starts.
func (c *Command) inForceAtStartOf(next *Command) bool {
	return next.sharesScope(c) && c.Open() && !c.Start.After(next.Start) && next.Start.Before(c.End)
}

// meets reports whether another command would be in force when this one starts, and is one that it may replace unnamed.
func (c *Command) meets(other *Command) bool {
	return other.inForceAtStartOf(c) && c.mayEndUnnamed(other)
}

// covers reports whether a command is at least as deep as another, and ends no sooner. With no baseline, a cut and a ceiling cannot be compared.
func (c *Command) covers(other *Command) bool {
	return (c.CutKW == nil) == (other.CutKW == nil) && !c.weakens(*other, 0) && !c.End.Before(other.End)
}

// advanceScoped gives commands the outcomes that they have by a time.
func advanceScoped(commands []Command, now time.Time) {
	for i := range commands {
		c := &commands[i]
		if c.Outcome != Scheduled || now.Before(c.Start) {
			continue
		}
		c.Outcome, c.StartedAt = Active, c.Start
		for j := range commands {
			other := &commands[j]
			named := other.ID == c.Replaces && other.openAt(c.Start)
			if named || j != i && other.Outcome == Active && c.meets(other) && c.covers(other) {
				other.finish(Replaced, Entry{At: c.Start}, c.ID)
			}
		}
	}
	for i := range commands {
		if c := &commands[i]; c.Outcome == Active && !now.Before(c.End) {
			c.Outcome = Completed
		}
	}
}

// scopedLapsed reports whether advanceScoped would change anything.
func scopedLapsed(commands []Command, now time.Time) bool {
	return slices.ContainsFunc(commands, func(c Command) bool {
		return c.Outcome == Scheduled && !now.Before(c.Start) || c.Open() && !now.Before(c.End)
	})
}

// mattersAfter reports whether, at a time, the command is open, or its release is not over, or a site may still hold a part of it.
func (c *Command) mattersAfter(at time.Time) bool {
	return c.Open() || at.Before(c.ReleasedAt()) || c.mayBeHeld(at)
}

// Merged makes one list of two that are each in the order in which they were recorded.
func Merged(first, second []Command) []Command {
	all := make([]Command, 0, len(first)+len(second))
	for _, c := range first {
		for len(second) > 0 && second[0].RecordedAt.Before(c.RecordedAt) {
			all, second = append(all, second[0]), second[1:]
		}
		all = append(all, c)
	}
	return append(all, second...)
}
