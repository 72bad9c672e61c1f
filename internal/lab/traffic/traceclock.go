package traffic

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/timetext"
)

// Dates says what a trace's dates do not.
type Dates struct {
	// Zone is that of dates that give none. Nil is UTC.
	Zone *time.Location
	// Order is timetext.DayFirst or MonthFirst. It is needed only if the first date could be either.
	Order string
}

func isDate(text string) bool {
	_, dayFirst := timetext.Parse(text, timetext.DayFirst)
	_, monthFirst := timetext.Parse(text, timetext.MonthFirst)
	return dayFirst || monthFirst
}

// settleOrder takes the order of day and month from the first date.
func (d *Dates) settleOrder(text string) error {
	_, isDayFirst := timetext.Parse(text, timetext.DayFirst)
	_, isMonthFirst := timetext.Parse(text, timetext.MonthFirst)
	_, plain := timetext.Parse(text, "")
	switch {
	case d.Order != "" || plain:
	case !isDayFirst:
		d.Order = timetext.MonthFirst
	case !isMonthFirst || timetext.IsDotted(text):
		d.Order = timetext.DayFirst
	default:
		return errors.New("clear about its day and its month: put the year first, or give offer --date-order")
	}
	return nil
}

// read takes a time that the clocks showed twice for the later, if the first is well before the last row's.
func (d Dates) read(text string, last time.Time) (time.Time, error) {
	const misordered = time.Minute
	stamp, ok := timetext.Parse(text, d.Order)
	if !ok || !stamp.HasSeconds {
		return time.Time{}, errors.New("a date and time with its seconds, such as 2023-11-16 18:15:46.68, or a Unix time, as in the first row")
	}
	zone := cmp.Or(d.Zone, time.UTC)
	at, err := stamp.In(zone, false)
	if err == nil && last.Sub(at) > misordered {
		at, err = stamp.In(zone, true)
	}
	if err != nil {
		return at, fmt.Errorf("in the zone that is given: %w", err)
	}
	return at, nil
}

// traceClock reads a trace's times: seconds from its start or, if the first row has one, dates or Unix times, which count from that row.
type traceClock struct {
	Dates
	// start is the time of the first row, if it has a date, and last that of the latest.
	start, last time.Time
	// firstS and lastS are the same in a trace of seconds.
	firstS, lastS float64
	rows          int
}

func (c *traceClock) read(table *table) (atS float64) {
	c.rows++
	text := table.text(columnAt)
	number, notNumber := table.parse(text)
	at, isUnix := timetext.Unix(number)
	if c.start.IsZero() && (c.rows > 1 || notNumber == nil && !isUnix || !isUnix && !isDate(text)) {
		c.lastS = table.number(columnAt)
		if c.rows == 1 {
			c.firstS = c.lastS
		}
		return c.lastS
	}
	var err error
	if c.rows == 1 && !isUnix {
		err = c.settleOrder(text)
	}
	if err == nil && !isUnix {
		at, err = c.Dates.read(text, c.last)
	}
	if err != nil {
		table.fail(columnAt, err.Error())
	}
	if c.rows == 1 {
		c.start = at
	}
	c.last = at
	return at.Sub(c.start).Seconds()
}

// check refuses, once all is read, seconds that look like a spreadsheet's dates: half a day of nothing, and then all in a moment.
func (c *traceClock) check() error {
	const mostDays = 92
	if c.rows > 1 && timetext.IsSerialDate(c.firstS) && c.lastS-c.firstS < mostDays {
		return fmt.Errorf("its times run from %g to %g, which looks like a spreadsheet's count of days: "+
			"save them as dates with seconds, or as seconds from 0", c.firstS, c.lastS)
	}
	return nil
}
