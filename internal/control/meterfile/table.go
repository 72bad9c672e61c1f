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
	"unicode"
)

// mostTitleRows is how far down the headings are looked for.
const mostTitleRows = 50

// table is the rows under a file's headings, and what its columns hold. A column that it lacks is -1.
type table struct {
	headings  []string
	rows      []row
	delimiter rune
	// date goes before stamp where a time takes two columns. end is set only beside a start, and endDate goes before it.
	date, stamp, end, endDate, value, unit int
	// clock is a column of times that says neither start nor end.
	clock int
	// numberedByEnd is set if the file numbers its hours from 1.
	stampsEnd, numberedByEnd bool
	// readUnit is that of the last reading taken.
	readUnit string
	// strict is set if a row with a figure must not be passed over for want of a time.
	strict bool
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
	totalWord  = words(`totals?|sum|average|mean|min|max|minimum|maximum`)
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
			t := &table{headings: headings.cells, delimiter: delimiter, strict: options.ceilings}
			if t.slotColumns() != nil || len(t.timeColumns()) > 0 && len(t.valueColumns(options)) > 0 {
				best, rest, bestAt = t, reader, at
			}
		}
	}
	switch {
	case best == nil && options.Column != "":
		return nil, fmt.Errorf("no row of headings has both a time and the %s %q", options.columnFlag(), options.Column)
	case best == nil && options.ceilings:
		return nil, fmt.Errorf(`none of the first %d rows has headings for a time and a ceiling, such as "start,end,limit kW": `+
			`add them, or name the ceilings with --column`, mostTitleRows)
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
	if err := best.addDate(options); err != nil {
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
		case t.strict && t.lacksTime(r):
			return fmt.Errorf("line %d has a ceiling, but no time under %q", r.line, t.headings[t.stamp])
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
	if t.strict && (clockLabel.MatchString(r.cells[0]) || hourNumber.MatchString(r.cells[0])) {
		title = false
	}
	noTime := !anyDigit.MatchString(r.cell(t.stamp))
	noDate := r.cell(t.date) != "" && !anyDigit.MatchString(r.cell(t.date))
	return comment || title || noTime || noDate
}

// lacksTime reports whether a row would be taken for a note, though it has a figure and is no comment or total.
func (t *table) lacksTime(r row) bool {
	return t.isNote(r) && anyDigit.MatchString(r.cell(t.value)) && (t.value > 0 || !strings.ContainsFunc(t.figure(r), unicode.IsLetter)) &&
		!strings.HasPrefix(r.cells[0], "#") && !slices.ContainsFunc(r.cells, totalWord.MatchString)
}

// addDate gives --date a column of its own.
func (t *table) addDate(options Options) error {
	sample := t.rows[0].cell(t.stamp)
	undated := t.date < 0 && (clockLabel.MatchString(sample) || hourNumber.MatchString(sample))
	switch {
	case options.Date == "" && undated && options.ceilings:
		return fmt.Errorf("line %d: %q has no date: give --date, such as 2027-01-05", t.rows[0].line, sample)
	case options.Date == "":
		return nil
	case !undated:
		return errors.New("the file has its own dates: leave out --date")
	}
	t.date = len(t.headings)
	t.headings = append(t.headings, "date")
	for i, r := range t.rows {
		cells := make([]string, t.date+1)
		copy(cells, r.cells)
		cells[t.date], t.rows[i].cells = options.Date, cells
	}
	return nil
}
