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

// An event whose start is "now" gives no time, so each edit of it is ambiguous: it may change the running call, or make a
// new call that starts at the edit. isNewCall decides, by comparing the edit with the event's previous version.
//
// version is what one version of an event asked, counted from its call. The ledger keeps the last version of each event
// that has said "now", so every leader judges the next edit alike. Its JSON form is a stored format.
type version struct {
	Edited time.Time `json:"edited"`
	Digest string    `json:"digest,omitempty"`
	// Called is what "now" stood for, on the VTN's clock. It is zero if the version gave its start.
	Called time.Time `json:"called,omitzero"`
	End    time.Time `json:"end,omitzero"`
	// Asks has the first maxDirectives of its intervals that ask something.
	Asks []ask `json:"asks,omitempty"`
	// Idle is set if the version is known to have asked for no cut or ceiling.
	Idle bool `json:"idle,omitempty"`
	// These describe an idle version's intervals. Slots counts them, Length is that of the last, and Shape is a digest of
	// their other times.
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

// calledAt is the time that "now" stands for in an event, or zero if the event gives its start. An edit keeps that time,
// unless the edit made the event say "now", or is a new call. polled is the event as of the last poll, if any. An
// unusable version is not judged, and the error says why.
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

// presumed guesses the previous version when the ledger has none. If the event has commands, their ids give the time of
// the call. Otherwise the event is taken to be unchanged since its creation, unless it would have been over by the time
// of its edit.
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

// lastCalled is the time that "now" stood for in an event's last command, or zero if that command had a stated start.
func lastCalled(records []record) time.Time {
	if len(records) == 0 || records[len(records)-1].interval.calledMS == 0 {
		return time.Time{}
	}
	return time.UnixMilli(records[len(records)-1].interval.calledMS)
}

// run is a version, with its intervals in full.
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

// keepsTimes reports whether r keeps the times of was, an idle version. The last interval may change its length if it now
// asks for something.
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

// isNewCall reports whether an edit makes a new call. r is the edited event, with its times still counted from the
// earlier call. was is the version before the edit, and records are the earlier call's commands.
func (r run) isNewCall(was version, records []record) bool {
	if r.Idle {
		return false
	}
	if was.Idle {
		return !r.fillsIn(was)
	}
	ranUntil := was.End
	for _, c := range records {
		if c.EndedBy != Sender {
			ranUntil = later(ranUntil, c.until)
		}
	}
	switch newValue := r.hasNewValue(was, records); {
	case newValue && !r.Edited.Before(r.End):
		return true // Nobody changes the value of a time that has passed.
	case r.Edited.Before(ranUntil), !newValue && justEnded(records, r.Edited):
		return false
	default:
		// A write that changes nothing can only mean "now" again.
		return r.hasNewInterval(was, records) || r.Digest == was.Digest
	}
}

// fillsIn reports whether the edit only fills in later intervals of was, an idle timetable that is still running.
func (r run) fillsIn(was version) bool {
	stillRuns := r.Edited.Before(r.End) && r.Edited.Before(was.End)
	asksLater := r.intervals[0].whole.from.After(r.slots[0].from)
	return stillRuns && asksLater && r.keepsTimes(was)
}

// hasNewValue reports whether the edit asks for a value that neither the last version nor any command of the call had.
func (r run) hasNewValue(was version, records []record) bool {
	return slices.ContainsFunc(r.intervals, func(d directive) bool {
		return !slices.ContainsFunc(was.Asks, func(old ask) bool { return old.What == d.what }) &&
			!slices.ContainsFunc(records, func(c record) bool { return c.asksAs(d) })
	})
}

// hasNewInterval is like hasNewValue, but also counts an old value with a new end.
func (r run) hasNewInterval(was version, records []record) bool {
	return slices.ContainsFunc(r.intervals, func(d directive) bool {
		return !slices.Contains(was.Asks, d.ask()) && !slices.ContainsFunc(records, func(c record) bool {
			// An interval is new again if the last version had taken it back.
			takenBack := c.EndedBy == Sender && !was.Edited.IsZero()
			return !takenBack && c.isOf(d) && c.until.Sub(d.whole.to).Abs() < rounding
		})
	})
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
