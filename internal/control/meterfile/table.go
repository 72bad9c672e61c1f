package meterfile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

// mostTitleRows is how far down the headings are looked for.
const mostTitleRows = 50

// table is the rows under a file's headings, and what its columns hold. A column that it lacks is -1.
type table struct {
	headings  []string
	rows      []row
	delimiter rune
	// date goes before stamp where a time takes two columns. end is set only beside a start.
	date, stamp, end, value, unit int
	stampsEnd                     bool
}

type row struct {
	line  int
	cells []string
}

func (r row) cell(column int) string {
	if column < 0 || column >= len(r.cells) {
		return ""
	}
	return r.cells[column]
}

func words(list string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)(^|[^\pL])(` + list + `)($|[^\pL])`)
}

var (
	camelHump = regexp.MustCompile(`(\p{Ll}{2})(\p{Lu})`)
	startWord = words(`start|starting|begin|beginning|from`)
	endWord   = words(`end|ending|to|until|he`)
	dateWord  = words(`date|day`)
	timeWord  = words(`time|timestamp|datetime|interval|period|hour|hr|he|utc`)
	valueWord = words(`usage|consumption|import|demand|energy|power|load|value|reading|baseline|[km]?wh?`)
	unitWord  = words(`units?|uom`)
	otherWord = words(`export|exported|generation|reactive|apparent|kvarh?|kvah?|factor|` +
		`cost|price|rate|type|status|quality|flag|zone|length|duration|revision|repeated`)
	anyDigit   = regexp.MustCompile(`\d`)
	clockLabel = regexp.MustCompile(`^\d{1,2}:\d\d`)
)

// readTable finds the headings: the first row that, by some delimiter, names both a time and a reading.
func readTable(text []byte, options Options) (*table, error) {
	var best *table
	var rest *csv.Reader
	bestAt := mostTitleRows
	for _, delimiter := range ",;\t|" {
		reader := csv.NewReader(bytes.NewReader(text))
		reader.Comma = delimiter
		reader.FieldsPerRecord = -1
		reader.LazyQuotes = true
		reader.TrimLeadingSpace = delimiter != '\t'
		for at := 0; at < bestAt; at++ {
			headings, err := nextRow(reader)
			if err != nil {
				break
			}
			t := &table{headings: headings.cells, delimiter: delimiter}
			if t.slotColumns() != nil || len(t.timeColumns()) > 0 && len(t.valueColumns(options)) > 0 {
				best, rest, bestAt = t, reader, at
			}
		}
	}
	switch {
	case best == nil && options.Column != "":
		return nil, fmt.Errorf("no row of headings has both a time and the --column %q", options.Column)
	case best == nil:
		return nil, fmt.Errorf(
			`none of the first %d rows has headings for a time and a reading, such as "interval start,kWh": `+
				`add them, or name the reading with --column`,
			mostTitleRows)
	case best.slotColumns() != nil:
		return best.unfoldDays(rest)
	}
	if err := errors.Join(best.chooseTimes(options), best.chooseValue(options)); err != nil {
		return nil, err
	}
	if err := best.readRows(rest); err != nil {
		return nil, err
	}
	return best, best.hourNumbersToStarts()
}

func nextRow(reader *csv.Reader) (row, error) {
	cells, err := reader.Read()
	if err != nil {
		return row{}, err
	}
	for i, cell := range cells {
		cells[i] = strings.Join(strings.Fields(cell), " ")
	}
	line, _ := reader.FieldPos(0)
	return row{line, cells}, nil
}

// readRows skips those with no time, such as totals and notes.
func (t *table) readRows(reader *csv.Reader) error {
	for {
		r, err := nextRow(reader)
		switch {
		case errors.Is(err, io.EOF) && len(t.rows) == 0:
			return fmt.Errorf("no row has a time under %q", t.headings[t.stamp])
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case t.isNote(r):
		case len(r.cells) > len(t.headings) && strings.Join(r.cells[len(t.headings):], "") != "":
			return fmt.Errorf("line %d has more cells than there are headings: put quotes around any number that has a %q in it",
				r.line, t.delimiter)
		default:
			t.rows = append(t.rows, r)
		}
	}
}

// isNote reports whether a row is a comment, a title or a total, and so has no reading.
func (t *table) isNote(r row) bool {
	comment := strings.HasPrefix(r.cells[0], "#")
	title := strings.Join(r.cells[1:], "") == "" && !dated.MatchString(r.cells[0])
	noTime := !anyDigit.MatchString(r.cell(t.stamp))
	noDate := r.cell(t.date) != "" && !anyDigit.MatchString(r.cell(t.date))
	return comment || title || noTime || noDate
}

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

func (t *table) timeColumns() []int {
	return slices.DeleteFunc(t.columns(startWord, endWord, dateWord, timeWord), func(column int) bool {
		return unitIn(t.headings[column]) != ""
	})
}

func (t *table) valueColumns(options Options) []int {
	if options.Column != "" {
		if column := slices.IndexFunc(t.headings, func(h string) bool { return strings.EqualFold(h, options.Column) }); column >= 0 {
			return []int{column}
		}
		return nil
	}
	return slices.DeleteFunc(t.columns(valueWord), func(column int) bool {
		return slices.Contains(t.timeColumns(), column) || t.is(column, unitWord)
	})
}

func (t *table) chooseTimes(options Options) error {
	// find returns the first column that holds only dates, or the first that holds times.
	find := func(among []int, dates bool) int {
		for _, column := range among {
			if dates == (t.is(column, dateWord) && !t.is(column, timeWord)) {
				return column
			}
		}
		return -1
	}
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
	t.end = -1
	switch {
	case len(starts) > 0:
		chosen, t.end = starts, find(ends, false)
	case len(ends) > 0:
		chosen, t.stampsEnd = ends, true
	case options.Stamps == "":
		return fmt.Errorf("%q does not say whether a time starts or ends its interval: give --stamps start or --stamps end", t.headings[plain[0]])
	default:
		t.stampsEnd = options.Stamps == "end"
	}
	t.date = find(slices.Concat(chosen, plain), true)
	t.stamp = find(chosen, false)
	if t.stamp < 0 {
		t.date, t.stamp = -1, t.date
	}
	return nil
}

// chooseValue prefers energy, on which bills rest, to demand, which may be a peak.
func (t *table) chooseValue(options Options) error {
	candidates := t.valueColumns(options)
	for _, suffix := range []string{"wh", "w"} {
		preferred := slices.DeleteFunc(slices.Clone(candidates), func(c int) bool { return !strings.HasSuffix(unitIn(t.headings[c]), suffix) })
		if len(preferred) > 0 {
			candidates = preferred
		}
	}
	if len(candidates) > 1 {
		return fmt.Errorf("both %q and %q could be the readings: name one with --column", t.headings[candidates[0]], t.headings[candidates[1]])
	}
	t.value, t.unit = candidates[0], -1
	if units := t.columns(unitWord); len(units) > 0 && units[0] != t.value {
		t.unit = units[0]
	}
	return nil
}
