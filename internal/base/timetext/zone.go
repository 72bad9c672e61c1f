package timetext

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // a container may have no zones of its own
)

var (
	offset      = regexp.MustCompile(`(?i)^(?:UTC|GMT)?([+-])(\d{1,2})(?::?([0-5]\d))?$`)
	offsetMarks = strings.NewReplacer(" ", "", "−", "-", "–", "-")
)

// Offset reads a zone that is UTC, or an offset from it.
func Offset(text string) (zone *time.Location, ok bool) {
	if text == "" {
		return nil, false
	}
	if slices.Contains([]string{"Z", "UTC", "GMT"}, strings.ToUpper(text)) {
		return time.UTC, true
	}
	found := offset.FindStringSubmatch(offsetMarks.Replace(text))
	if found == nil || integer(found[2]) > 14 {
		return nil, false
	}
	return time.FixedZone(text, 60*integer(found[1]+"1")*(60*integer(found[2])+integer(found[3]))), true
}

// ParseZone reads the value of --zone: a zone's name, or an offset from UTC.
func ParseZone(text string) (*time.Location, error) {
	if zone, ok := Offset(text); ok {
		return zone, nil
	}
	zone, err := time.LoadLocation(text)
	if err != nil {
		return nil, fmt.Errorf("--zone is %q: give a name such as America/Chicago, or an offset such as -06:00", text)
	}
	return zone, nil
}

// Instant is when a zone's clocks showed wall: the first time or, if they went back and showed it again, the later.
// A time that they skipped is read on the old clock, as the end of the interval before it is.
func Instant(wall time.Time, zone *time.Location, later bool) time.Time {
	on := func(near time.Time) (at time.Time, shown bool) {
		_, offsetS := near.In(zone).Zone()
		at = wall.Add(-time.Duration(offsetS) * time.Second).In(zone)
		_, thenS := at.Zone()
		return at, thenS == offsetS
	}
	before, shownBefore := on(wall.Add(-24 * time.Hour))
	if after, shownAfter := on(wall.Add(24 * time.Hour)); shownAfter && (later || !shownBefore) {
		return after
	}
	return before
}

// Wall is what the clocks of a time's zone show, as if in UTC.
func Wall(at time.Time) time.Time {
	_, offsetS := at.Zone()
	return at.UTC().Add(time.Duration(offsetS) * time.Second)
}

// DayStart is the first instant of the day that is some days after a time's, in its zone. Where clocks skip midnight, it is not 00:00.
func DayStart(at time.Time, daysAfter int) time.Time {
	return Instant(Wall(at).Truncate(24*time.Hour).AddDate(0, 0, daysAfter), at.Location(), false)
}

// In is when a stamp was. zone, which may be nil, is that of --zone. It serves a stamp that has
// no zone, or only letters such as CST, which stand for several. later is as for Instant.
func (s Stamp) In(zone *time.Location, later bool) (time.Time, error) {
	if own, ok := Offset(s.Zone); ok {
		return Instant(s.Wall, own, false), nil
	}
	const choices = "give --zone, such as America/Chicago, or -06:00 if the clock keeps standard time all year"
	switch {
	case zone == nil && s.Zone == "":
		return time.Time{}, fmt.Errorf("it has no time zone: %s", choices)
	case zone == nil:
		return time.Time{}, fmt.Errorf("%q does not give an offset from UTC: %s", s.Zone, choices)
	case s.Zone == "":
		return Instant(s.Wall, zone, later), nil
	}
	// An offset given for the letters is taken as their meaning.
	_, fixed := Offset(zone.String())
	fixed = fixed && zone != time.UTC && !strings.ContainsAny(s.Zone, "0123456789")
	for _, later := range []bool{later, !later} {
		at := Instant(s.Wall, zone, later)
		if name, _ := at.Zone(); fixed || strings.EqualFold(name, s.Zone) {
			return at, nil
		}
	}
	name, _ := Instant(s.Wall, zone, later).Zone()
	return time.Time{}, fmt.Errorf("it is in %s, but %s was then on %s: give --zone as an offset, such as -06:00", s.Zone, zone, name)
}
