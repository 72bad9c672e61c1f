package meterfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/timetext"
)

// A meter's file may have holes, and they are reported. A file of ceilings is an order, so here every row must be
// understood: a row that was passed over would leave the site with no ceiling for that time.

// noCeiling is what a cell says where the site may draw all that it likes.
var noCeiling = []string{"none", "nolimit", "unlimited", "unrestricted", "unconstrained"}

// Ceiling is the most power that may be drawn between two times, which are in the file's own zone.
type Ceiling struct {
	From, To time.Time
	KW       float64
	line     int
	none     bool
}

// ReadCeilings reads a table of ceilings. The result is in order of time, has at least one, and joins neighbours that are
// equal. A row that gives only its start lasts until the next row. readAs names the column, unit and zone that were used.
func ReadCeilings(raw io.Reader, options Options) (ceilings []Ceiling, readAs string, err error) {
	options.ceilings = true
	t, times, err := readTimes(raw, options)
	if err != nil {
		return nil, "", err
	}
	if err = cmp.Or(t.doubtHeadings(options), t.doubtRows(times, options)); err != nil {
		return nil, "", err
	}
	if ceilings, err = t.ceilings(times, options); err != nil {
		return nil, "", err
	}
	if ceilings, err = joined(ceilings); err == nil {
		err = fillEnds(ceilings)
	}
	if err != nil {
		return nil, "", err
	}
	var kept []Ceiling
	for _, c := range ceilings {
		switch last := len(kept) - 1; {
		case c.none:
		case last >= 0 && kept[last].To.Equal(c.From) && kept[last].KW == c.KW:
			kept[last].To = c.To
		default:
			kept = append(kept, c)
		}
	}
	if kept == nil {
		return nil, "", errors.New("no row has a ceiling")
	}
	return kept, t.readAs(times), nil
}

// ceilings has one for each row. An end that the row does not give is zero.
func (t *table) ceilings(times []time.Time, options Options) ([]Ceiling, error) {
	ceilings := make([]Ceiling, len(t.rows))
	for i, r := range t.rows {
		figure := strings.ToLower(t.figure(r))
		c := Ceiling{From: times[i], line: r.line, none: slices.Contains(noCeiling, figure)}
		switch {
		case c.none:
			r.cells[t.value] = ""
		case slices.Contains(noReading, figure):
			return nil, fmt.Errorf("line %d has no figure under %q: give one, or write none if there is no ceiling then", r.line, t.headings[t.value])
		}
		var err error
		if t.stampsEnd {
			c.From, c.To = time.Time{}, times[i]
		} else if c.To, err = t.statedEnd(r, times[i], times, options); err != nil {
			return nil, err
		}
		ceilings[i] = c
	}
	powers, err := t.powers(0, options)
	for i, kw := range powers {
		if ceilings[i].KW = kw; kw < 0 {
			return nil, fmt.Errorf("line %d: the ceiling %q is negative", t.rows[i].line, t.rows[i].cell(t.value))
		}
	}
	return ceilings, err
}

// statedEnd is zero unless the row gives its end. A change of the clocks makes a reading of them ambiguous, so an end that
// reads as another row's start is taken for that start.
func (t *table) statedEnd(r row, from time.Time, starts []time.Time, options Options) (time.Time, error) {
	text := t.endText(r)
	if text == "" {
		return time.Time{}, nil
	}
	if end, _ := timetext.Parse(text, options.DateOrder); end.Zone != "" {
		if to, err := end.In(nil, false); err == nil && to.After(from) {
			return to, nil
		}
	}
	length := t.statedLength(r, from, options)
	wall := timetext.Wall(from).Add(length)
	to := timetext.Instant(wall, from.Location(), false)
	if !to.After(from) {
		to = timetext.Instant(wall, from.Location(), true)
	}
	for _, start := range starts {
		follows := timetext.Wall(start).Equal(wall) && (start.Before(to) || !slices.ContainsFunc(starts, to.Equal))
		repeats := start.Before(to) && !timetext.Wall(start).After(timetext.Wall(from)) // The clocks have gone back.
		if start.After(from) && (follows || repeats) {
			to = start
		}
	}
	if !to.After(from) {
		return to, fmt.Errorf("line %d: the end %q is not a time after the row's start", r.line, text)
	}
	return to, nil
}

// joined sorts the rows, and drops a row that is there twice.
func joined(rows []Ceiling) ([]Ceiling, error) {
	order := func(a, b Ceiling) int { return cmp.Or(a.From.Compare(b.From), a.To.Compare(b.To)) }
	slices.SortStableFunc(rows, order)
	for i, next := range rows[1:] {
		if c := rows[i]; order(c, next) == 0 && (c.KW != next.KW || c.none != next.none) {
			return nil, fmt.Errorf("lines %d and %d give different ceilings for the same time: keep one", c.line, next.line)
		}
	}
	return slices.CompactFunc(rows, func(a, b Ceiling) bool { return order(a, b) == 0 }), nil
}

// fillEnds gives each row the end that it lacks, from its neighbour. The outermost has none, so it is as long as the
// others, if they are all alike.
func fillEnds(rows []Ceiling) error {
	var lengths []time.Duration
	for i := range rows[1:] {
		c, next := &rows[i], &rows[i+1]
		switch {
		case next.From.IsZero():
			next.From = c.To
			lengths = append(lengths, next.To.Sub(next.From))
		case c.To.IsZero():
			c.To = next.From
			lengths = append(lengths, c.To.Sub(c.From))
		case next.From.Before(c.To):
			return fmt.Errorf("line %d starts before line %d ends: ceilings may not overlap", next.line, c.line)
		}
	}
	outer := &rows[len(rows)-1]
	if rows[0].From.IsZero() {
		outer = &rows[0]
	}
	switch even := len(lengths) > 0 && slices.Min(lengths) == slices.Max(lengths); {
	case outer.none || !outer.From.IsZero() && !outer.To.IsZero():
	case !even:
		return fmt.Errorf("line %d does not say how long it lasts, and the rows are not evenly spaced: "+
			"give each row a start and an end, or look for a missing row", outer.line)
	case outer.To.IsZero():
		outer.To = outer.From.Add(lengths[0])
	default:
		outer.From = outer.To.Add(-lengths[0])
	}
	return nil
}
