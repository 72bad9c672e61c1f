package meterfile

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/timetext"
)

var (
	dated = regexp.MustCompile(`^\d{1,4}[-/.]\d{1,2}[-/.]\d{1,4}`)
	// rangeEnd is the second half of a cell that gives both ends.
	rangeEnd = regexp.MustCompile(` (to|-|–) (.*)$`)
)

func integer(digits string) int {
	n, _ := strconv.Atoi(digits)
	return n
}

func (t *table) stampText(r row, column int) string {
	text := rangeEnd.ReplaceAllString(r.cell(column), "")
	if date := timetext.DatePart(r.cell(t.date)); date != "" && clockLabel.MatchString(text) {
		return date + " " + text
	}
	return text
}

func (t *table) stamps(order string) ([]timetext.Stamp, error) {
	stamps := make([]timetext.Stamp, len(t.rows))
	for i, r := range t.rows {
		var ok bool
		stamps[i], ok = timetext.Parse(t.stampText(r, t.stamp), order)
		if !ok {
			return stamps[:i], fmt.Errorf("line %d: %q is not a date and time such as 2027-01-05 17:00 or 2027-01-05T17:00-06:00",
				r.line, t.stampText(r, t.stamp))
		}
		stamps[i].Wall = stamps[i].Wall.Truncate(time.Second)
	}
	return stamps, nil
}

// orderedStamps takes the order of day and month from the dates, if only one fits them all. Dates with dots begin with the day.
func (t *table) orderedStamps(options Options) ([]timetext.Stamp, error) {
	if options.DateOrder != "" {
		return t.stamps(options.DateOrder)
	}
	first := t.stampText(t.rows[0], t.stamp)
	dayFirst, dayErr := t.stamps(timetext.DayFirst)
	monthFirst, monthErr := t.stamps(timetext.MonthFirst)
	switch {
	case len(monthFirst) > len(dayFirst):
		return monthFirst, monthErr
	case dayErr != nil, monthErr != nil, timetext.IsDotted(first), slices.Equal(dayFirst, monthFirst):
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
	zones, err := t.zonesOf(options)
	if err != nil {
		return nil, err
	}
	newestFirst := fallsMoreOften(stamps)
	if err := t.placeMidnights(stamps, newestFirst); err != nil {
		return nil, err
	}
	counts := map[time.Time]int{}
	for _, s := range stamps {
		counts[s.Wall]++
	}
	times, seen := make([]time.Time, len(stamps)), map[time.Time]bool{}
	for i, s := range stamps {
		later := counts[s.Wall] > 1 && seen[s.Wall] != newestFirst
		seen[s.Wall] = true
		times[i], err = zones.instant(s, t.rows[i], later)
		if err != nil {
			return nil, fmt.Errorf("line %d: %q: %w", t.rows[i].line, t.stampText(t.rows[i], t.stamp), err)
		}
		times[i] = t.acrossClockChange(s.Wall, times[i], counts, later)
	}
	return times, nil
}

// acrossClockChange corrects the time of an interval that ends as the clocks change. counts has the rows for each reading of the clock.
func (t *table) acrossClockChange(wall, at time.Time, counts map[time.Time]int, later bool) time.Time {
	zone := at.Location()
	skipped := !timetext.Wall(at).Equal(wall)
	// An hour that is numbered 3, after 1, began at 01:00.
	if before := wall.Add(-time.Hour); t.numberedByEnd && skipped && counts[before] == 0 {
		return timetext.Instant(before, zone, false)
	}
	// On the old clock, the first of two hours from 01:00 ends at 02:00 too.
	justBefore := wall.Add(-time.Second)
	first, second := timetext.Instant(justBefore, zone, false), timetext.Instant(justBefore, zone, true)
	if t.stampsEnd && counts[wall] > 1 && !later && !first.Equal(second) && at.Sub(second) == time.Second {
		return first.Add(time.Second)
	}
	return at
}

func fallsMoreOften(stamps []timetext.Stamp) bool {
	rises := 0
	for i := range stamps[1:] {
		rises += stamps[i+1].Wall.Compare(stamps[i].Wall)
	}
	return rises < 0 || rises == 0 && stamps[0].Wall.After(stamps[len(stamps)-1].Wall)
}

// placeMidnights goes by the rows' order. An end of 00:00 that follows the other rows of its date is that date's 24:00.
// If any other time of day goes on in step while its date does not, the dates are on another clock, and the file is refused.
func (t *table) placeMidnights(stamps []timetext.Stamp, newestFirst bool) error {
	inOrder := slices.All(stamps)
	if newestFirst {
		inOrder = slices.Backward(stamps)
	}
	var last time.Time
	var step time.Duration
	inStep, seen := 0, map[time.Time]bool{}
	for i, s := range inOrder {
		gap := s.Wall.Sub(last)
		switch {
		case gap >= 0:
		case t.stampsEnd && s.Wall.Equal(last.Truncate(oneDay)):
			stamps[i].Wall = s.Wall.Add(oneDay)
		case t.stampsEnd && gap == -oneDay && s.Wall.Equal(s.Wall.Truncate(oneDay)):
			stamps[i].Wall = last // The row is there twice.
		case inStep > 0 && gap == step-oneDay && !seen[s.Wall]:
			return fmt.Errorf("line %d: %q is a day before where the rows around it put it: give the dates and the times on one clock",
				t.rows[i].line, t.stampText(t.rows[i], t.stamp))
		}
		if inStep++; gap != step {
			step, inStep = gap, 0
		}
		last, seen[stamps[i].Wall] = stamps[i].Wall, true
	}
	return nil
}
