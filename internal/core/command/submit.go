package command

import (
	"cmp"
	"reflect"
	"slices"
	"time"
)

func (s *State) submit(e Entry) (Result, error) {
	request := *e.Submit
	if err := request.Validate(); err != nil {
		return Result{}, err
	}
	if known := s.findAny(request.ID); known != nil && e.Origin.Giver == "" {
		return known.Resubmit(request)
	}
	c := e.command()
	switch {
	case c.IsPart():
		return s.submitPart(c, e)
	case len(e.Parts) > 0:
		return s.submitForArea(c, e)
	case c.Feed != "":
		return s.submitScoped(&s.FeedCommands, c, e)
	}
	return s.submitOnSite(c, e)
}

// command is the new command that an entry submits, with its Start and End set.
func (e Entry) command() Command {
	c := Command{Request: *e.Submit, By: e.By, RecordedAt: e.At, ClockScale: e.ClockScale, Vetted: e.Vetted, Outcome: Scheduled, Start: e.At}
	c.StartAt, c.Warning, c.Origin = c.StartAt.UTC(), e.Warning, e.Origin
	if e.since(8) {
		c.Format = e.format()
	}
	if c.StartAt.After(e.At) && !c.Origin.begun(c.StartAt) {
		c.Start = c.StartAt
	}
	c.End = c.plannedEnd()
	return c
}

// submitOnSite records a new command for the whole site, whose Start and End are set.
func (s *State) submitOnSite(c Command, e Entry) (Result, error) {
	c.WaitedS = e.waitedS()
	if err := cmp.Or(s.checkAssumed(e), s.checkBaseline(c, e), s.check(c, e)); err != nil {
		return Result{}, err
	}
	if named := s.cancelledBy(c, e); named != nil {
		named.finish(Replaced, e, c.ID)
	}
	s.retireOldest(e)
	s.Commands = append(s.Commands, c)
	recorded := &s.Commands[len(s.Commands)-1]
	if recorded.due(e.At) {
		s.start(recorded, e)
	}
	return Result{Command: *recorded}, nil
}

// cancelledBy is the scheduled command that a new one names, and so cancels, or nil. One in force runs until the new one starts.
func (s *State) cancelledBy(c Command, e Entry) *Command {
	named := s.find(c.Replaces)
	if named == nil || !named.pending() {
		return nil
	}
	if postpones := named.Start.Before(c.Start) && c.Start.After(e.At); postpones && e.before(4) {
		return nil
	}
	return named
}

// Resubmit answers a request that has the command's id.
func (c Command) Resubmit(request Request) (Result, error) {
	request.StartAt = request.StartAt.UTC()
	if !reflect.DeepEqual(c.Request, request) {
		return Result{}, conflict("the id %q was already used for a different command", request.ID)
	}
	return Result{Command: c, Repeat: true}, nil
}

// check says why a new command cannot be recorded.
func (s *State) check(c Command, e Entry) error {
	switch {
	case !c.End.After(e.At):
		return invalid("it would end at %s, which has passed", c.End.Format(time.RFC3339))
	case c.Start.Sub(e.At) > MaxLead:
		return invalid("start_at is more than a year ahead")
	case c.Replaces != "" && s.findAny(c.Replaces) == nil:
		return conflict("replaces names %q, but no command has that id", c.Replaces)
	case c.Replaces != "" && s.find(c.Replaces) == nil:
		return conflict("replaces names %q, which is on a feed or an area; release it instead", c.Replaces)
	case c.Replaces != "" && e.since(5) && !c.IsPart() && !s.Replaceable(c.Replaces, e.At):
		return conflict("replaces names %q, which is already %s; leave it out, or name one that is scheduled or in force",
			c.Replaces, s.find(c.Replaces).Outcome)
	case s.countOpen() >= MaxOpen && c.Start.After(e.At):
		return conflict("%d commands are already scheduled; release some first", MaxOpen)
	}
	var cancelled *Command
	if e.since(4) {
		cancelled = s.cancelledBy(c, e)
	}
	other := s.displacedBy(&c, e.At, cancelled)
	if other != nil && other.LimitKW != nil && c.due(e.At) && e.since(5) {
		c.Baseline = s.freeze(&c, e) // A ceiling may have outlived its own.
	}
	switch {
	case other == nil || other.ID == c.Replaces:
		return nil
	case c.weakens(*other, e.Baseline.KW):
		return conflict("this would weaken the command %q; to do that, name it in replaces", other.ID)
	case c.End.Before(other.End):
		return conflict("this would end before the command %q does, at %s; to do that, name it in replaces",
			other.ID, other.End.Format(time.RFC3339))
	}
	return nil
}

func (s *State) release(e Entry) (Result, error) {
	c, err := s.releasable(e)
	if err != nil {
		return Result{}, err
	}
	if c.Divided() && e.since(7) {
		return s.endCall(c, e), nil
	}
	if !c.Open() {
		if e.since(6) {
			s.noteLateRelease(c, e)
		}
		return Result{Command: *c, Repeat: true}, nil
	}
	if !c.pending() {
		c.finish(Released, e, e.By)
	} else {
		c.finish(Cancelled, e, e.By)
	}
	return Result{Command: *c}, nil
}

// pending reports whether the command is open, and its start has yet to be reached.
func (c *Command) pending() bool { return c.Outcome == Scheduled || c.Open() && c.Ahead }

func (c *Command) finish(outcome Outcome, e Entry, by string) {
	c.Outcome, c.End, c.EndedBy, c.Ahead = outcome, e.At, by, false
	if !c.scoped() {
		c.measureEnd(e.At, e.Baseline)
	}
}

func (s *State) countOpen() int {
	count := 0
	for i := range s.Commands {
		if s.Commands[i].Open() {
			count++
		}
	}
	return count
}

func (s *State) retireOldest(e Entry) {
	if len(s.Commands) < MaxCommands {
		return
	}
	finished := func(c Command) bool {
		guardsCall := c.declined() && e.At.Before(c.plannedEnd()) && e.since(7) // Its giver may yet send another revision.
		return !c.Open() && !slices.Contains(s.Running, c.ID) && !guardsCall
	}
	if i := slices.IndexFunc(s.Commands, finished); i >= 0 {
		s.Retired = append(s.Retired, s.Commands[i])
		s.Commands = slices.Delete(s.Commands, i, i+1)
	}
}
