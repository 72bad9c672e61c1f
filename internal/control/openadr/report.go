package openadr

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// report is the standard's reportRequest.
type report struct {
	EventID     string              `json:"eventID"`
	ClientName  string              `json:"clientName"`
	ReportName  string              `json:"reportName"`
	Descriptors []payloadDescriptor `json:"payloadDescriptors"`
	Resources   []resource          `json:"resources"`
}

type resource struct {
	Name      string     `json:"resourceName"`
	Intervals []interval `json:"intervals"`
}

// maxBacklog is how many of a series' latest reports a leader takes on when it first sees the series.
const maxBacklog = 20

// reporter sends reports for one period of leadership.
type reporter struct {
	*VEN
	// made has how far each series has gone into the outbox.
	made   map[seriesKey]progress
	outbox outbox
	count  int
	// timed has the creation stamps of the polled events that noteTimed has noted, by id.
	timed map[string]string
	// unsaved has the memos that the ledger has yet to take.
	unsaved map[string]string
	// ended delivers, once, the events that ended before this lead and may still be owed reports.
	ended      chan []event
	lookedBack bool
	holds      holds
	// used is what periods last gave.
	used []periodChange
}

type seriesKey struct {
	eventID    string
	start      int64
	descriptor reportDescriptor
}

// progress counts a series' reports that have been made.
type progress struct {
	// next is less than most while an extension of the event has yet to be reported.
	next, most int
	// end is that of the series, as it then was.
	end time.Time
}

// nextOf goes back by one report if the series had ended and has since grown, since that report may now cover more.
func (p progress) nextOf(s series, now time.Time) int {
	if s.historical && p.end.Before(earlier(s.end, now)) {
		return max(p.next-1, 0)
	}
	return p.next
}

// reach is owed.until and owed.final, for a report on some slots.
func (s series) reach(slots []slot) (until time.Time, final bool) {
	if !s.historical {
		return until, false
	}
	until = slots[len(slots)-1].to
	return until, !until.Before(s.end)
}

func newReporter(v *VEN) *reporter {
	return &reporter{VEN: v, outbox: outbox{}, ended: make(chan []event, 1)}
}

// sendDue makes the reports whose time has come, and tries those that are owed.
func (r *reporter) sendDue(ctx context.Context) {
	status, err := r.cfg.Control.Status()
	if err != nil {
		return
	}
	f := facts{now: r.cfg.Ledger.Now(), clockScale: r.cfg.Clock.Scale(), status: status, samples: r.meter.Samples}
	r.cfg.Ledger.View(func(s *command.State) { f.restored, f.recoveries = s.Restored != "", s.Recoveries })
	r.holds.note(f.now, &status, f.clockScale)
	f.holds, f.relativeToPresent = r.holds, r.cfg.Grid.RelativeToPresent
	recorded, made := r.history(), map[seriesKey]progress{}
	f.recorded = recorded
	events, noted := r.events(), r.memos()
	maps.Copy(noted.changed, r.unsaved)
	r.used = r.periods(ctx, noted, f.now)
	kept := noted.layouts()
	r.noteTimed(events, kept, recorded, noted)
	for id, e := range events {
		l, err := layoutOf(e, r.cfg.Grid.ClientName)
		was := kept[id]
		if err != nil || e.unreadable != nil || r.isCancellation(e, was, noted) {
			continue
		}
		r.setAside(noted, e, was, l, f.now)
		r.makeDue(id, l, f, made, false)
		r.keepLayout(noted, id, l, f.now)
	}
	outlived := r.outlived(ctx, noted, events, recorded, f.now)
	newlyCancelled := false
	for id, l := range outlived {
		r.makeDue(eventOfLayout(id), l, f, made, false)
		newlyCancelled = newlyCancelled || !l.Cancelled.Equal(kept[id].Cancelled)
	}
	if newlyCancelled {
		_ = r.save(ctx, noted) // Every leader must end the last report at the same time. If this fails, better twice than never.
	}
	select {
	case ended := <-r.ended:
		for _, e := range ended {
			l, err := layoutOf(e, r.cfg.Grid.ClientName)
			if _, live := events[e.ID]; !live && err == nil && len(kept[e.ID].Asked) == 0 {
				r.makeDue(e.ID, l, f, made, f.now.Sub(l.End) >= keepAfterEnd)
			}
		}
	default:
	}
	r.made = made
	for _, lost := range r.outbox.trim(f.now) {
		r.cfg.Log.Error("a report to the grid is given up", "report", lost.ReportName, "event", lost.EventID, "error", lost.failure)
	}
	r.outbox.dropSent(ctx, r.vtn, noted)
	if err := r.outbox.send(ctx, r.vtn, noted, f.now); ctx.Err() == nil {
		r.reported(err)
	}
	noted.forgetSent(made, f.now)
	waiting := r.outbox.eventIDs()
	for id, l := range outlived {
		if !waiting[eventOfLayout(id)] && !f.now.Before(l.end()) {
			noted.forgetLayout(id)
		}
	}
	if r.unsaved = noted.changed; r.save(ctx, noted) == nil {
		r.unsaved = nil
	}
}

// makeDue puts an event's due reports in the outbox. A series that is new to this leader begins with the latest
// one due, as the standard asks, and with any before it that an earlier leader may have failed to send.
func (r *reporter) makeDue(eventID string, l layout, f facts, made map[seriesKey]progress, longOver bool) {
	t := l.timetable()
	f.ofSite = l.hasNoIntervals()
	for i, d := range l.Asked {
		s, whole := seriesOf(d, t, r.used[0].Period, r.used[1:]...), endless
		if !l.Cancelled.IsZero() {
			if !s.historical { // Nothing is left to forecast.
				continue
			}
			s, whole = s.cutShort(l.Cancelled), s.due(l.Cancelled)
		}
		key := seriesKey{eventID, s.slots[0].from.UnixMilli(), d}
		counted, due := key, s.due(f.now)
		if l.isEndedEarly() { // An edit may bring the series back, and this count is not of that one.
			counted.eventID, due = l.asideID(eventID), s.due(earlier(f.now, l.end()))
		}
		was, begun := r.made[counted]
		if !begun {
			was, begun = r.made[key]
		}
		next, maybeSent := was.nextOf(s, f.now), was.most
		if !begun {
			next, maybeSent = max(min(s.due(l.Created), due-1), due-maxBacklog, 0), due
		}
		for k := max(next, due-maxOwed, made[counted].next); k < due; k++ {
			for part, slots := range slices.Collect(slices.Chunk(s.covers(k), maxReportIntervals)) {
				o := &owed{
					report: r.compose(eventID, d, l.Units[i], slots, f), series: key, place: place{k, part, k >= whole},
					dueAt: earlier(slots[len(slots)-1].to, f.now), unsure: k < maybeSent, ifMissing: longOver,
				}
				o.until, o.final = s.reach(slots)
				isBacklog := !begun && k < due-1 || longOver
				if r.outbox[o.ReportName] == nil && (!isBacklog || o.hasValues()) {
					r.count++
					o.number, r.outbox[o.ReportName] = r.count, o
				}
			}
		}
		made[counted] = progress{max(next, due), max(was.most, due), s.end}
	}
}

// lookBack finds the events that are over but may be owed reports. The polls may leave those out, and the ledger may have no layout.
func (r *reporter) lookBack(ctx context.Context) {
	if r.lookedBack || r.events() == nil {
		return
	}
	now, recorded, noted := r.cfg.Ledger.Now(), historyOf(r.commands()), r.memos()
	mayBeOwed := func(e event) bool {
		t, err := timetableOf(r.asPolled(e, noted, recorded), r.cfg.Grid.ClientName)
		return err == nil && len(e.ReportDescriptors) > 0 && !e.cancelled() && !now.Before(t.end) && now.Sub(t.end) < owedFor
	}
	listings := listingsOf(r.cfg.Grid.ProgramID, r.cfg.Grid.Targets)
	for _, l := range listings {
		l.query.Del("active")
	}
	events, err := r.list(ctx, listings, mayBeOwed)
	if err != nil {
		r.lookedBack = isRefusal(err)
		return
	}
	var ended []event
	programs := map[string]program{}
	for _, e := range events {
		if _, read := programs[e.ProgramID]; !read && e.leavesUnitsToProgram() {
			programs[e.ProgramID], _ = r.vtn.program(ctx, e.ProgramID) // A report states its own units.
		}
		e.program = programs[e.ProgramID]
		ended = append(ended, r.asPolled(e, noted, recorded))
	}
	r.lookedBack = true
	r.ended <- ended
}

// hasValues reports whether any interval says more than that it is missing.
func (r report) hasValues() bool {
	return slices.ContainsFunc(r.Resources[0].Intervals, func(in interval) bool { return len(in.Payloads) > 1 })
}

// coverOf runs from the earliest start of some slots to their latest end.
func coverOf(slots []slot) span {
	cover := slots[0].span
	for _, s := range slots {
		cover = span{earlier(cover.from, s.from), later(cover.to, s.to)}
	}
	return cover
}

// compose marks every interval MISSING if the site cannot give the type at all.
func (r *reporter) compose(eventID string, d reportDescriptor, units string, slots []slot, f facts) report {
	grid := r.cfg.Grid
	payloadType := d.PayloadType
	m := measureFor(d, units)
	if payloadType == "BASELINE" || payloadType == "OPERATING_STATE" {
		var err error
		if f.recorded, err = r.historyOver(f.recorded, coverOf(slots)); err != nil {
			r.cfg.Log.Error("a report to the grid says that its values are missing", "event", eventID, "error", err)
			m.of = nil
		}
		f.commands = f.recorded[eventID]
	}
	intervals := make([]interval, len(slots))
	for i, s := range slots {
		value, quality := m.over(s.span, f)
		intervals[i] = interval{ID: s.id, Period: period{Start: &instant{s.from.UTC()}, Duration: &duration{seconds: s.to.Sub(s.from).Seconds()}}}
		if value != nil {
			intervals[i].Payloads = []payload{{payloadType, []any{value}}}
		}
		intervals[i].Payloads = append(intervals[i].Payloads, payload{"DATA_QUALITY", []any{quality}})
	}
	if d.Aggregate {
		grid.ResourceName = "AGGREGATED_REPORT"
	}
	// A VTN may want names to be unique among all of its clients. Every leader gives a report the same one.
	from, to := slots[0].from.UTC(), slots[len(slots)-1].to.UTC()
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q %v %v %v", grid.ClientID, grid.ClientName, grid.ResourceName, eventID, d, from, to))
	return report{
		EventID: eventID, ClientName: grid.ClientName,
		ReportName:  fmt.Sprintf("%.40s-%s-%x", payloadType, from.Format("20060102T150405Z"), sum[:10]),
		Descriptors: []payloadDescriptor{{reportedPayloads, payloadType, m.readingType, m.units}},
		Resources:   []resource{{grid.ResourceName, intervals}},
	}
}
