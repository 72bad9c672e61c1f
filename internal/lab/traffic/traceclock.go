package traffic

import (
	"math"
	"time"
)

// A number of seconds from unixFrom on is a Unix time, of 2001 or later. One from unixMillisFrom on is in milliseconds.
const unixFrom, unixMillisFrom = 1e9, 1e12

// traceClock reads a trace's times: seconds from its start or, if the first row has one, dates or Unix times, which count from that row.
type traceClock struct {
	// start is set by a first row that has a date.
	start *time.Time
	begun bool
}

func (c *traceClock) read(table *table) (atS float64) {
	first := !c.begun
	c.begun = true
	if !first && c.start.IsZero() {
		return table.number(columnAt)
	}
	at, dated := readInstant(table)
	switch {
	case first && !dated:
		return table.number(columnAt)
	case first:
		*c.start = at
	case !dated:
		table.fail(columnAt, "a date and time, or a Unix time, as in the first row")
	}
	return at.Sub(*c.start).Seconds()
}

// readInstant takes a date with no zone for UTC.
func readInstant(table *table) (at time.Time, dated bool) {
	text := table.text(columnAt)
	seconds, err := table.parse(text)
	switch {
	case err != nil:
		return parseDate(text)
	case seconds >= unixMillisFrom:
		seconds /= 1000
	}
	return time.UnixMicro(int64(math.Round(1e6 * seconds))).UTC(), seconds >= unixFrom && seconds < unixMillisFrom/100
}
