package record

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"errors"
	"io"
	"strconv"
	"strings"

	"github.com/fxamacker/cbor/v2"
)

// A HostFile holds JSON lines in columns, since records must be gathered from many machines. Each line is split into its
// numbers and the text around them, which few lines differ in. The numbers of each field are compressed together, less a
// guess at each. Any line comes back byte for byte, so a new field needs no change here.

const (
	linesPerBlock = 1 << 16
	// These stand for a number in a line's text: a whole one, or one in steps of 1/stepsPerS.
	wholeMark, stepsMark  = 0, 1
	stepsPerS, stepDigits = 10_000, 4
)

// block is some lines. Each of its byte strings is deflated.
type block struct {
	// Shapes has each distinct line of text, and Order says which of them each line has.
	Shapes  []byte
	Order   column
	Columns map[string]*column
}

// column has varints. Their first, second and later bytes are apart, since each has its own statistics.
type column [3][]byte

func (c *column) add(value int64) {
	var buffer [binary.MaxVarintLen64]byte
	for at, b := range buffer[:binary.PutVarint(buffer[:], value)] {
		c[min(at, len(c)-1)] = append(c[min(at, len(c)-1)], b)
	}
}

var errBadColumns = errors.New("the file is damaged")

func (c *column) take() (int64, error) {
	var buffer [binary.MaxVarintLen64]byte
	for at := range buffer {
		plane := &c[min(at, len(c)-1)]
		if len(*plane) == 0 {
			break
		}
		if buffer[at], *plane = (*plane)[0], (*plane)[1:]; buffer[at] < 0x80 {
			value, _ := binary.Varint(buffer[:])
			return value, nil
		}
	}
	return 0, errBadColumns
}

// transform replaces each of a block's byte strings.
func (b *block) transform(change func([]byte) ([]byte, error)) (err error) {
	columns := []*column{&b.Order}
	for _, c := range b.Columns {
		columns = append(columns, c)
	}
	b.Shapes, err = change(b.Shapes)
	for _, c := range columns {
		for plane := 0; c != nil && plane < len(c) && err == nil; plane++ {
			if len(c[plane]) > 0 {
				c[plane], err = change(c[plane])
			}
		}
	}
	return err
}

// guesser predicts a field from the latest values of others.
type guesser struct{ nowS, id, sentS, firstS, wantTokens int64 }

func (g *guesser) guess(field string) int64 {
	switch field {
	case "at_s", "sent_s", "end_s":
		return g.nowS
	case "id":
		return g.id
	case "last_s":
		return g.nowS - g.sentS
	case "pace_s":
		return g.firstS
	case "tokens":
		return g.wantTokens
	}
	return 0
}

func (g *guesser) note(field string, value int64) {
	const near = 1 << 24 // A site's ids are far from another's.
	switch field {
	case "at_s", "end_s":
		g.nowS = value
	case "id":
		if value > g.id || value < g.id-near {
			g.id = value
		}
	case "sent_s":
		g.sentS = value
	case "first_s":
		g.firstS = value
	case "want_tokens":
		g.wantTokens = value
	}
}

// fieldBefore is the name that text ends with, as in `,"name":`.
func fieldBefore(text []byte) []byte {
	name := bytes.TrimSuffix(text, []byte(`":`))
	return name[bytes.LastIndexByte(name, '"')+1:]
}

func appendNumber(text []byte, mark byte, value int64) []byte {
	if mark == wholeMark {
		return strconv.AppendInt(text, value, 10)
	}
	if value < 0 {
		text, value = append(text, '-'), -value
	}
	text = strconv.AppendInt(text, value/stepsPerS, 10)
	point := len(text)
	text = strconv.AppendInt(text, stepsPerS+value%stepsPerS, 10)
	text[point] = '.'
	return bytes.TrimSuffix(bytes.TrimRight(text, "0"), []byte("."))
}

// parseNumber reports false unless appendNumber would give the same text.
func parseNumber(field string, text []byte) (mark byte, value int64, ok bool) {
	whole, fraction, hasPoint := strings.Cut(string(text), ".")
	if hasPoint || strings.HasSuffix(field, "_s") {
		mark, whole = stepsMark, whole+(fraction + "0000")[:stepDigits]
	}
	value, err := strconv.ParseInt(whole, 10, 64)
	var again [32]byte
	return mark, value, err == nil && bytes.Equal(appendNumber(again[:0], mark, value), text)
}

// columnWriter takes one whole line in each Write.
type columnWriter struct {
	out    io.Writer
	block  block
	lines  int
	shapes map[string]int64
	guesser
	shape []byte
}

func (w *columnWriter) Write(line []byte) (int, error) {
	if w.lines == 0 {
		w.block, w.shapes = block{Columns: map[string]*column{}}, map[string]int64{}
	}
	w.shape = w.shape[:0]
	for piece := range bytes.SplitAfterSeq(line, []byte(`":`)) { // Each but the first starts with a field's value.
		rest := bytes.TrimLeft(piece, "-.0123456789")
		field := string(fieldBefore(w.shape))
		if mark, value, ok := parseNumber(field, piece[:len(piece)-len(rest)]); ok {
			if w.block.Columns[field] == nil {
				w.block.Columns[field] = &column{}
			}
			w.block.Columns[field].add(value - w.guess(field))
			w.note(field, value)
			w.shape, piece = append(w.shape, mark), rest
		}
		w.shape = append(w.shape, piece...)
	}
	at, known := w.shapes[string(w.shape)]
	if !known {
		at = int64(len(w.shapes))
		w.shapes[string(w.shape)], w.block.Shapes = at, append(w.block.Shapes, w.shape...)
	}
	w.block.Order.add(at)
	if w.lines++; w.lines == linesPerBlock {
		return len(line), w.Close()
	}
	return len(line), nil
}

// Close writes the lines that it holds.
func (w *columnWriter) Close() error {
	if w.lines == 0 {
		return nil
	}
	w.lines = 0
	return errors.Join(w.block.transform(deflate), cbor.NewEncoder(w.out).Encode(&w.block))
}

// deflate tries it without matches too, since in random numbers they cost more than they save.
func deflate(raw []byte) (least []byte, err error) {
	for _, level := range []int{flate.DefaultCompression, flate.HuffmanOnly} {
		var packed bytes.Buffer
		writer, _ := flate.NewWriter(&packed, level) // the level is valid
		_, writeErr := writer.Write(raw)
		if err = errors.Join(err, writeErr, writer.Close()); least == nil || packed.Len() < len(least) {
			least = packed.Bytes()
		}
	}
	return least, err
}

func inflate(packed []byte) ([]byte, error) {
	return io.ReadAll(flate.NewReader(bytes.NewReader(packed)))
}

// columnReader gives the lines back.
type columnReader struct {
	blocks *cbor.Decoder
	block  block
	shapes [][]byte
	guesser
	line bytes.Buffer
}

func (r *columnReader) Read(into []byte) (int, error) {
	if r.line.Len() == 0 {
		if err := r.nextLine(); err != nil {
			return 0, err
		}
	}
	return r.line.Read(into)
}

func (r *columnReader) nextLine() error {
	if len(r.block.Order[0]) == 0 {
		r.block = block{}
		if err := r.blocks.Decode(&r.block); err != nil {
			return err
		}
		if err := r.block.transform(inflate); err != nil {
			return err
		}
		r.shapes = bytes.SplitAfter(r.block.Shapes, []byte("\n"))
	}
	at, err := r.block.Order.take()
	if err != nil || at < 0 || at >= int64(len(r.shapes)) {
		return errBadColumns
	}
	shape, line := r.shapes[at], r.line.AvailableBuffer()
	for i, b := range shape {
		if b > stepsMark {
			line = append(line, b)
			continue
		}
		field := fieldBefore(shape[:i])
		numbers := r.block.Columns[string(field)]
		if numbers == nil {
			return errBadColumns
		}
		value, err := numbers.take()
		if err != nil {
			return err
		}
		value += r.guess(string(field))
		r.note(string(field), value)
		line = appendNumber(line, b, value)
	}
	r.line.Write(line)
	return nil
}
