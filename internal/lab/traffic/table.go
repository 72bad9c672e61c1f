package traffic

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/ebbgate/ebbgate/internal/base/textfile"
)

// mostTitleRows may stand above a header.
const mostTitleRows = 20

var (
	errNoRows   = errors.New("no rows")
	errNoHeader = errors.New("has no header")
)

// table reads delimited rows as spreadsheets save them: with commas,
// semicolons or tabs, with or without a header, and with title rows and blank rows.
type table struct {
	reader *csv.Reader
	names  []string
	// position has each name's place in a row, or -1.
	position []int
	header   []string
	// classes are what the class column may hold. Nil is Larkspur's.
	classes []string
	row     []string
	// unread is set while row is one that next has not yet returned.
	unread bool
	// err is the first failure to read a row or a field.
	err error
}

// newTable expects the named columns. Call require next.
// Without a header they are taken in order. aliases maps other headings to names.
func newTable(raw io.Reader, names []string, aliases map[string]string) (*table, error) {
	buffered := bufio.NewReaderSize(textfile.NewReader(raw), 1<<16)
	t := &table{names: names, reader: csv.NewReader(buffered)}
	t.reader.Comma = sniffDelimiter(buffered)
	t.reader.FieldsPerRecord, t.reader.ReuseRecord = -1, true
	t.reader.TrimLeadingSpace = t.reader.Comma != '\t'
	if !t.next() {
		return nil, cmp.Or(t.err, errNoRows)
	}
	for titles := 0; ; titles++ {
		_, err := t.parse(t.row[0])
		t.unread = err == nil || isDate(strings.TrimSpace(t.row[0]))
		t.findColumns(aliases)
		if t.unread || slices.Max(t.position) >= 0 {
			break
		}
		if titles == mostTitleRows || !t.next() {
			return nil, cmp.Or(t.err, fmt.Errorf("%w: expected %s", errNoHeader, strings.Join(names, ",")))
		}
	}
	if !t.unread {
		t.header = slices.Clone(t.row)
	}
	t.unread = t.next()
	return t, nil
}

// findColumns takes the row for a header, unless it is data.
func (t *table) findColumns(aliases map[string]string) {
	t.position = t.position[:0]
	for i, name := range t.names {
		if !t.unread {
			i = slices.IndexFunc(t.row, func(heading string) bool { return plainHeading(heading) == plainHeading(name) })
		}
		if i < 0 {
			i = slices.IndexFunc(t.row, func(heading string) bool { return aliases[plainHeading(heading)] == name })
		}
		t.position = append(t.position, i)
	}
}

// require checks that the table has these columns, or with none named all, and a row.
func (t *table) require(columns ...int) error {
	for column, at := range t.position {
		if at < 0 && (len(columns) == 0 || slices.Contains(columns, column)) {
			return fmt.Errorf("the header has no column %s: expected %s", t.names[column], strings.Join(t.names, ","))
		}
	}
	if !t.unread {
		return cmp.Or(t.err, errNoRows)
	}
	return nil
}

func (t *table) hasHeading(name string) bool {
	return slices.ContainsFunc(t.header, func(heading string) bool { return plainHeading(heading) == plainHeading(name) })
}

// plainHeading makes "Prompt Tokens" and prompt_tokens the same.
func plainHeading(heading string) string {
	return strings.Join(strings.FieldsFunc(strings.ToLower(heading), func(r rune) bool {
		return unicode.IsSpace(r) || r == '-' || r == '_'
	}), "")
}

// sniffDelimiter looks at the first line, and skips it if it is Excel's "sep=" hint.
func sniffDelimiter(text *bufio.Reader) rune {
	start, _ := text.Peek(4096) // a short file gives what it has
	line, _, _ := bytes.Cut(bytes.TrimLeft(start, "\r\n "), []byte("\n"))
	if hint, ok := bytes.CutPrefix(start, []byte("sep=")); ok && len(hint) > 0 {
		delimiter := rune(hint[0])
		_, _ = text.Discard(len("sep=,")) // already buffered
		return delimiter
	}
	for _, delimiter := range "\t;" {
		if bytes.ContainsRune(line, delimiter) {
			return delimiter
		}
	}
	return ','
}

// next moves to the next row that is not blank.
func (t *table) next() bool {
	if t.unread {
		t.unread = false
		return true
	}
	for t.err == nil {
		row, err := t.reader.Read()
		if err == io.EOF {
			return false
		}
		t.row, t.err = row, err
		if err == nil && slices.ContainsFunc(row, func(field string) bool { return strings.TrimSpace(field) != "" }) {
			return true
		}
	}
	return false
}

func (t *table) text(column int) string {
	if at := t.position[column]; at >= 0 && at < len(t.row) {
		return strings.TrimSpace(t.row[at])
	}
	return ""
}

func (t *table) parse(text string) (float64, error) {
	if t.reader.Comma != ',' {
		text = strings.Replace(text, ",", ".", 1)
	}
	return strconv.ParseFloat(strings.TrimSpace(text), 64)
}

func (t *table) number(column int) float64 {
	value, err := t.parse(t.text(column))
	if err != nil || !(value >= 0) || math.IsInf(value, 0) {
		t.fail(column, "a number, 0 or more")
	}
	return value
}

// whole also takes "12.0", which is how a column with gaps is often saved.
func (t *table) whole(column, low, high int) int {
	text := t.text(column)
	value, err := t.parse(text)
	// "1,000" and "1.000" are a thousand in some places and one in others.
	mark := strings.IndexAny(text, ".,")
	grouped := mark >= 0 && len(text)-mark == len(",000")
	if err != nil || grouped || value != math.Trunc(value) || value < float64(low) || value > float64(high) {
		t.fail(column, fmt.Sprintf("a whole number from %d to %d, with no separators", low, high))
	}
	return int(value)
}

// optional is whole for a cell that may be empty, which gives 0.
func (t *table) optional(column, low, high int) int {
	if t.text(column) == "" {
		return 0
	}
	return t.whole(column, low, high)
}

func (t *table) fail(column int, wanted string) {
	if t.err == nil {
		line, _ := t.reader.FieldPos(0)
		t.err = fmt.Errorf("line %d: %s: is %.40q, but must be %s", line, t.names[column], t.text(column), wanted)
	}
}
