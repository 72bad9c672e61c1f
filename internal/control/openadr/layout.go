package openadr

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"
)

// layout is the times and descriptors from which an event's reports are made. An event may be cancelled, rewritten or
// unlisted while reports are still owed, so the ledger keeps the layout for whoever leads then. Its JSON form is a stored
// format.
type layout struct {
	Created time.Time     `json:"created,omitzero"`
	Rows    []row         `json:"rows,omitempty"`
	Lap     time.Duration `json:"lap_ns,omitempty"`
	End     time.Time     `json:"end"`
	Implied bool          `json:"implied,omitempty"`
	// Asked are the event's descriptors, and Units the units of each.
	Asked []reportDescriptor `json:"asked"`
	Units []string           `json:"units"`
	// Cancelled is when a leader first saw the cancellation.
	Cancelled time.Time `json:"cancelled,omitzero"`
	// Replaced is when an edit did away with these series. Only the reports that were due by then are owed.
	Replaced time.Time `json:"replaced,omitzero"`
}

// row is Count slots of one length, back to back, whose ids count up.
type row struct {
	ID     int           `json:"id"`
	Count  int           `json:"count"`
	From   time.Time     `json:"from"`
	Length time.Duration `json:"length_ns"`
}

func (r row) slot(n int) slot {
	from := r.From.Add(time.Duration(n) * r.Length)
	return slot{span: span{from, from.Add(r.Length)}, id: r.ID + n}
}

func layoutOf(e event, site string) (layout, error) {
	t, err := timetableOf(e, site)
	l := layout{Created: e.Created.UTC(), Lap: t.lap, End: t.end.UTC(), Implied: t.implied, Asked: e.ReportDescriptors}
	for _, d := range l.Asked {
		l.Units = append(l.Units, e.reportUnits(d))
	}
	slices.SortStableFunc(t.slots, func(a, b slot) int { return a.from.Compare(b.from) }) // Reports fall due in order of time.
	for _, s := range t.slots {
		if last := len(l.Rows) - 1; last >= 0 {
			if next := l.Rows[last].slot(l.Rows[last].Count); next.id == s.id && next.from.Equal(s.from) && next.to.Equal(s.to) {
				l.Rows[last].Count++
				continue
			}
		}
		l.Rows = append(l.Rows, row{s.id, 1, s.from.UTC(), s.to.Sub(s.from)})
	}
	return l, err
}

// timetable is as it was planned, with no payloads.
func (l layout) timetable() timetable {
	t := timetable{lap: l.Lap, end: l.End, implied: l.Implied}
	for _, r := range l.Rows {
		for n := range r.Count {
			t.slots = append(t.slots, r.slot(n))
		}
	}
	return t
}

// end is when the layout ended, was cancelled or was replaced, or is to end.
func (l layout) end() time.Time {
	return earlier(l.End, earlier(cmp.Or(l.Cancelled, forever), cmp.Or(l.Replaced, forever)))
}

func (l layout) hasNoIntervals() bool { return l.Implied || len(l.Rows) == 0 }

func (l layout) isEndedEarly() bool { return !l.Cancelled.IsZero() || !l.Replaced.IsZero() }

func (l layout) start() time.Time {
	if len(l.Rows) == 0 {
		return time.Time{}
	}
	return l.Rows[0].From
}

func (l layout) beginsBy(at time.Time) bool {
	return len(l.Rows) == 0 || slices.ContainsFunc(l.Rows, func(r row) bool { return !r.From.After(at) })
}

func (m memos) layouts() map[string]layout {
	layouts := map[string]layout{}
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(m.stored)), maps.Keys(m.changed)) {
		var l layout
		if id, ok := strings.CutPrefix(key, layoutKey); ok && json.Unmarshal([]byte(m.get(key)), &l) == nil {
			layouts[id] = l
		}
	}
	return layouts
}

func (m memos) setLayout(eventID string, l layout) {
	text, _ := json.Marshal(l) // Only a year past 9999 fails, and nothing is then kept.
	m.set(layoutKey+eventID, string(text))
}

func (m memos) forgetLayout(eventID string) { m.set(layoutKey+eventID, "") }

// setAside keeps the series that an event had in was, and no longer has in is, until their reports are sent.
func (r *reporter) setAside(noted memos, e event, was, is layout, now time.Time) {
	gone := was
	gone.Asked, gone.Units, gone.Replaced = nil, nil, was.end()
	for i, d := range was.Asked {
		if !was.start().Equal(is.start()) || !slices.Contains(is.Asked, d) {
			gone.Asked, gone.Units = append(gone.Asked, d), append(gone.Units, was.Units[i])
		}
	}
	if len(gone.Asked) == 0 {
		return
	}
	if e.changed().Before(was.end()) { // A report that was made before the edit was seen is owed too.
		gone.Replaced = later(earlier(e.changed(), now), r.outbox.lastDue(e.ID)).UTC()
	}
	noted.setLayout(gone.asideID(e.ID), gone)
}

// asideID is an id that no event can have.
func (l layout) asideID(eventID string) string {
	return eventID + "." + digestOf([]any{l.start().UnixMilli(), l.Replaced.UnixMilli(), l.Asked})
}

// eventOfLayout returns the event's id, given a layout's.
func eventOfLayout(id string) string {
	eventID, _, _ := strings.Cut(id, ".")
	return eventID
}

// keepLayout records the layout of an event that asks for reports, from shortly before the event begins.
func (r *reporter) keepLayout(noted memos, eventID string, l layout, now time.Time) {
	ahead := keepAfterEnd + time.Duration(r.cfg.Grid.PollPeriodS()*float64(time.Second))
	if len(l.Asked) > 0 && l.beginsBy(now.Add(ahead)) {
		noted.setLayout(eventID, l)
	} else {
		noted.forgetLayout(eventID)
	}
}

// outlived returns the kept layouts that may still be owed reports, although their events are now unlisted, cancelled or
// rewritten.
func (r *reporter) outlived(ctx context.Context, noted memos, events map[string]event, recorded history, now time.Time) map[string]layout {
	waiting := r.outbox.eventIDs()
	layouts, reachable := map[string]layout{}, events != nil
	for id, l := range noted.layouts() {
		e, polled := events[id]
		switch {
		case !l.Cancelled.IsZero(), id != eventOfLayout(id), !polled && waiting[id] && !now.Before(l.End): // Nothing can change it now.
		case polled && !r.isCancellation(e, l, noted), !polled && !reachable:
			continue
		case polled:
			l.Cancelled = now.UTC()
		default:
			var err error
			switch e, err = r.vtn.event(ctx, id); {
			case err == nil:
				l = r.revised(l, r.asPolled(e, noted, recorded), noted, now)
			case hasStatus(err, http.StatusNotFound), isRefusal(err) && now.Sub(l.End).Abs() > owedFor:
				l = layout{}
			default: // Any other refusal may pass.
				reachable = isRefusal(err)
				continue
			}
		}
		// The VTN's clock may be a little ahead, but an event that is unlisted long before its end is not the site's.
		if len(l.Asked) == 0 || l.end().Sub(now) > keepAfterEnd || now.Sub(l.end()) > owedFor {
			noted.forgetLayout(id)
			continue
		}
		layouts[id] = l
		noted.setLayout(id, l)
	}
	return layouts
}

// revised brings a layout in line with the event, which may have been edited since a poll last gave it. It is empty if nothing is owed.
func (r *reporter) revised(l layout, e event, noted memos, now time.Time) layout {
	switch {
	case r.isCancellation(e, l, noted):
		l.Cancelled = now.UTC()
	case e.unreadable != nil, !e.changed().Before(l.End):
	case !r.addressed(e, e):
		return layout{}
	default:
		if edited, err := layoutOf(e, r.cfg.Grid.ClientName); err == nil {
			if slices.Equal(edited.Asked, l.Asked) {
				edited.Units = l.Units // They may be the program's.
			}
			r.setAside(noted, e, l, edited, now)
			return edited
		}
	}
	return l
}

// asPolled gives an event the times that the polls gave it.
func (r *reporter) asPolled(e event, noted memos, recorded history) event {
	last, _ := noted.version(e.ID)
	e.called = cmp.Or(last.Called, lastCalled(recorded[e.ID]))
	e.early = e.wasRecordedEarly(recorded[e.ID], r.cfg.Grid.ClientName)
	return e
}
