package meterfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/timetext"
)

func words(list string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)(^|[^\pL])(` + list + `)($|[^\pL])`)
}

var (
	camelHump    = regexp.MustCompile(`(\p{Ll}{2})(\p{Lu})`)
	startWord    = words(`start|starting|begin|beginning|from`)
	endWord      = words(`end|ending|stop|finish|to|until|till|he`)
	dateWord     = words(`date|day`)
	timeWord     = words(`time|timestamp|datetime|interval|period|hour|hr|he`)
	utcWord      = words(`utc`)
	valueWord    = words(`usage|consumption|import|demand|energy|power|load|value|reading|baseline|cbl|[km]?w(h|hrs?)?`)
	baselineWord = words(`baseline|cbl`)
	ceilingWord  = words(`ceilings?|limits?|cap|capacity|max|maximum|allowed|allowance|envelope`)
	unitWord     = words(`units?|uom`)
	otherWord    = words(`export|exported|received|generation|generated|reactive|apparent|kvarh?|kvah?|factor|` +
		`cost|price|rate|multiplier|type|status|quality|flag|zone|offset|length|duration|revision|repeated`)
	// asideWord marks a time that is not the interval's.
	asideWord = words(`read|bill|billed|billing|created|updated|modified|posted|published|week`)
	// plainEnergy is a heading that can only mean what the site used.
	plainEnergy = regexp.MustCompile(`(?i)^(?:usage|use|used|consumption|import|imported|delivered|energy|total|interval|metered|` +
		`actual|active|site|load|value|reading|baseline|cbl|[km]?[ _-]?w[ _·-]?(?:h|hrs?|hours?)|\PL)+$`)
)

func (t *table) is(column int, pattern *regexp.Regexp) bool {
	return pattern.MatchString(camelHump.ReplaceAllString(t.headings[column], "$1 $2"))
}

func (t *table) columns(patterns ...*regexp.Regexp) (found []int) {
	for column := range t.headings {
		if !t.is(column, otherWord) && slices.ContainsFunc(patterns, func(p *regexp.Regexp) bool { return t.is(column, p) }) {
			found = append(found, column)
		}
	}
	return found
}

func keep(columns []int, wanted func(column int) bool) []int {
	return slices.DeleteFunc(slices.Clone(columns), func(column int) bool { return !wanted(column) })
}

// prefer keeps the wanted columns, or all if none is.
func prefer(columns []int, wanted func(column int) bool) []int {
	if kept := keep(columns, wanted); len(kept) > 0 {
		return kept
	}
	return columns
}

func (t *table) timeColumns() []int {
	return keep(t.columns(startWord, endWord, dateWord, timeWord, utcWord), func(column int) bool { return unitIn(t.headings[column]) == "" })
}

func (t *table) valueColumns(options Options) []int {
	if options.Column != "" {
		if column := slices.IndexFunc(t.headings, func(h string) bool { return strings.EqualFold(h, options.Column) }); column >= 0 {
			return []int{column}
		}
		return nil
	}
	columns := t.columns(valueWord)
	if options.ceilings {
		columns = prefer(t.columns(valueWord, ceilingWord), func(column int) bool { return t.is(column, ceilingWord) })
	}
	return keep(columns, func(column int) bool { return !slices.Contains(t.timeColumns(), column) && !t.is(column, unitWord) })
}

func (t *table) holdsDates(column int) bool { return t.is(column, dateWord) && !t.is(column, timeWord) }
func (t *table) holdsTimes(column int) bool { return !t.holdsDates(column) }

func first(columns []int) int { return append(slices.Clone(columns), -1)[0] }

// chooseDate takes one of the columns of dates, or -1 if there are none.
func (t *table) chooseDate(columns []int) (int, error) {
	columns = prefer(keep(columns, t.holdsDates), func(column int) bool { return !t.is(column, asideWord) })
	columns = prefer(columns, func(column int) bool { return !strings.EqualFold(t.headings[column], "day") })
	if len(columns) > 1 {
		return -1, fmt.Errorf("both %q and %q could be the dates: keep one", t.headings[columns[0]], t.headings[columns[1]])
	}
	return first(columns), nil
}

func (t *table) chooseTimes(options Options) (err error) {
	var starts, ends, plain []int
	for _, column := range t.timeColumns() {
		switch {
		case t.is(column, startWord):
			starts = append(starts, column)
		case t.is(column, endWord):
			ends = append(ends, column)
		default:
			plain = append(plain, column)
		}
	}
	chosen := plain
	switch {
	case len(starts) > 0 && (options.Stamps != "end" || len(ends) > 0):
		chosen = starts
	case len(ends) > 0 && options.Stamps != "start":
		chosen, t.stampsEnd = ends, true
	case len(starts)+len(ends) > 0:
		return fmt.Errorf("the heading %q goes against --stamps %s: leave out --stamps, or correct the heading",
			t.headings[slices.Concat(starts, ends)[0]], options.Stamps)
	case options.Stamps == "":
		return fmt.Errorf("%q does not say whether a time starts or ends its interval: give --stamps start or --stamps end", t.headings[plain[0]])
	default:
		t.stampsEnd = options.Stamps == "end"
	}
	times := prefer(keep(chosen, t.holdsTimes), func(column int) bool { return !t.is(column, asideWord) })
	// Of a UTC and a local column, --zone means the local, unless it is the zone that the other names.
	times = prefer(times, func(column int) bool { return sameFixedZone(t.zoneIn(column), options.Zone) })
	t.stamp = first(prefer(times, func(column int) bool { return (t.zoneIn(column) == "") == (options.Zone != "") }))
	t.end, t.endDate = -1, -1
	if !t.stampsEnd {
		inSameZone := func(column int) bool { return t.zoneIn(column) == t.zoneIn(t.stamp) }
		t.end = first(prefer(keep(ends, t.holdsTimes), inSameZone))
		if t.strict { // a reading's end only checks its length, but a ceiling may last for days
			t.endDate = first(prefer(keep(ends, t.holdsDates), inSameZone))
		}
	}
	t.clock = first(keep(plain, t.holdsTimes))
	dates := prefer(slices.Concat(chosen, plain), func(column int) bool { return slices.Contains(chosen, column) && t.holdsDates(column) })
	dates = slices.Compact(slices.Sorted(slices.Values(dates)))
	if t.stamp >= 0 {
		dates = prefer(dates, func(column int) bool { return t.holdsDates(column) && t.zoneIn(column) == t.zoneIn(t.stamp) })
	}
	t.date, t.dateDoubt = t.chooseDate(dates)
	if t.stamp < 0 {
		t.date, t.stamp, err = -1, t.date, t.dateDoubt
	}
	return err
}

// settleTimes finishes the choice by what the rows hold.
func (t *table) settleTimes() error {
	sample := t.rows[0]
	// As under "Start Date,Time".
	if t.date < 0 && t.holdsDates(t.stamp) && !strings.Contains(sample.cell(t.stamp), ":") && clockLabel.MatchString(sample.cell(t.clock)) {
		t.date, t.stamp = t.stamp, t.clock
	}
	if err := t.spaceRanges(); err != nil {
		return err
	}
	if rangeEnd.MatchString(sample.cell(t.stamp)) {
		t.stampsEnd = false // Its first half is what is read.
	}
	if dated.MatchString(sample.cell(t.stamp)) {
		t.date = -1
		return nil
	}
	return t.dateDoubt
}

// isoTime is written as only a time and its offset are: after a T, or with seconds in its first half alone.
var isoTime = regexp.MustCompile(`\dT\d|:\d\d:\d\d-\d\d:\d\d$`)

var tightRange = regexp.MustCompile(`(\d{1,2}):(\d\d)(:\d\d)?[-–](\d{1,2}):(\d\d)(:\d\d)?$`)

// spaceRanges marks cells such as 09:00-09:15 as ranges, if in most rows the second half moves with the first.
// One that stands still is an offset. If neither half moves, it could be either.
func (t *table) spaceRanges() error {
	halves := func(r row) (from, to time.Duration, found bool) {
		parts := tightRange.FindStringSubmatch(r.cell(t.stamp))
		if parts == nil {
			return 0, 0, false
		}
		return timetext.SinceMidnight(parts[1], parts[2], "", ""), timetext.SinceMidnight(parts[4], parts[5], "", ""), true
	}
	moving, still := 0, 0
	for i, r := range t.rows[1:] {
		lastFrom, lastTo, lastFound := halves(t.rows[i])
		switch from, to, found := halves(r); {
		case !found || !lastFound || from == lastFrom:
		case (to-lastTo-from+lastFrom)%oneDay == 0:
			moving++
		case to == lastTo:
			still++
		}
	}
	sample := t.rows[0].cell(t.stamp)
	if from, to, _ := halves(t.rows[0]); moving+still == 0 && 0 < from && from < to && !isoTime.MatchString(sample) {
		return fmt.Errorf("line %d: %q could be a range, or a time and its offset: put spaces round a range's dash, or write a time as 2027-01-05T07:00-08:00",
			t.rows[0].line, sample)
	}
	if moving <= still {
		return nil
	}
	for _, r := range t.rows {
		r.cells[t.stamp] = tightRange.ReplaceAllString(r.cells[t.stamp], "$1:$2$3 - $4:$5$6")
	}
	return nil
}

// chooseValue prefers energy, on which bills rest, to demand, which may be a peak. Any other choice is the user's.
func (t *table) chooseValue(options Options) error {
	candidates := t.valueColumns(options)
	isBaseline := func(column int) bool { return t.is(column, baselineWord) }
	if options.Column == "" {
		candidates = prefer(candidates, func(column int) bool { return isBaseline(column) == options.Baseline })
		if !options.Baseline && isBaseline(candidates[0]) {
			return fmt.Errorf("%q looks like a baseline, and not a meter's readings: name the readings with --column", t.headings[candidates[0]])
		}
	}
	others := keep(candidates, func(column int) bool { return !strings.HasSuffix(unitIn(t.headings[column]), "w") })
	if len(others) == 1 && !options.ceilings && strings.HasSuffix(unitIn(t.headings[others[0]]), "wh") && plainEnergy.MatchString(t.headings[others[0]]) {
		candidates = others
	}
	if len(candidates) > 1 {
		return fmt.Errorf("both %q and %q could be the readings: name one with %s",
			t.headings[candidates[0]], t.headings[candidates[1]], options.columnFlag())
	}
	t.value, t.unit = candidates[0], -1
	if units := t.columns(unitWord); len(units) > 0 && units[0] != t.value {
		t.unit = units[0]
	}
	return nil
}
