package command

import (
	"reflect"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A command on a feed is a ceiling from its Start to its End. It has no baseline, so nothing need be recorded for it to start,
// and it has no part in the site's commands but to share their ids. It is kept in State.FeedCommands.

// validateFeed refuses what has no meaning on a feed.
func (r Request) validateFeed() error {
	plain := Request{
		ID: r.ID, Feed: r.Feed, LimitKW: r.LimitKW, ForS: r.ForS, StartAt: r.StartAt,
		Replaces: r.Replaces, Alongside: r.Alongside, ReleaseS: r.ReleaseS, Note: r.Note,
	}
	switch {
	case r.Feed == "":
		return nil
	case !idPattern.MatchString(r.Feed):
		return invalid("feed is not a feed's name")
	case r.CutKW != nil:
		return invalid("a feed takes a ceiling and not a cut: give limit_kw, or --limit")
	case !reflect.DeepEqual(r, plain):
		return invalid("a feed's ceiling takes no baseline, margin or ramp")
	}
	return nil
}

// AllCommands lists the site's commands and the feeds', in the order in which they were recorded.
func (s *State) AllCommands() []Command {
	all := make([]Command, 0, len(s.Commands)+len(s.FeedCommands))
	feeds := s.FeedCommands
	for _, c := range s.Commands {
		for len(feeds) > 0 && feeds[0].RecordedAt.Before(c.RecordedAt) {
			all, feeds = append(all, feeds[0]), feeds[1:]
		}
		all = append(all, c)
	}
	return append(all, feeds...)
}

// findAny is find, among the feeds' commands too.
func (s *State) findAny(id string) *Command {
	if at := slices.IndexFunc(s.FeedCommands, func(c Command) bool { return c.ID == id }); at >= 0 {
		return &s.FeedCommands[at]
	}
	return s.find(id)
}

// submitOnFeed records a new command whose Start and End are set.
func (s *State) submitOnFeed(c Command, e Entry) (Result, error) {
	if err := s.checkOnFeed(&c, e); err != nil {
		return Result{}, err
	}
	if named := s.findAny(c.Replaces); named != nil && named.Outcome == Scheduled {
		named.finish(Replaced, Entry{At: e.At}, c.ID)
	}
	if at := slices.IndexFunc(s.FeedCommands, func(old Command) bool { return !old.limitsFeedAfter(e.At) }); at >= 0 && len(s.FeedCommands) >= MaxCommands {
		s.Retired = append(s.Retired, s.FeedCommands[at])
		s.FeedCommands = slices.Delete(s.FeedCommands, at, at+1)
	}
	s.FeedCommands = append(s.FeedCommands, c)
	s.advanceFeeds(e.At)
	return Result{Command: s.FeedCommands[len(s.FeedCommands)-1]}, nil
}

func (s *State) checkOnFeed(c *Command, e Entry) error {
	named, open := s.findAny(c.Replaces), 0
	for i := range s.FeedCommands {
		other := &s.FeedCommands[i]
		if other.Open() {
			open++
		}
		if other != named && c.meets(other) && !c.covers(other) {
			return conflict("this would weaken or shorten the command %q on the same feed; to do that, name it in replaces", other.ID)
		}
	}
	switch {
	case !c.End.After(e.At):
		return invalid("it would end at %s, which has passed", c.End.Format(time.RFC3339))
	case c.Start.Sub(e.At) > MaxLead:
		return invalid("start_at is more than a year ahead")
	case c.Replaces != "" && (named == nil || named.Feed != c.Feed || !named.Open()):
		return conflict("replaces names %q, which is not scheduled or in force on the feed %s", c.Replaces, c.Feed)
	case open >= MaxOpen:
		return conflict("%d commands on feeds are already open; release some first", MaxOpen)
	}
	return s.checkAssumed(e)
}

// meets reports whether another command would be in force on the same feed when this one starts, and neither runs alongside.
func (c *Command) meets(other *Command) bool {
	return other.Feed == c.Feed && other.Open() && !other.Start.After(c.Start) && c.Start.Before(other.End) && !c.Alongside && !other.Alongside
}

// covers reports whether a ceiling is at least as low as another, and ends no sooner.
func (c *Command) covers(other *Command) bool {
	return *c.LimitKW <= *other.LimitKW && !c.End.Before(other.End)
}

// advanceFeeds gives the feeds' commands the outcomes that they have by a time.
func (s *State) advanceFeeds(now time.Time) {
	for i := range s.FeedCommands {
		c := &s.FeedCommands[i]
		if c.Outcome != Scheduled || now.Before(c.Start) {
			continue
		}
		c.Outcome, c.StartedAt = Active, c.Start
		for j := range s.FeedCommands {
			other := &s.FeedCommands[j]
			named := other.ID == c.Replaces && other.openAt(c.Start)
			if named || j != i && other.Outcome == Active && c.meets(other) && c.covers(other) {
				other.finish(Replaced, Entry{At: c.Start}, c.ID)
			}
		}
	}
	for i := range s.FeedCommands {
		if c := &s.FeedCommands[i]; c.Outcome == Active && !now.Before(c.End) {
			c.Outcome = Completed
		}
	}
}

// feedsLapsed reports whether advanceFeeds would change anything.
func (s *State) feedsLapsed(now time.Time) bool {
	return slices.ContainsFunc(s.FeedCommands, func(c Command) bool {
		return c.Outcome == Scheduled && !now.Before(c.Start) || c.Open() && !now.Before(c.End)
	})
}

// limitsFeedAfter reports whether the command is open, or its release is not over by a time.
func (c *Command) limitsFeedAfter(at time.Time) bool { return c.Open() || at.Before(c.ReleasedAt()) }

// FeedOrders lists the feeds' ceilings that are scheduled, in force or being released. nowS is the planner's reading of now.
func (s *State) FeedOrders(now time.Time, nowS float64) (orders []plan.FeedOrder) {
	for i := range s.FeedCommands {
		c := &s.FeedCommands[i]
		if !c.Open() && (!c.Started() || c.Outcome == Replaced) || !now.Before(c.End.Add(c.Real(c.ReleaseSpanS()))) {
			continue
		}
		order := plan.FeedOrder{CommandID: c.ID, Feed: c.Feed, LimitKW: *c.LimitKW, StartS: nowS - c.SinceStartS(now), ReleaseS: c.ReleaseSpanS()}
		order.EndS = nowS + c.End.Sub(now).Seconds()*c.ClockScale
		if c.Started() { // A leader with a slow clock must not lift a ceiling that has started.
			order.StartS = min(order.StartS, nowS)
		}
		orders = append(orders, order)
	}
	return orders
}
