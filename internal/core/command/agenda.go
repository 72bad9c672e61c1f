package command

import (
	"cmp"
	"hash/fnv"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Start says that a scheduled command took effect, perhaps long ago, while nobody could record it.
// Its JSON form is a stored format.
type Start struct {
	ID       string    `json:"id"`
	At       time.Time `json:"at"`
	Baseline Baseline  `json:"baseline"`
	// Recalled is set if this only gives a command the baseline that it had before a recovery lost it.
	Recalled bool `json:"recalled,omitempty"`
}

// Agenda is a copy of the part of a State that plans are made from. Its holder may let time pass in it.
type Agenda struct {
	State
	// Digest is the same for two states that have had the same commands, releases and cordons. Its high bits are the count
	// of Changes, and its low plan.HashBits are a hash.
	Digest uint64
}

// Includes reports whether the agenda has every change that a plan was made from. More changes prove nothing
// if they are of a history that a recovery has left behind.
func (a Agenda) Includes(epoch, digest uint64, marks plan.Marks) bool {
	own, other := plan.History{Changes: a.Changes, Marks: a.Marks}, plan.History{Changes: plan.ChangesIn(digest), Marks: marks}
	return a.Epoch >= epoch && (a.Digest == digest || own.Changes > other.Changes && !own.Lacks(other))
}

// Agenda copies the commands that may still matter, and the cordons.
func (s *State) Agenda() Agenda {
	a := Agenda{State: State{Running: slices.Clone(s.Running), Cordons: slices.Clone(s.Cordons), Changes: s.Changes}}
	a.Epoch, a.Restored, a.Marks, a.Guess, a.Rests = s.Epoch, s.Restored, s.Marks, s.Guess, s.Rests
	var acts []byte
	lenders := s.lenders()
	for i := range s.Commands {
		c := &s.Commands[i]
		acts = append(append(acts, c.ID...), 0)
		if c.Outcome == Released || c.Outcome == Cancelled {
			acts = append(acts, 0)
		}
		if c.Waiting() || slices.Contains(s.Running, c.ID) || lenders[c.ID] {
			a.Commands = append(a.Commands, *c)
		}
	}
	for _, c := range s.FeedCommands {
		acts = append(append(acts, c.ID...), 2)
		if c.Outcome == Released || c.Outcome == Cancelled {
			acts = append(acts, 2)
		}
		if c.mattersAfter(s.FeedCommands[len(s.FeedCommands)-1].RecordedAt) {
			a.FeedCommands = append(a.FeedCommands, c)
		}
	}
	for _, cordon := range s.Cordons {
		acts = append(append(acts, cordon.Selector...), 1)
	}
	digest := fnv.New32a()
	digest.Write(acts)
	a.Digest = s.Changes<<plan.HashBits | uint64(digest.Sum32())
	return a
}

// Waiting reports whether a Start can still be recorded for the command. One that seemed
// missed may have been delivered by the routers alone, or have been judged by a wrong clock.
func (c Command) Waiting() bool { return c.Outcome == Scheduled || c.Outcome == Missed }

// SkewS is how far the clocks of two nodes may differ.
const SkewS = 2

// Takes reports whether a Start would change the command. A start that is clearly earlier than the recorded one replaces
// it, since the leader that recorded the later start measured its baseline on a site that was already cut.
func (c Command) Takes(start Start) bool {
	earlier := (c.Outcome == Active || c.Outcome == Replaced && c.Started()) && start.Baseline.HeldBackS != nil && start.At.Before(c.StartedAt.Add(-c.Real(SkewS)))
	return (c.Waiting() || earlier) && start.At.Before(c.End)
}

// Advance applies the known starts, starts any other command that is due by now, and returns the starts that it added.
func (a *Agenda) Advance(now time.Time, known []Start, baseline func(windowS float64) Baseline) (added []Start) {
	for _, start := range known {
		a.begin(start)
	}
	for i := range a.Commands {
		if c := &a.Commands[i]; c.Outcome == Missed && c.EndedBy == "" { // With no leader, no entry reopens it.
			c.Outcome = Scheduled
		}
	}
	var site Baseline
	if a.Lapsed(now) {
		site = baseline(plan.DefaultBaselineS)
	}
	a.expire(now, site)
	for due, windowS := a.Due(now); due; due, windowS = a.Due(now) {
		next := a.nextToStart(now)
		start := Start{ID: next.ID, At: now, Baseline: baseline(windowS)}
		a.begin(start)
		if !next.Started() {
			break // there is no baseline yet
		}
		added = append(added, start)
	}
	return added
}

// Rebase applies a Start that is Recalled, and reports whether that changed anything.
func (s *State) Rebase(start Start) bool {
	c := s.find(start.ID)
	if c == nil || !c.Started() || c.Baseline.InheritedFrom != "" && !start.Baseline.outranks(c.Baseline) {
		return false
	}
	old, first := c.Baseline, c.heldTo(start.Baseline.frozen())
	if first.KW == old.KW && first.Disputed == old.Disputed {
		return false
	}
	c.Baseline = first
	// InheritedFrom names the command that first froze a baseline. Commands that inherited the old baseline through c now
	// inherit from c.
	for i := range s.Commands {
		other := &s.Commands[i]
		source := other.Baseline.InheritedFrom
		if source != "" && source == old.InheritedFrom && source != other.BaselineOf && other.StartedAt.After(c.StartedAt) {
			other.Baseline.InheritedFrom = c.ID
		}
	}
	s.updateInherited(c, old)
	return true
}

// begin puts a command in force as of its start.
func (s *State) begin(start Start) {
	if start.Recalled {
		s.Rebase(start)
		return
	}
	c := s.find(start.ID)
	if c == nil || !c.Takes(start) {
		return
	}
	if c.Started() {
		defer s.updateInherited(c, c.Baseline)
		if !c.Open() {
			s.refreeze(c, start)
			return
		}
		c.StartedAt, c.FromKW, c.Ahead = time.Time{}, 0, false
		s.Running = slices.DeleteFunc(s.Running, func(id string) bool { return id == c.ID })
	}
	s.expire(start.At, start.Baseline)
	c.Outcome = Scheduled
	// News of a start can come late, and must not undo those that followed it.
	var later []string
	i := slices.IndexFunc(s.running(), func(other *Command) bool { return other.StartedAt.After(start.At) })
	if i >= 0 {
		s.Running, later = s.Running[:i], slices.Clone(s.Running[i:])
	}
	s.start(c, Entry{At: start.At, Baseline: start.Baseline})
	s.Running = append(s.Running, later...)
}

// refreeze gives a command that has been replaced its true start and baseline, for its settlement and its successor.
func (s *State) refreeze(c *Command, start Start) {
	running := s.Running
	s.Running = slices.DeleteFunc(slices.Clone(running), func(id string) bool { return !s.find(id).StartedAt.Before(start.At) })
	if frozen := s.freeze(c, Entry{At: start.At, Baseline: start.Baseline}); frozen.KW > 0 {
		c.Baseline = frozen
	}
	c.StartedAt, s.Running = start.At, running
}

// updateInherited gives c's new baseline to each command that inherited the old one. A command that inherited only the
// site's own baseline, and not a contract's, again gets only that.
func (s *State) updateInherited(c *Command, old Frozen) {
	for i := range s.Commands {
		other := &s.Commands[i]
		if other.Baseline.InheritedFrom != c.ID || c.Baseline.KW <= 0 {
			continue
		}
		whole := other.Baseline.Source == old.Source && other.Baseline.SiteKW == old.SiteKW
		other.Baseline = c.Baseline
		if !whole {
			other.Baseline = c.Baseline.own()
		}
		other.Baseline.InheritedFrom = cmp.Or(c.Baseline.InheritedFrom, c.ID)
	}
}

// Next returns the first command that is scheduled.
func (s *State) Next() (next Command, found bool) {
	for i := range s.Commands {
		if c := &s.Commands[i]; c.Outcome == Scheduled && (!found || c.Start.Before(next.Start)) {
			next, found = *c, true
		}
	}
	return next, found
}
