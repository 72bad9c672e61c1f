package meterfile

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// These checks refuse tables that can be read as ceilings, but probably mean something else.

var (
	reductionWord = words(`reduction|reduce|cuts?|curtail|curtailed|curtailment|shed|relief|turn ?down`)
	shareWord     = words(`percent|percentage|pct`)
	durationWord  = words(`duration|length|seconds|minutes|mins|hours|hrs`)
	placeWord     = words(`site|feed|feeder|meter|connection|supply|mpan|nmi`)
	withdrawnWord = words(`cancell?ed|withdrawn|revoked|superseded`)
)

func (t *table) doubtHeadings(options Options) error {
	heading := t.headings[t.value]
	switch {
	case strings.Contains(heading, "%") || t.is(t.value, shareWord):
		return fmt.Errorf("%q is a share, and a ceiling is a power: give it in kW or MW", heading)
	case options.Column == "" && t.is(t.value, reductionWord) && !t.is(t.value, ceilingWord):
		return fmt.Errorf("%q looks like how much to cut, and a ceiling is the most to draw: if these are ceilings, name them with --column", heading)
	}
	sample := t.rows[0]
	for column, other := range t.headings {
		if column == t.value || unitIn(other) != "" || slices.Contains(t.timeColumns(), column) {
			continue
		}
		isTime := clockLabel.MatchString(sample.cell(column)) || dated.MatchString(sample.cell(column))
		if (t.is(column, durationWord) || isTime && !t.is(column, asideWord)) && !t.givesEnds() && !t.stampsEnd {
			return fmt.Errorf(`%q may say how long each ceiling lasts: put each row's end under the heading "end", or remove that column`, other)
		}
		differs := func(r row) bool { return r.cell(column) != "" && r.cell(column) != sample.cell(column) }
		if at := slices.IndexFunc(t.rows, differs); at >= 0 && t.is(column, placeWord) {
			return fmt.Errorf("lines %d and %d differ under %q: give each site or feed a file of its own", sample.line, t.rows[at].line, other)
		}
	}
	return nil
}

func (t *table) givesEnds() bool {
	return slices.ContainsFunc(t.rows, func(r row) bool { return t.endText(r) != "" })
}

func (t *table) doubtRows(times []time.Time, options Options) error {
	givesEnds := t.givesEnds()
	for i, r := range t.rows {
		end := t.endText(r)
		switch at := slices.IndexFunc(r.cells, withdrawnWord.MatchString); {
		case at >= 0:
			return fmt.Errorf("line %d says %q: remove the row, or that word if the ceiling stands", r.line, r.cells[at])
		case givesEnds && end == "" && !slices.Contains(noCeiling, strings.ToLower(t.figure(r))):
			return fmt.Errorf("line %d has no end, and other rows have", r.line)
		case t.end < 0 && t.endDate >= 0 && end != "" && !strings.Contains(end, ":"):
			return fmt.Errorf("line %d: the end %q could be that day's start or its end: add a time of day", r.line, end)
		case options.Date != "" && i > 0 && times[i].Before(times[i-1]) && !slices.ContainsFunc(times[:i], times[i].Equal):
			return fmt.Errorf("line %d is earlier than line %d, and may be of the next day: put the rows in order, or give each its date", r.line, t.rows[i-1].line)
		}
	}
	return nil
}
