package openadr

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// calledAt is when an event that says "now" was called, on the VTN's clock.
// An edit keeps that time, unless it is what made the event say "now", or it
// asks for something new after the run is over. The event as last polled tells
// which; a new leader goes by the last command, whose id holds the time.
func (p *poller) calledAt(e event, commands []command.Command) time.Time {
	// The ledger's clock may be behind the VTN's.
	const skew = time.Minute
	edited := e.changed()
	var last command.Command
	for _, c := range commands {
		if eventOf(c) == e.ID {
			last = c
		}
	}
	var ranUntil time.Time
	before := p.events()[e.ID]
	switch {
	case !before.called.IsZero() && before.changed().Equal(edited):
		return before.called
	case before.ID != "" && before.unreadable == nil:
		t, _ := timetableOf(before, p.cfg.Grid.ClientName)
		e.called, ranUntil = t.immediate, t.end
	case last.ID != "":
		e.called, ranUntil = calledAtOf(last), last.End.Add(skew)
	default:
		e.called = cmp.Or(e.Created, e.Modified).Truncate(time.Millisecond)
	}
	if e.called.IsZero() {
		return edited
	}
	t, _ := timetableOf(e, p.cfg.Grid.ClientName)
	asked, _ := directivesOf(e, t, p.cfg.Grid, e.called, forever)
	if edited.Before(later(ranUntil, t.end)) || slices.ContainsFunc(asked, func(d directive) bool {
		return strings.HasPrefix(last.ID, d.stem())
	}) {
		return e.called
	}
	return edited
}
