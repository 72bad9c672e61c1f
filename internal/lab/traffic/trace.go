package traffic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
)

const (
	columnAt = iota
	columnClass
	columnPrompt
	columnOutput
	columnMaxTokens
	columnSession
	columnRouter
	columnKey
	columnEffort
	columnPromptBytes
	columnToolCall
	columnSystemPrompt
	columnSystemTokens
	columnMayRunIn
	columnMayWait
	columnUser
	columnExpected
	columnPause
)

var traceColumns = []string{
	"at_s", "class", "prompt_tokens", "output_tokens", "max_tokens", "session", "router",
	"key", "effort", "prompt_bytes", "tool_call_tokens", "system_prompt", "system_prompt_tokens", "may_run_in", "may_wait_s",
	"user", "expected_tokens", "pause_s",
}

// usualSystemTokens is the length of a system prompt in a trace that names them, but has no column for their lengths.
const usualSystemTokens = 2000

// AnyRouter marks a row that names no router.
const AnyRouter = -1

// rowReader returns a trace's next row, or false at its end.
type rowReader func() (Arrival, bool, error)

// trace replays a file. At a scale other than 1 it drops or repeats rows,
// and whole conversations, at random.
type trace struct {
	path  string
	clock traceClock
	file  io.Closer
	// release frees what rows holds.
	release func()
	rows    rowReader
	random  *rand.Rand
	routers int
	scale   float64
	// classes is set if the file has none of its own.
	classes *scenario.Classes
	// names are the site's classes, if they are not Larkspur's, and usual is that of a row with none.
	names     []string
	usual     larkspur.Class
	classless bool
	// mayPause is set if the file has the column pause_s.
	mayPause bool

	row    Arrival
	copies int
}

// OpenTrace plays a whole trace for a site with classes of its own. An arrival's class is a position
// among them, and is usual if the file has none.
func OpenTrace(path string, routers int, classes []string, usual larkspur.Class, dates Dates) (*Stream, error) {
	t, err := openTrace(&scenario.Scenario{Fleet: scenario.Fleet{Routers: routers}, Trace: path, Scale: 1, Seed: 1}, classes)
	if err != nil {
		return nil, err
	}
	t.classes, t.usual, t.clock.Dates = nil, usual, dates
	return &Stream{main: t, sources: []lookahead{{source: t}}, durationS: math.Inf(1)}, nil
}

func openTrace(s *scenario.Scenario, names []string) (*trace, error) {
	file, err := openFile(s.Trace)
	if err != nil {
		return nil, fmt.Errorf("trace: %w", err)
	}
	t := &trace{
		names: names, path: s.Trace, file: file, release: func() {},
		random: rand.New(rand.NewPCG(s.Seed, 0x77ace)), routers: s.Fleet.Routers, scale: s.Scale,
	}
	classless, err := t.chooseLayout(file)
	if err == nil && !classless && s.TraceClasses != nil {
		err = errors.New("has classes of its own, so trace_classes has no meaning")
	}
	if err != nil {
		_ = t.close()
		return nil, fmt.Errorf("trace %s: %w", s.Trace, err)
	}
	t.classless = classless
	if classless {
		// One model's traffic, none of which is known to be flexible.
		t.classes = cmp.Or(s.TraceClasses, &scenario.Classes{Large: float64(min(s.Fleet.Large, 1)), Small: float64(1 - min(s.Fleet.Large, 1))})
	}
	return t, nil
}

// chooseLayout reads the file as Mooncake's, Azure's, a request log or a trace of our own.
func (t *trace) chooseLayout(file io.Reader) (classless bool, err error) {
	if isMooncake(t.path) {
		t.rows, err = newMooncakeRows(file)
		return true, err
	}
	table, err := newTable(file, traceColumns, azureHeadings)
	switch {
	case err != nil:
		return false, err
	case table.hasHeading("contexttokens"):
		t.rows = azureRows(table, &t.clock)
		return true, table.require(columnAt, columnPrompt, columnOutput)
	case table.hasHeading(requestlog.FormatColumn):
		return false, t.openLog()
	}
	table.classes, t.mayPause = t.names, table.hasHeading(traceColumns[columnPause])
	t.rows = tableRows(table, func() Arrival {
		atS := t.clock.read(table)
		row := readRow(table, t.routers)
		row.AtS = atS
		return row
	})
	return false, table.require(columnAt, columnClass, columnPrompt, columnOutput)
}

func (t *trace) openLog() error {
	logs, err := ReadLogs(context.Background(), t.names, t.path)
	if err != nil {
		return cmp.Or(errors.Unwrap(err), err) // without the path, which the caller gives
	}
	next, stop := iter.Pull2(logs.Arrivals())
	t.clock.start, t.release = logs.Start, func() { stop(); logs.Close() }
	t.rows = func() (Arrival, bool, error) {
		row, err, ok := next()
		return row, ok && err == nil, err
	}
	return nil
}

// tableRows checks that what read makes of each row is in order of time.
func tableRows(table *table, read func() Arrival) rowReader {
	lastS := 0.0
	return func() (Arrival, bool, error) {
		if !table.next() {
			return Arrival{}, false, table.err
		}
		row := read()
		if row.AtS < lastS {
			table.fail(columnAt, "no earlier than the row before: sort the trace by time")
		}
		lastS = row.AtS
		return row, table.err == nil, table.err
	}
}

func (t *trace) close() error {
	t.release()
	return t.file.Close()
}

func (t *trace) next() (Arrival, bool, error) {
	for t.copies == 0 {
		row, ok, err := t.rows()
		if !ok && err == nil {
			err = t.clock.check()
		}
		if err != nil {
			return Arrival{}, false, fmt.Errorf("trace %s: %w", t.path, err)
		}
		if !ok {
			return Arrival{}, false, nil
		}
		t.row = t.complete(row)
		draw := t.random.Float64()
		if t.row.Session != "" && t.mayPause { // a turn must not lose the one that it waits for
			draw = hashDraw(conversationOf(t.row.Session))
		} else if t.row.Session != "" {
			draw = hashDraw(t.row.Session)
		}
		whole, part := math.Modf(t.scale)
		t.copies = int(whole)
		if draw < part {
			t.copies++
		}
	}
	t.copies--
	arrival := t.row
	if t.copies > 0 && arrival.Session != "" {
		arrival.Session += "#" + strconv.Itoa(t.copies)
	}
	return arrival, true, nil
}

// complete draws what the row leaves open.
func (t *trace) complete(row Arrival) Arrival {
	router := t.random.IntN(t.routers)
	if row.Router == AnyRouter {
		row.Router = router
	}
	if t.classes != nil {
		draw := t.random.Float64()
		if row.Session != "" {
			draw = hashDraw("class of " + row.Session)
		}
		row.Class = classAt(t.classes, draw)
	} else if t.classless {
		row.Class = t.usual
	}
	return row
}

// hashDraw is a number from 0 up to 1 that is always the same for a text.
func hashDraw(text string) float64 { return math.Ldexp(float64(xxhash.Sum64String(text)>>11), -53) }

// readArrival reads the columns that traces and request logs share, but for the time and the class.
func readArrival(table *table, leastTokens, mostTokens int) Arrival {
	row := Arrival{
		PromptTokens: table.whole(columnPrompt, leastTokens, mostTokens),
		OutputTokens: table.whole(columnOutput, leastTokens, mostTokens),
		Session:      table.text(columnSession),
	}
	row.MaxTokens = table.optional(columnMaxTokens, 0, mostTokens)
	return row
}

func readClass(table *table) (class larkspur.Class) {
	text := table.text(columnClass)
	if table.classes == nil {
		if class.UnmarshalText([]byte(text)) != nil {
			table.fail(columnClass, "large, small or flex")
		}
		return class
	}
	id := classPosition(table.classes, text)
	if id < 0 {
		table.fail(columnClass, "one of the site's classes: "+strings.Join(table.classes, ", "))
	}
	return larkspur.Class(max(id, 0))
}

// classPosition prefers a name in the same case. It is -1 if there is no such class.
func classPosition(classes []string, name string) int {
	if id := slices.Index(classes, name); id >= 0 {
		return id
	}
	return slices.IndexFunc(classes, func(class string) bool { return strings.EqualFold(class, name) })
}

func readRow(table *table, routers int) Arrival {
	row := readArrival(table, 1, scenario.MaxTokens)
	row.Class, row.Router = readClass(table), AnyRouter
	if table.text(columnRouter) != "" {
		row.Router = table.whole(columnRouter, 0, routers-1)
	}
	readTraits(table, &row, 1)
	if table.position[columnSystemTokens] < 0 && row.SystemPrompt != "" && row.PromptTokens > usualSystemTokens {
		row.SystemTokens = usualSystemTokens
	} else if row.SystemPrompt != "" {
		row.SystemTokens = table.optional(columnSystemTokens, 0, row.PromptTokens)
	}
	row.User, row.ExpectedTokens = table.text(columnUser), table.optional(columnExpected, 1, scenario.MaxTokens)
	row.MayRunIn, row.MayWaitS = readResidency(table), readMayWaitS(table)
	if row.Pauses = table.text(columnPause) != ""; row.Pauses {
		row.PauseS = table.number(columnPause)
	}
	if row.Pauses && row.Session == "" {
		table.fail(columnPause, "empty in a row that has no session")
	}
	return row
}

func readMayWaitS(table *table) (waitS float64) {
	if table.text(columnMayWait) != "" {
		waitS = table.number(columnMayWait)
	}
	if waitS > scenario.MaxWaitS {
		table.fail(columnMayWait, fmt.Sprint("at most ", scenario.MaxWaitS))
	}
	return waitS
}

func readResidency(table *table) (residency larkspur.Residency) {
	if text := table.text(columnMayRunIn); text != "" && residency.UnmarshalText([]byte(text)) != nil {
		table.fail(columnMayRunIn, "site, area or any")
	}
	return residency
}

// readTraits reads the optional columns that traces and request logs share.
func readTraits(table *table, row *Arrival, leastBytes int) {
	row.Key = table.text(columnKey)
	row.Effort = strings.ToLower(table.text(columnEffort))
	row.SystemPrompt = table.text(columnSystemPrompt)
	row.PromptBytes = table.optional(columnPromptBytes, leastBytes, scenario.MaxTokens*scenario.MaxBytesPerToken)
	row.ToolCallTokens = table.optional(columnToolCall, 0, row.OutputTokens)
}
