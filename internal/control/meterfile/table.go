package meterfile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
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
	// clock is a column of times that says neither start nor end.
	clock int
	// numberedByEnd is set if the file numbers its hours from 1.
	stampsEnd, numberedByEnd bool
	// readUnit is that of the last reading taken.
	readUnit string
	// dateDoubt is why no date was chosen. It matters only if the times have none.
	dateDoubt error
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

var (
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
		return nil, fmt.Errorf("no row of headings has both a time and the %s %q", options.columnFlag(), options.Column)
	case best == nil:
		return nil, fmt.Errorf(
			`none of the first %d rows has headings for a time and a reading, such as "interval start,kWh": `+
				`add them, or name the reading with %s`,
			mostTitleRows, options.columnFlag())
	case best.slotColumns() != nil:
		return best.unfoldDays(rest, options)
	}
	if err := errors.Join(best.chooseTimes(options), best.chooseValue(options)); err != nil {
		return nil, err
	}
	if err := best.readRows(rest); err != nil {
		return nil, err
	}
	if err := best.settleTimes(); err != nil {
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
