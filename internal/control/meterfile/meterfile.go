// Package meterfile reads interval data and ceilings, as utilities export it and spreadsheets save it.
// Where a file could mean two things, it asks for the option that says which.
package meterfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/textfile"
	"github.com/ebbgate/ebbgate/internal/base/timetext"
)

// MaxBytes holds a year of one-minute data.
const MaxBytes = 64 << 20

// Options say what a file does not. The errors name them by their flags.
type Options struct {
	// Column is the heading of the readings, and Unit one of W, kW, MW, Wh, kWh and MWh.
	Column, Unit string
	// Stamps is "start" or "end": which end of its interval a row's time is.
	Stamps string
	// Zone is a name such as Europe/Berlin, or an offset such as -06:00.
	Zone string
	// DateOrder is "dmy" or "mdy", and Decimal is "." or ",".
	DateOrder, Decimal string
	// Baseline is set if the file is read for a baseline, and not for a meter's readings.
	Baseline bool
	// Date is the day of rows that give only a time of day, such as 2027-01-05.
	Date string
	// ceilings is set if the figures are ceilings, and not readings.
	ceilings bool
}

func (o Options) columnFlag() string {
	if o.Baseline {
		return "--baseline-column"
	}
	return "--column"
}

// Series is mean power in intervals of one length, in order. An interval with no reading is left out.
type Series struct {
	Length   time.Duration
	Readings []Reading
	// ReadAs names the column, unit and zone that were used.
	ReadAs string
}

// Reading is the mean power from a time, which is in the file's own zone.
type Reading struct {
	From time.Time
	KW   float64
	line int
}

// MeanKW is the mean power between two times, and the share of that time which has readings.
func (s *Series) MeanKW(from, to time.Time) (kw, coverage float64) {
	var kwS, coveredS float64
	for _, r := range s.During(from, to) {
		spanS := (min(r.From.Add(s.Length).Sub(from), to.Sub(from)) - max(r.From.Sub(from), 0)).Seconds()
		kwS, coveredS = kwS+r.KW*spanS, coveredS+spanS
	}
	if coveredS == 0 {
		return 0, 0
	}
	return kwS / coveredS, coveredS / to.Sub(from).Seconds()
}

// Span is the time from the first reading to the end of the last.
func (s *Series) Span() (from, to time.Time) {
	return s.Readings[0].From, s.Readings[len(s.Readings)-1].From.Add(s.Length)
}

// Open reads the file at path.
func Open(path string, options Options) (*Series, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	series, err := Read(file, options)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return series, nil
}

// readTimes reads a file's table, and each row's time.
func readTimes(raw io.Reader, options Options) (*table, []time.Time, error) {
	if err := options.validate(); err != nil {
		return nil, nil, err
	}
	text, err := io.ReadAll(io.LimitReader(textfile.NewReader(raw), MaxBytes+1))
	start := bytes.TrimSpace(text)
	switch {
	case err != nil:
		return nil, nil, err
	case len(text) > MaxBytes:
		return nil, nil, fmt.Errorf("the file is over the limit of %d MiB: export fewer days", MaxBytes>>20)
	case len(start) == 0:
		return nil, nil, errors.New("the file is empty")
	case bytes.HasPrefix(start, []byte("<")), bytes.IndexByte(text, 0) >= 0:
		return nil, nil, errors.New("the file is a workbook, an archive, XML or text in an unknown encoding: save it as CSV in UTF-8")
	}
	t, err := readTable(text, options)
	if err != nil {
		return nil, nil, err
	}
	if err := cmp.Or(t.dropOtherChannels(), t.checkUnscaled(options)); err != nil {
		return nil, nil, err
	}
	times, err := t.times(options)
	return t, times, err
}

func (t *table) readAs(times []time.Time) string {
	return fmt.Sprintf("%q in %s, at the times under %q in %s", t.headings[t.value], t.readUnit, t.headings[t.stamp], times[0].Location())
}

// Read reads a table with a row for each interval, or for each day. The result has at least one reading.
func Read(raw io.Reader, options Options) (*Series, error) {
	t, times, err := readTimes(raw, options)
	if err != nil {
		return nil, err
	}
	length, err := t.length(times, options)
	if err != nil {
		return nil, err
	}
	powers, err := t.powers(length, options)
	if err != nil {
		return nil, err
	}
	series := &Series{Length: length, ReadAs: t.readAs(times)}
	for i, at := range times {
		if t.stampsEnd {
			at = at.Add(-length)
		}
		series.Readings = append(series.Readings, Reading{at, powers[i], t.rows[i].line})
	}
	return series, series.tidy()
}

func (o Options) validate() error {
	oneOf := func(flag, value string, allowed ...string) error {
		if value == "" || slices.Contains(allowed, value) {
			return nil
		}
		return fmt.Errorf("%s is %q: use one of %q", flag, value, allowed)
	}
	var unitErr error
	if o.Unit != "" && unitIn(o.Unit) == "" {
		unitErr = fmt.Errorf("--unit is %q: use W, kW, MW, Wh, kWh or MWh", o.Unit)
	}
	if _, err := time.Parse(time.DateOnly, o.Date); err != nil && o.Date != "" {
		return fmt.Errorf("--date is %q: write it as in 2027-01-05", o.Date)
	}
	return cmp.Or(unitErr, oneOf("--stamps", o.Stamps, "start", "end"),
		oneOf("--date-order", o.DateOrder, timetext.DayFirst, timetext.MonthFirst), oneOf("--decimal", o.Decimal, ".", ","))
}

// tidy sorts the readings. It drops those that are not above zero, which is how exports fill a gap.
func (s *Series) tidy() error {
	s.Readings = slices.DeleteFunc(s.Readings, func(r Reading) bool { return r.KW <= 0 })
	if len(s.Readings) == 0 {
		return errors.New("no row has a reading above zero")
	}
	slices.SortStableFunc(s.Readings, func(a, b Reading) int { return a.From.Compare(b.From) })
	for i, next := range s.Readings[1:] {
		if r := s.Readings[i]; r.From.Equal(next.From) && r.KW != next.KW {
			return fmt.Errorf("lines %d and %d give different readings for %s: keep the rows of one meter and one channel",
				r.line, next.line, r.From.Format(time.RFC3339))
		}
	}
	s.Readings = slices.CompactFunc(s.Readings, func(a, b Reading) bool { return a.From.Equal(b.From) })
	return nil
}

// During returns the readings that overlap a time.
func (s *Series) During(from, to time.Time) []Reading {
	firstFrom := func(at time.Time) int {
		index, _ := slices.BinarySearchFunc(s.Readings, at, func(r Reading, at time.Time) int { return r.From.Compare(at) })
		return index
	}
	first := firstFrom(from.Add(1 - s.Length))
	return s.Readings[first:max(first, firstFrom(to))]
}
