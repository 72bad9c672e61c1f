package meterfile

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // a container may have no zones of its own
)

var (
	dated = regexp.MustCompile(`^\d{1,4}[-/.]\d{1,2}[-/.]\d{1,4}`)
	// stampForm is a date, a time of day, a half of the day and a zone.
	stampForm = regexp.MustCompile(
		`(?i)^(.+?)(?:[T ,]+(\d{1,2}):(\d\d)(?::(\d\d)(?:[.,]\d+)?)? ?([ap]m)? ?(Z|(?:UTC|GMT)?(?:[+-]\d{1,2}(?::?\d\d)?)?))?$`)
	offset    = regexp.MustCompile(`(?i)^(?:UTC|GMT)?([+-])(\d{1,2})(?::?(\d\d))?$`)
	universal = regexp.MustCompile(`(?i)(?:^|[^\pL])((?:UTC|GMT)(?:[+-]\d{1,2}(?::?\d\d)?)?)(?:$|[^\pL])`)
	// rangeEnd is the second half of a cell that gives both ends.
	rangeEnd   = regexp.MustCompile(` (to|-|–) .*$`)
	dateMarks  = strings.NewReplacer("/", "-", ".", "-", ", ", "-", " ", "-")
	plainDates = []string{"2006-1-2", "20060102", "2-Jan-2006", "2-Jan-06", "2-January-2006", "Jan-2-2006", "January-2-2006"}
	orders     = map[string][]string{"dmy": {"2-1-2006", "2-1-06"}, "mdy": {"1-2-2006", "1-2-06"}}
)

// stamp is a time as it is written. wall has the clock's reading, as if in UTC.
type stamp struct {
	wall time.Time
	zone *time.Location
}

// ParseZone reads a zone's name, or an offset from UTC.
func ParseZone(text string) (*time.Location, error) {
	if found := offset.FindStringSubmatch(text); found != nil {
		return time.FixedZone(text, 60*integer(found[1]+"1")*(60*integer(found[2])+integer(found[3]))), nil
	}
	if slices.Contains([]string{"Z", "UTC", "GMT"}, strings.ToUpper(text)) {
		return time.UTC, nil
	}
	zone, err := time.LoadLocation(text)
	if err != nil {
		return nil, fmt.Errorf("--zone is %q: give a name such as America/Chicago, or an offset such as -06:00", text)
	}
	return zone, nil
}

func integer(digits string) int {
	n, _ := strconv.Atoi(digits)
	return n
}

func (t *table) stampText(r row, column int) string {
	text := rangeEnd.ReplaceAllString(r.cell(column), "")
	if clockLabel.MatchString(text) {
		date := stampForm.FindStringSubmatch(r.cell(t.date))
		if date != nil {
			return date[1] + " " + text
		}
	}
	return text
}

func parseStamp(text, order string) (s stamp, ok bool) {
	if serial, err := strconv.ParseFloat(text, 64); err == nil {
		switch {
		case serial > 1e9 && serial < 4e9:
			return stamp{time.Unix(int64(serial), 0).UTC(), time.UTC}, true
		case serial > 1e12 && serial < 4e12:
			return stamp{time.UnixMilli(int64(serial)).UTC(), time.UTC}, true
		}
	}
	found := stampForm.FindStringSubmatch(text)
	if found == nil {
		return s, false
	}
	minute, second := integer(found[3]), integer(found[4])
	if found[6] != "" {
		s.zone, _ = ParseZone(found[6])
	}
	day, ok := parseDate(found[1], order)
	s.wall = day.Add(sinceMidnight(found[2], found[3], found[4], found[5]))
	return s, ok && minute < 60 && second < 60 && s.wall.Sub(day) <= 24*time.Hour
}

func parseDate(text, order string) (time.Time, bool) {
	if days, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64); err == nil && days > 3e4 && days < 8e4 {
		return time.Date(1899, 12, 30, 0, 0, int(days*86400+0.5), 0, time.UTC), true // as a spreadsheet counts them
	}
	for _, layout := range slices.Concat(plainDates, orders[order]) {
		if day, err := time.Parse(layout, dateMarks.Replace(text)); err == nil {
			return day, true
		}
	}
	return time.Time{}, false
}

func (t *table) stamps(order string) ([]stamp, error) {
	stamps := make([]stamp, len(t.rows))
	for i, r := range t.rows {
		var ok bool
		stamps[i], ok = parseStamp(t.stampText(r, t.stamp), order)
		if !ok {
			return stamps[:i], fmt.Errorf("line %d: %q is not a date and time such as 2027-01-05 17:00 or 2027-01-05T17:00-06:00",
				r.line, t.stampText(r, t.stamp))
		}
	}
	return stamps, nil
}

// orderedStamps takes the order of day and month from the dates, if only one fits them all. Dates with dots begin with the day.
func (t *table) orderedStamps(options Options) ([]stamp, error) {
	if options.DateOrder != "" {
		return t.stamps(options.DateOrder)
	}
	first := t.stampText(t.rows[0], t.stamp)
	dayFirst, dayErr := t.stamps("dmy")
	monthFirst, monthErr := t.stamps("mdy")
	switch {
	case len(monthFirst) > len(dayFirst):
		return monthFirst, monthErr
	case dayErr != nil, monthErr != nil, strings.Contains(dated.FindString(first), "."),
		slices.EqualFunc(dayFirst, monthFirst, func(a, b stamp) bool { return a.wall.Equal(b.wall) }):
		return dayFirst, dayErr
	}
	return nil, fmt.Errorf("line %d: %q could begin with the day or the month: give --date-order dmy or --date-order mdy",
		t.rows[0].line, first)
}

// times is each row's time.
func (t *table) times(options Options) ([]time.Time, error) {
	stamps, err := t.orderedStamps(options)
	if err != nil {
		return nil, err
	}
	var zone *time.Location
	name := options.Zone
	if found := universal.FindStringSubmatch(t.headings[t.stamp]); found != nil {
		name = found[1]
	}
	if name != "" {
		zone, err = ParseZone(name)
		if err != nil {
			return nil, err
		}
	}
	times, seen := make([]time.Time, len(stamps)), map[time.Time]bool{}
	newestFirst := stamps[0].wall.After(stamps[len(stamps)-1].wall)
	for i, s := range stamps {
		in := cmp.Or(s.zone, zone)
		if in == nil {
			return nil, fmt.Errorf(
				"line %d: %q has no time zone: give --zone, such as America/Chicago, or -06:00 if the meter keeps standard time all year",
				t.rows[i].line, t.stampText(t.rows[i], t.stamp))
		}
		times[i], seen[s.wall] = instant(s.wall, in, seen[s.wall] != newestFirst), true
	}
	return times, nil
}

// instant is when a zone's clocks showed wall: the first time or, if they went back and showed it again, the later.
// A time that they skipped is read on the old clock, as the end of the interval before it is.
func instant(wall time.Time, zone *time.Location, later bool) time.Time {
	on := func(near time.Time) (at time.Time, shown bool) {
		_, offsetS := near.In(zone).Zone()
		at = wall.Add(-time.Duration(offsetS) * time.Second).In(zone)
		_, thenS := at.Zone()
		return at, thenS == offsetS
	}
	before, shownBefore := on(wall.AddDate(0, 0, -1))
	if after, shownAfter := on(wall.AddDate(0, 0, 1)); shownAfter && (later || !shownBefore) {
		return after
	}
	return before
}

// statedLength is for a file of one interval, which must give both its ends. Some end it a minute or a second early.
func (t *table) statedLength(from time.Time, options Options) (time.Duration, error) {
	for _, order := range []string{options.DateOrder, "dmy", "mdy"} {
		start, _ := parseStamp(t.stampText(t.rows[0], t.stamp), order)
		end, ok := parseStamp(t.stampText(t.rows[0], t.end), order)
		if ok && start.wall.Day() == from.Day() && end.wall.After(start.wall) {
			length := end.wall.Sub(start.wall)
			if whole := length.Round(5 * time.Minute); whole > length && whole-length <= time.Minute {
				return whole, nil
			}
			return length, nil
		}
	}
	return 0, errors.New("every row has the same time, so the length of an interval is unknown: give at least two")
}
