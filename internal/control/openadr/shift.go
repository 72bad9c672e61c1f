package openadr

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

// randomShift is up to most, either way.
func randomShift(most time.Duration, site, eventID string, interval int) time.Duration {
	sum := sha256.Sum256(fmt.Append(nil, site, "\n", eventID, "\n", interval))
	share := float64(binary.BigEndian.Uint32(sum[:]))/(1<<31) - 1
	return time.Duration(share * float64(most)).Round(time.Millisecond)
}

// wasRecordedEarly reports whether an event's commands were shifted to before its start, as releases up to 0.4.0 did.
// It must then stay there, or a cut would be ended, or run again.
func (e event) wasRecordedEarly(records []record, site string) bool {
	if e.Period.Randomize == nil && !slices.ContainsFunc(e.Intervals, func(in interval) bool { return in.Period.Randomize != nil }) {
		return false
	}
	e.called, e.early = cmp.Or(lastCalled(records), e.called), false
	late, _ := timetableOf(e, site) // The caller meets the same error.
	e.early = true
	early, _ := timetableOf(e, site)
	return slices.ContainsFunc(records, func(r record) bool { return early.gave(r) && !late.gave(r) })
}

// gave reports whether a command starts or ends with one of the intervals.
func (t timetable) gave(r record) bool {
	return slices.ContainsFunc(t.upcoming(r.StartAt, r.until), func(s slot) bool {
		return s.from.Sub(r.StartAt).Abs() <= rounding || earlier(s.to, t.end).Sub(r.until).Abs() <= rounding
	})
}
