package openadr

import (
	"slices"
	"time"
)

// An event is bare if it starts "now", lasts no time and has no intervals. That may be a standing request for reports, or
// the cancellation of an event that had other times. Only its history tells which. In doubt it is a request, since an
// extra report does less harm than a missing one.

// creationStamp tells an event from a deleted one that had its id.
func (e event) creationStamp() string { return e.Created.UTC().Format(time.RFC3339Nano) }

func (e event) isBare() bool { return e.cancelled() && len(e.Intervals) == 0 }

// isDraft reports whether the event has yet to be given a date, or a length from now.
func (e event) isDraft() bool {
	t, _ := timetableOf(e, "") // The site's name only shifts the slots.
	return len(t.slots) == 0 && (e.Period.Start == nil || e.Period.Start.IsZero())
}

// noteTimed records which events ask for reports and have had other times than a bare event's. Each is written once for
// each lead, and again while it is bare. Otherwise more events than the ledger has room for would evict each other at
// every round.
func (r *reporter) noteTimed(events map[string]event, kept map[string]layout, recorded history, noted memos) {
	timed := map[string]string{}
	for id, e := range events {
		hadCommands := slices.ContainsFunc(recorded[id], func(c record) bool { return !c.isWithdrawal() && c.RecordedAt.After(e.Created.Time) })
		if len(e.ReportDescriptors) == 0 || e.isDraft() || e.isBare() && !hadCommands && !r.isCancellation(e, kept[id], noted) {
			continue
		}
		if timed[id] = e.creationStamp(); e.isBare() || timed[id] != r.timed[id] {
			noted.set(timedKey+id, timed[id])
		}
	}
	r.timed = timed
}

// isCancellation reports whether e cancels its event. was is the event's kept layout, or empty.
func (r *reporter) isCancellation(e event, was layout, noted memos) bool {
	if !e.isBare() {
		return e.cancelled()
	}
	hadLength := len(was.Rows) > 0 && was.Rows[0].Length > 0 && was.Created.Equal(e.Created.Time)
	return hadLength || r.timed[e.ID] == e.creationStamp() || noted.get(timedKey+e.ID) == e.creationStamp()
}
