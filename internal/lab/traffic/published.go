package traffic

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/ebbgate/ebbgate/internal/base/textfile"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// azureHeadings maps other headings to ours: those of Azure's LLM inference traces, and the usual ones for a time.
var azureHeadings = map[string]string{
	"timestamp": "at_s", "time": "at_s", "contexttokens": "prompt_tokens", "generatedtokens": "output_tokens",
}

// azureRows reads a table whose times are dates.
func azureRows(table *table, clock *traceClock) rowReader {
	return tableRows(table, func() Arrival {
		return Arrival{
			AtS:          clock.read(table),
			Router:       AnyRouter,
			PromptTokens: max(1, table.whole(columnPrompt, 0, scenario.MaxTokens)),
			OutputTokens: max(1, table.whole(columnOutput, 0, scenario.MaxTokens)),
		}
	})
}

func isMooncake(path string) bool {
	return filepath.Ext(strings.TrimSuffix(strings.ToLower(path), ".gz")) == ".jsonl"
}

// mooncakeRecord is one line of Mooncake's traces.
type mooncakeRecord struct {
	AtMs   *float64 `json:"timestamp"`
	Prompt int      `json:"input_length"`
	Output *int     `json:"output_length"`
	// Blocks name each 512 tokens of the prompt.
	Blocks []uint64 `json:"hash_ids"`
}

// mooncakeFile decodes records, and keeps its first failure.
type mooncakeFile struct {
	decoder *json.Decoder
	count   int
	err     error
}

func newMooncakeFile(raw io.Reader) *mooncakeFile {
	return &mooncakeFile{decoder: json.NewDecoder(textfile.NewReader(raw))}
}

func (f *mooncakeFile) next() (r mooncakeRecord, ok bool) {
	if f.err != nil {
		return r, false
	}
	f.count++
	switch err := f.decoder.Decode(&r); {
	case errors.Is(err, io.EOF) && f.count == 1:
		f.err = errNoRows
	case errors.Is(err, io.EOF):
		return r, false
	case err != nil:
		f.fail(err)
	case r.Prompt < 1 || r.Output == nil || *r.Output < 0 || max(r.Prompt, *r.Output) > scenario.MaxTokens:
		f.fail(fmt.Errorf("needs an input_length and an output_length of up to %d", scenario.MaxTokens))
	}
	return r, f.err == nil
}

func (f *mooncakeFile) fail(err error) { f.err = fmt.Errorf("record %d: %w", f.count, err) }

// mooncakeTickS is how coarse Mooncake's clock is. Records with the same time are spread over up to that long.
const mooncakeTickS = 3.0

// mooncakeRows reads a tick ahead.
type mooncakeRows struct {
	file    *mooncakeFile
	firstMs float64
	// tick is being returned, and ahead is the first row after it.
	tick  []Arrival
	ahead Arrival
	more  bool
}

func newMooncakeRows(raw io.Reader) (rowReader, error) {
	m := &mooncakeRows{file: newMooncakeFile(raw)}
	m.readAhead()
	return m.next, m.file.err
}

func (m *mooncakeRows) readAhead() {
	r, ok := m.file.next()
	if ok && m.file.count == 1 && r.AtMs != nil {
		m.firstMs = *r.AtMs
	}
	if ok && (r.AtMs == nil || (*r.AtMs-m.firstMs)/1000 < m.ahead.AtS) {
		m.file.fail(errors.New("needs a timestamp in milliseconds, no earlier than the record before: sort the trace by time"))
	}
	m.more = ok && m.file.err == nil
	if !m.more {
		return
	}
	m.ahead = Arrival{AtS: (*r.AtMs - m.firstMs) / 1000, PromptTokens: r.Prompt, OutputTokens: max(1, *r.Output), Router: AnyRouter}
	// The first block is a system prompt that many share. The second, once it is whole, is one conversation's.
	if len(r.Blocks) > 2 {
		m.ahead.Session = strconv.FormatUint(r.Blocks[1], 10)
	}
}

func (m *mooncakeRows) next() (Arrival, bool, error) {
	if len(m.tick) == 0 {
		atS := m.ahead.AtS
		for ; m.more && m.ahead.AtS == atS; m.readAhead() {
			m.tick = append(m.tick, m.ahead)
		}
		spanS := mooncakeTickS
		if m.more {
			spanS = min(spanS, m.ahead.AtS-atS)
		}
		for i := range m.tick {
			m.tick[i].AtS += spanS * float64(i) / float64(len(m.tick))
		}
	}
	if len(m.tick) == 0 || m.file.err != nil {
		return Arrival{}, false, m.file.err
	}
	row := m.tick[0]
	m.tick = m.tick[1:]
	return row, true, nil
}
