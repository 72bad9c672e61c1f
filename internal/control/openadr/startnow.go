package openadr

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/config"
)

// version is what one version of an event asked, counted from its call. The ledger keeps the last one
// of each event that has said "now", so every leader judges the next edit alike. Its JSON form is a stored format.
type version struct {
	Edited time.Time `json:"edited"`
	Digest string    `json:"digest,omitempty"`
	// Called is what "now" stood for, on the VTN's clock. It is zero if the version gave its start.
	Called time.Time `json:"called,omitzero"`
	End    time.Time `json:"end,omitzero"`
	// Asks has the first maxDirectives of its intervals that ask something.
	Asks []ask `json:"asks,omitempty"`
	// Idle is set if it is known to have asked nothing.
	Idle bool `json:"idle,omitempty"`
	// Slots counts the intervals of an idle version, and Shape is a digest of their times, but for the Length of the last.
	Slots  int           `json:"slots,omitempty"`
	Shape  string        `json:"shape,omitempty"`
	Length time.Duration `json:"length_ns,omitempty"`
}

// ask is an interval's value and end.
type ask struct {
	What  string `json:"what"`
	EndMS int64  `json:"end_ms"`
}

func (m memos) version(eventID string) (v version, found bool) {
	err := json.Unmarshal([]byte(m.get(versionKey+eventID)), &v)
	return v, err == nil
}

func (m memos) setVersion(eventID string, v version) {
	text, _ := json.Marshal(v) // Its times were read from JSON, or lie before forever.
	m.set(versionKey+eventID, string(text))
}

// calledAt is what "now" stands for in an event, or zero if it does not say that. An edit keeps that time,
// unless it is what made the event say "now", or it is a new call. polled is the event at the last poll, if there was one.
// A version that cannot be used is not judged, and the error says why.
func (m memos) calledAt(e, polled event, records []record, grid config.Grid, now time.Time) (time.Time, error) {
	was, remembered := m.version(e.ID)
	edited := e.changed()
	if !e.saysNow() {
		if !was.Called.IsZero() && e.unreadable == nil {
			m.setVersion(e.ID, version{Edited: edited})
		}
		return time.Time{}, nil
	}
	judged := was.Edited.Equal(edited)
	records = slices.DeleteFunc(slices.Clone(records), record.isWithdrawal)
	gaveStart := polled.ID != "" && polled.unreadable == nil && !polled.saysNow()
	if !remembered && !gaveStart {
		was = presumed(e, records, grid, now)
	}
	called := cmp.Or(was.Called, edited)
	r, err := runOf(e, called, grid, now)
	if err != nil && judged {
		return called, nil
	} else if err != nil {
		return called, err
	}
	records = slices.DeleteFunc(records, func(c record) bool { return c.interval.calledMS != called.UnixMilli() })
	if !judged && r.isNewCall(was, records) {
		if r, err = runOf(e, edited, grid, now); err != nil {
			return called, err
		}
	}
	m.setVersion(e.ID, r.version)
	return r.Called, nil
}

func (e event) saysNow() bool {
	t, _ := timetableOf(e, "")
	return !t.immediate.IsZero()
}

// presumed stands in for an earlier version that the ledger lacks. Commands hold the time of the call in their ids.
// With none, the event is taken to have been the same since its creation, unless it would have been over by its edit.
func presumed(e event, records []record, grid config.Grid, now time.Time) version {
	if len(records) > 0 {
		return version{Called: lastCalled(records)}
	}
	first, _ := runOf(e, cmp.Or(e.Created, e.Modified).Truncate(time.Millisecond), grid, now) // The caller meets the same error.
	if !e.changed().Before(first.End) {
		return version{}
	}
	return first.version
}

// lastCalled is zero if the last of an event's commands was given its start.
func lastCalled(records []record) time.Time {
	if len(records) == 0 || records[len(records)-1].interval.calledMS == 0 {
		return time.Time{}
	}
	return time.UnixMilli(records[len(records)-1].interval.calledMS)
}

// run is a version with all that it asks.
type run struct {
	version
	intervals []directive
	slots     []slot
}

// shape is a digest of the times of the first intervals, counted from the call. It leaves out the end of the last.
func (r run) shape(count int) string {
	digest := fnv.New64a()
	for i, s := range r.slots[:min(count, len(r.slots))] {
		fmt.Fprintln(digest, s.from.Sub(r.Called))
		if i < count-1 {
			fmt.Fprintln(digest, s.to.Sub(r.Called))
		}
	}
	return fmt.Sprintf("%x", digest.Sum64())
}

// keepsTimes reports whether an idle version's intervals stand. The last may get another length as it is filled in.
func (r run) keepsTimes(was version) bool {
	if was.Slots == 0 { // Its memo is from before they had times.
		return !r.End.Before(was.End)
	}
	if len(r.slots) < was.Slots || r.shape(was.Slots) != was.Shape {
		return false
	}
	last := r.slots[was.Slots-1]
	return last.to.Sub(last.from) == was.Length || slices.ContainsFunc(r.intervals, func(d directive) bool { return d.whole.overlaps(last.span) })
}

func runOf(e event, called time.Time, grid config.Grid, now time.Time) (run, error) {
	e.called = called
	t, err := timetableOf(e, grid.ClientName)
	r := run{version: version{Edited: e.changed(), Digest: e.digest, Called: called, End: t.end}, slots: t.slots}
	if err != nil {
		return r, err
	}
	var asks []directive
	var skipped error
	for _, s := range t.upcoming(called, called.Add(horizon)) {
		more, err := s.directives(e, t, grid, called)
		// An unusable interval that is over does not hold up the others.
		if err != nil && (s.to.After(now) || errors.Is(err, errNoUnitYet)) {
			return r, err
		}
		asks, skipped = append(asks, more...), cmp.Or(skipped, err)
	}
	asks = slices.DeleteFunc(asks, directive.asksNothing)
	if len(asks) == 0 && skipped != nil { // It may be a new call, so it is not known to ask nothing.
		return r, skipped
	}
	slices.SortStableFunc(asks, byStart)
	r.intervals, r.Idle = asks[:min(len(asks), maxDirectives)], len(asks) == 0
	if count := len(r.slots); r.Idle && count > 0 {
		r.Slots, r.Shape, r.Length = count, r.shape(count), r.slots[count-1].to.Sub(r.slots[count-1].from)
	}
	for _, d := range r.intervals {
		r.Asks = append(r.Asks, d.ask())
	}
	return r, nil
}

func (d directive) ask() ask { return ask{d.what, d.whole.to.UnixMilli()} }

// isNewCall judges an edit. r is the edited event, still counted from the earlier call, which had the given commands.
func (r run) isNewCall(was version, records []record) bool {
	if r.Idle {
		return false
	}
	hasTimeLeft := r.Edited.Before(r.End)
	if was.Idle {
		stillRuns := hasTimeLeft && r.Edited.Before(was.End)
		asksLater := r.intervals[0].whole.from.After(r.slots[0].from)
		return !stillRuns || !asksLater || !r.keepsTimes(was)
	}
	ranUntil := was.End
	for _, c := range records {
		if c.EndedBy != Sender {
			ranUntil = later(ranUntil, c.until)
		}
	}
	newValue, newInterval := false, false
	for _, d := range r.intervals {
		newValue = newValue || !slices.ContainsFunc(was.Asks, func(old ask) bool { return old.What == d.what }) &&
			!slices.ContainsFunc(records, func(c record) bool { return c.asksAs(d) })
		newInterval = newInterval || !slices.Contains(was.Asks, d.ask()) && !slices.ContainsFunc(records, func(c record) bool {
			// What was asked before is new again if the last version had taken it back.
			takenBack := c.EndedBy == Sender && !was.Edited.IsZero()
			return !takenBack && c.isOf(d) && c.until.Sub(d.whole.to).Abs() < rounding
		})
	}
	switch {
	case newValue && !hasTimeLeft:
		return true // Nobody changes the value of a time that has passed.
	case r.Edited.Before(ranUntil), !newValue && justEnded(records, r.Edited):
		return false
	default:
		// A write that changes nothing can only mean "now" again.
		return newInterval || r.Digest == was.Digest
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
