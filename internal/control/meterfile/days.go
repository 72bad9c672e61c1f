package meterfile

import (
	"encoding/csv"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/timetext"
)

// Markets number a day's hours, and some files give a row to each day. Both are rewritten here with the time at which
// each interval starts. Its end would not do: on the night that clocks go back, an end is on the wrong side of the change.

var (
	hourWord = words(`hour|hr|he`)
	// hourNumber may be marked as the repeat of an hour.
	hourNumber = regexp.MustCompile(`(?i)^(?:HE ?)?(\d{1,2})(?:00|(:00)|[.,]0)?( ?[*X]| DST)?$`)
	// slotLabel heads one interval of a day: a number or a time of day, perhaps with a word before it and a unit after.
	slotLabel = regexp.MustCompile(`(?i)^(?:(?:HE|H|Hr|Hour|Hour Ending|Hour Beginning|Interval|Period|Int|[km]wh?)[ _]?)?` +
		`(\d{1,3})(?::(\d\d)(?::00)? ?([ap]m)?)?(?: ?(?:-|–|to) ?[\d: ]+(?:[ap]m)?)?(?: ?\(?[km]?wh?\)?)?$`)
	slotRange = regexp.MustCompile(`(?i)[\dm] ?(-|–|to) ?\d`)
)

const oneDay = 24 * time.Hour

func clockText(at time.Duration) string {
	return fmt.Sprintf("%02d:%02d", int(at.Hours()), int(at.Minutes())%60)
}

// hourNumbersToStarts puts each hour's start in place of its number, if the table numbers hours beside a date.
func (t *table) hourNumbersToStarts() error {
	if t.date < 0 || !t.is(t.stamp, hourWord) {
		return nil
	}
	starts := make([]string, len(t.rows))
	for i, r := range t.rows {
		found := hourNumber.FindStringSubmatch(r.cell(t.stamp))
		if found == nil {
			return nil
		}
		hour := integer(found[1])
		if t.stampsEnd {
			hour--
		}
		switch {
		case hour >= 0 && hour < 24:
			starts[i] = clockText(time.Duration(hour) * time.Hour)
		case found[2] != "":
			return nil // It is a time of day after all.
		default:
			return fmt.Errorf("line %d: %q under %q is not one of a day's 24 hours: "+
				"check --stamps, and give an hour that comes twice the same number twice",
				r.line, r.cell(t.stamp), t.headings[t.stamp])
		}
	}
	for i, r := range t.rows {
		r.cells[t.stamp] = starts[i]
	}
	t.stampsEnd, t.numberedByEnd = false, t.stampsEnd
	return nil
}

// slotColumns are the columns of a table with a row for each day, or nil.
func (t *table) slotColumns() (slots []int) {
	for column, heading := range t.headings {
		if slotLabel.MatchString(heading) {
			slots = append(slots, column)
		}
	}
	if len(slots) < 24 || len(t.columns(dateWord)) == 0 {
		return nil
	}
	return slots
}

// slotStarts is when each slot's interval starts. The slots must make one whole day: from 0 they are starts, and from 1 ends.
func (t *table) slotStarts(slots []int, options Options) ([]time.Duration, error) {
	length := oneDay / time.Duration(len(slots))
	labels := make([]time.Duration, len(slots))
	for i, column := range slots {
		found := slotLabel.FindStringSubmatch(t.headings[column])
		labels[i] = time.Duration(integer(found[1])) * length
		if found[2] != "" {
			labels[i] = timetext.SinceMidnight(found[1], found[2], "", found[3])
		}
	}
	origin := labels[0]
	for i, label := range labels {
		inStep := label%oneDay == (origin+time.Duration(i)*length)%oneDay
		if !inStep || length%time.Minute != 0 || origin != 0 && origin != length {
			return nil, fmt.Errorf("the %d columns from %q to %q do not divide one day evenly: keep one for each interval",
				len(slots), t.headings[slots[0]], t.headings[slots[len(slots)-1]])
		}
		labels[i] = time.Duration(i) * length
	}
	// Numbers from 1, and ranges, say which interval is meant however the flag is set.
	heading := t.headings[slots[0]]
	isTime := slotLabel.FindStringSubmatch(heading)[2] != ""
	switch {
	case slotRange.MatchString(heading):
	case options.Stamps == "end" && origin == 0, options.Stamps == "start" && origin != 0 && isTime:
		return nil, fmt.Errorf("a day whose first column is %q goes against --stamps %s: leave out --stamps, or correct the headings",
			heading, options.Stamps)
	}
	return labels, nil
}

// unfoldDays reads a table with a row for each day, and returns one with a row for each interval.
func (t *table) unfoldDays(reader *csv.Reader, options Options) (*table, error) {
	slots := t.slotColumns()
	starts, err := t.slotStarts(slots, options)
	if err != nil {
		return nil, err
	}
	t.date = -1
	if t.stamp, err = t.chooseDate(t.columns(dateWord)); err != nil {
		return nil, err
	}
	if t.stamp < 0 {
		t.stamp = t.columns(dateWord)[0]
	}
	if err := t.readRows(reader); err != nil {
		return nil, err
	}
	unit := first(t.columns(unitWord))
	zone := slices.IndexFunc(t.headings, zoneWord.MatchString)
	// Only a zone is kept of the date's heading, and only a unit of a slot's.
	value := strings.TrimSpace("each interval's reading " + unitIn(t.headings[slots[0]]))
	headings := []string{"date", t.headings[t.stamp], value, "unit", "time zone"}
	long := &table{headings: headings, delimiter: t.delimiter, strict: t.strict, stamp: 1, end: -1, endDate: -1, value: 2, unit: 3}
	for _, r := range t.rows {
		for i, column := range slots {
			cells := []string{r.cell(t.stamp), clockText(starts[i]), r.cell(column), r.cell(unit), r.cell(zone)}
			long.rows = append(long.rows, row{r.line, cells})
		}
	}
	return long, nil
}
