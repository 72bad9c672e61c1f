package openadr

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"
)

// layout is what an event's reports are laid out by. A cancellation takes away the event's times, but the reports
// on what has run are still owed, so the ledger keeps it for whoever leads then. Its JSON form is a stored format.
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

// timetable has no payloads, and ends with any cancellation.
func (l layout) timetable() timetable {
	t := timetable{lap: l.Lap, end: l.End, implied: l.Implied}
	if !l.Cancelled.IsZero() {
		t.end = earlier(t.end, l.Cancelled)
	}
	for _, r := range l.Rows {
		for n := range r.Count {
			t.slots = append(t.slots, r.slot(n))
		}
	}
	return t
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

// keepLayout notes that of an event which asks for reports, from a while before it begins.
func (r *reporter) keepLayout(noted memos, eventID string, l layout, now time.Time) {
	ahead := afterlife + time.Duration(r.cfg.Grid.PollPeriodS()*float64(time.Second))
	if len(l.Asked) > 0 && l.beginsBy(now.Add(ahead)) {
		noted.setLayout(eventID, l)
	} else {
		noted.forgetLayout(eventID)
	}
}

// cancelled returns the layouts of the cancelled events that may be owed reports, and forgets those of events that have gone otherwise.
func (r *reporter) cancelled(ctx context.Context, noted memos, events map[string]event, now time.Time) map[string]layout {
	layouts := noted.layouts()
	fresh, reachable := false, events != nil
	for id, l := range layouts {
		if !l.Cancelled.IsZero() {
			continue
		}
		delete(layouts, id)
		e, polled := events[id]
		if !polled && reachable { // The polls leave out an event whose times are long past, as a cancelled one's may seem.
			var err error
			e, err = r.vtn.event(ctx, id)
			if err == nil && !e.cancelled() || isRefusal(err) {
				noted.forgetLayout(id)
			}
			reachable = err == nil || isRefusal(err)
		}
		if e.cancelled() {
			l.Cancelled, fresh = now.UTC(), true
			layouts[id] = l
			noted.setLayout(id, l)
		}
	}
	if fresh {
		_ = r.save(ctx, noted) // Every leader must end the last report at the same time. If this fails, better twice than never.
	}
	return layouts
}
