package openadr

import (
	"cmp"
	"errors"
	"fmt"
	"time"
)

// span is from one time up to another.
type span struct{ from, to time.Time }

func (s span) empty() bool { return !s.to.After(s.from) }

func (s span) overlaps(other span) bool {
	return later(s.from, other.from).Before(earlier(s.to, other.to))
}

// slot is an interval placed in time.
type slot struct {
	span
	id       int
	payloads []payload
}

// timetable is an event's intervals placed in time, perhaps repeating.
type timetable struct {
	slots []slot
	// lap is the time between repeats, or 0. Nothing goes past end.
	lap time.Duration
	end time.Time
	// implied is set if the event gave a period but no intervals.
	implied bool
	// immediate is the start of an event that said "now", on the VTN's clock.
	immediate time.Time
}

// timetableOf gives the same answer whenever and wherever it is asked, so a
// new leader derives the same commands. Random shifts are therefore seeded by the site's name.
func timetableOf(e event, site string) (timetable, error) {
	t := timetable{end: forever}
	intervals := e.Intervals
	if len(intervals) == 0 && e.Period.Duration != nil {
		intervals, t.implied = []interval{{}}, true
	}
	if e.cancelled() && !t.implied {
		now := cmp.Or(e.called, e.changed())
		return timetable{slots: []slot{{span: span{now, now}}}, end: now, immediate: now}, nil
	}
	var next time.Time
	var shift time.Duration
	for i, in := range intervals {
		start, length := in.Period.Start, cmp.Or(in.Period.Duration, e.Period.Duration)
		randomize := in.Period.Randomize
		if i == 0 {
			randomize = cmp.Or(randomize, e.Period.Randomize)
			next, t.immediate = firstStart(e, start)
			if next.IsZero() {
				return t, errors.New("it has no start")
			}
		} else if start != nil && !start.IsZero() {
			next = start.Time
		}
		if length == nil || length.negative {
			return t, fmt.Errorf("interval %d has no duration, or a negative one", in.ID)
		}
		if randomize != nil {
			shift = randomShift(randomize.after(next).Sub(next), site, e.ID, i)
			// An earlier start could lie before the event was written, and a rule that went by that time would move it at each edit.
			if !e.early {
				shift = shift.Abs()
			}
		}
		placed := span{next.Add(shift), length.after(next)}
		next = placed.to
		if placed.to.Before(forever) {
			placed.to = placed.to.Add(shift)
		}
		t.slots = append(t.slots, slot{placed, in.ID, in.Payloads})
	}
	t.bound(e.Duration)
	return t, nil
}

// cancelled reports whether the event has the start "0001-01-01" and no length, which is how the
// standard cancels one. That outranks whatever times its intervals have of their own.
func (e event) cancelled() bool {
	cancels := func(p period) bool {
		return p.Start != nil && p.Start.IsZero() && p.Duration != nil && p.Duration.isZero()
	}
	if e.Period.Start == nil && len(e.Intervals) > 0 {
		return cancels(e.Intervals[0].Period)
	}
	return cancels(e.Period)
}

func firstStart(e event, own *instant) (start, immediate time.Time) {
	for _, given := range []*instant{own, e.Period.Start} {
		if given != nil && !given.IsZero() {
			return given.Time, time.Time{}
		}
	}
	if own == nil && e.Period.Start == nil {
		return time.Time{}, time.Time{}
	}
	now := cmp.Or(e.called, e.changed())
	return now, now
}

// bound applies the event's own duration, which cuts the intervals short or repeats them.
func (t *timetable) bound(total *duration) {
	if len(t.slots) == 0 {
		return
	}
	whole := t.slots[0].span
	for _, s := range t.slots {
		whole = span{earlier(whole.from, s.from), later(whole.to, s.to)}
	}
	// PT0S is the schema's default, so a VTN may write it where none was given.
	if total != nil && total.after(whole.from).After(whole.from) {
		t.end = total.after(whole.from)
	} else if !t.implied {
		t.end = whole.to
	}
	if t.end.After(whole.to) {
		t.lap = whole.to.Sub(whole.from)
	}
}

// at returns the nth slot, counting through repeats, or false if it lies past the end.
func (t timetable) at(n int) (slot, bool) {
	if len(t.slots) == 0 {
		return slot{}, false
	}
	s, laps := t.slots[n%len(t.slots)], n/len(t.slots)
	if laps > 0 && (t.lap == 0 || int64(laps) > int64(t.end.Sub(s.from)/t.lap)) {
		return slot{}, false
	}
	s.from, s.to = s.from.Add(time.Duration(laps)*t.lap), s.to.Add(time.Duration(laps)*t.lap)
	if t.implied {
		s.id = n
	}
	return s, s.from.Before(t.end)
}

// maxRepeats bounds how far a repeating event is read ahead: to the horizon, if its intervals are of 5 minutes or more.
const maxRepeats = int(horizon / (5 * time.Minute))

// upcoming returns the slots that end after now, leaving out repeats that start after the horizon.
func (t timetable) upcoming(now, horizon time.Time) (slots []slot) {
	first := 0
	if t.lap > 0 {
		first = max(0, int(now.Sub(t.slots[0].from)/t.lap)-1) * len(t.slots)
	}
	for n := first; n < first+2*len(t.slots)+maxRepeats; n++ {
		s, ok := t.at(n)
		if ok && s.to.After(now) && (n < len(t.slots) || s.from.Before(horizon)) {
			slots = append(slots, s)
		}
		// Intervals may be listed in any order, so only a whole lap shows that the horizon is passed.
		if lapEnds := (n+1)%max(len(t.slots), 1) == 0; lapEnds && (t.lap == 0 || s.from.Add(-t.lap).After(horizon)) {
			break
		}
	}
	return slots
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
