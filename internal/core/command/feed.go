package command

import (
	"reflect"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A command on a feed is a ceiling from its Start to its End. It has no baseline, so nothing need be recorded for it to
// start. It is kept in State.FeedCommands, apart from the site's commands, but its id must differ from theirs.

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
func (s *State) AllCommands() []Command { return Merged(s.Commands, s.FeedCommands) }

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
