package openadr

import (
	"cmp"
	"slices"
	"time"
)

// calledAt is when an event that says "now" was called, on the VTN's clock.
// An edit keeps that time, unless it is what made the event say "now", or it is a new call.
// The event as last polled tells which; a new leader goes by its commands, whose ids hold the time.
func (p *poller) calledAt(e event, records []record) time.Time {
	edited := e.changed()
	records = slices.DeleteFunc(slices.Clone(records), record.isWithdrawal)
	var was run
	before, known := p.events()[e.ID]
	if !known || before.unreadable != nil {
		before = p.lastNow[e.ID]
	}
	switch {
	case !before.called.IsZero() && before.changed().Equal(edited):
		return before.called
	case before.ID != "":
		was = p.runOf(before)
		e.called = was.called
	case len(records) > 0:
		e.called = lastCalled(records)
	default:
		e.called = cmp.Or(e.Created, e.Modified).Truncate(time.Millisecond)
		was = p.runOf(e)
		if !edited.Before(was.end) {
			return edited
		}
		return e.called
	}
	if e.called.IsZero() {
		return edited
	}
	records = slices.DeleteFunc(records, func(r record) bool { return r.interval.calledMS != e.called.UnixMilli() })
	if p.runOf(e).isNewCall(edited, was, records) {
		return edited
	}
	return e.called
}

// lastCalled is zero if the last of an event's commands was given its start.
func lastCalled(records []record) time.Time {
	if len(records) == 0 || records[len(records)-1].interval.calledMS == 0 {
		return time.Time{}
	}
	return time.UnixMilli(records[len(records)-1].interval.calledMS)
}

// run is all that one version of an event asks, from the time at which it was called.
type run struct {
	called, end time.Time
	asks        []directive
	// idle is set if the event is known to ask nothing.
	idle bool
}

func (p *poller) runOf(e event) run {
	t, _ := timetableOf(e, p.cfg.Grid.ClientName)
	if t.immediate.IsZero() {
		return run{}
	}
	from := t.immediate
	asks, err := directivesOf(e, t, p.cfg.Grid, from, from.Add(horizon))
	asks = slices.DeleteFunc(asks, directive.asksNothing)
	return run{called: from, end: t.end, asks: asks, idle: err == nil && len(asks) == 0}
}

// isNewCall judges an edit. r is the edited event, still counted from the earlier call, which had the given commands.
func (r run) isNewCall(edited time.Time, was run, records []record) bool {
	ranUntil := was.end
	for _, c := range records {
		if c.EndedBy != Sender {
			ranUntil = later(ranUntil, c.until)
		}
	}
	newValue, newInterval := false, false
	for _, d := range r.asks {
		newValue = newValue || !slices.ContainsFunc(was.asks, func(old directive) bool { return old.what == d.what }) &&
			!slices.ContainsFunc(records, func(c record) bool { return c.what == d.what })
		newInterval = newInterval || !slices.ContainsFunc(was.asks, func(old directive) bool { return old.identity() == d.identity() }) &&
			!slices.ContainsFunc(records, func(c record) bool { return c.isOf(d) && c.until.Sub(d.whole.to).Abs() < rounding })
	}
	hasTimeLeft := edited.Before(r.end)
	switch {
	case was.idle && len(r.asks) > 0 && !r.asks[0].whole.from.After(r.called):
		return true
	case newValue && !hasTimeLeft:
		return true // Nobody changes the value of a time that has passed.
	case edited.Before(ranUntil), !newValue && justEnded(records, edited):
		return false
	default:
		return newInterval
	}
}

// justEnded reports whether an edit is the one that ended a run early, or corrects that one.
func justEnded(records []record, edited time.Time) bool {
	// The ledger's clock may be behind the VTN's.
	const skew = time.Minute
	if len(records) == 0 {
		return false
	}
	last := records[len(records)-1]
	return last.EndedBy == Sender && edited.Before(last.End.Add(skew))
}
