package traffic

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
)

// A request log has a trace's columns, but for the router's, and these after them.
const (
	logFormat = columnPause + 1 + iota
	logIdempotency
	logOutcome
	logTime
	logTools
	logEnginePrompt
	logChoices
	logPrompts
	logNeverDowngrade
	logRequestID
	logDuration
	logModel
)

var logColumns = slices.Concat(traceColumns,
	[]string{requestlog.FormatColumn, "idempotency", "outcome", "time", "tools", "engine_prompt_tokens", "choices", "prompts", "never_downgrade"},
	[]string{"request_id", "duration_s", "model"})

// identityOf is the same for a request's repeats, and for copies of its row, as in a log and its compressed form. It is "" if there is no telling.
func identityOf(t *table, row Arrival) string {
	if key := t.text(logIdempotency); key != "" || t.text(logRequestID) == "" && row.Key != requestlog.ObservedKey {
		return key
	}
	// A client may give many requests one id, and gates up to 0.4.0 gave observed ones none.
	return fmt.Sprintln(t.text(logRequestID), row.Key, row.AtS, t.text(logDuration), row.PromptTokens, row.OutputTokens)
}

func newLogTable(raw io.Reader, classes []string) (*table, error) {
	t, err := newTable(raw, logColumns, nil)
	_, unparsed := errors.AsType[*csv.ParseError](err)
	if unparsed || errors.Is(err, errNoHeader) || err == nil && !t.hasHeading(requestlog.FormatColumn) {
		err = ErrNotALog
	}
	if err != nil {
		return nil, err
	}
	t.classes = classes
	// An upgraded router goes on under the header that it finds, with more columns.
	known := len(t.header)
	if known < len(requestlog.Header) && slices.Equal(t.header, requestlog.Header[:known]) {
		for column, name := range logColumns {
			t.position[column] = slices.Index(requestlog.Header, name)
		}
	}
	return t, t.require(columnAt, columnClass, columnPrompt, columnOutput, logIdempotency, logOutcome)
}

// maxLoggedChoices is far more than a request may have.
const maxLoggedChoices = 1 << 16

// readLogRow returns one of a request's choices, and how many it had, since a drill's requests have one each.
// There are none for a row that is no demand, is for a retired model, or is the header of a log that was joined on.
func (r LogReader) readLogRow(t *table, retired *Retired) (row Arrival, choices int) {
	format := t.text(logFormat)
	if format == requestlog.FormatColumn || t.text(logOutcome) == string(requestlog.Rejected) {
		return Arrival{}, 0
	}
	if strings.TrimSuffix(format, ".0") != requestlog.Format {
		t.fail(logFormat, requestlog.Format+", the format that this release reads")
	}
	if t.text(logOutcome) == "" {
		t.fail(logOutcome, "there: the row is cut short")
	}
	outcome := requestlog.Outcome(t.text(logOutcome))
	if t.text(columnClass) == "" && (outcome == requestlog.Refused || outcome == requestlog.Failed) { // its body was never read
		return Arrival{}, 0
	}
	class, isRetired, keep := r.readLogClass(t, retired)
	if !keep {
		return Arrival{}, 0
	}
	row = readArrival(t, 0, math.MaxUint32) // A client chooses these, and its one row must not spoil the log.
	row.AtS, row.Router, row.Class, row.Retired = t.number(columnAt), AnyRouter, class, isRetired
	readTraits(t, &row, 0)
	row.PromptTokens = cmp.Or(t.optional(logEnginePrompt, 0, math.MaxUint32), row.PromptTokens)
	choices = max(t.optional(logChoices, 0, maxLoggedChoices), 1)
	prompts := max(t.optional(logPrompts, 0, maxLoggedChoices), 1)
	each := func(total, parts int) int { return (total + parts - 1) / parts }
	row.PromptTokens, row.PromptBytes = each(row.PromptTokens, prompts), each(row.PromptBytes, prompts)
	row.PromptTokens = min(max(row.PromptTokens, 1), scenario.MaxTokens)
	row.OutputTokens = min(each(row.OutputTokens, choices), scenario.MaxTokens)
	row.ToolCallTokens = min(each(row.ToolCallTokens, choices), row.OutputTokens)
	if row.MaxTokens > scenario.MaxTokens {
		row.MaxTokens = 0
	}
	row.NeverDowngrade, row.MayWaitS = t.optional(logNeverDowngrade, 0, 1) == 1, readMayWaitS(t)
	if t.classes == nil {
		row.Class = row.ClassAs(row.Class)
	}
	if t.optional(logTools, 0, 1) == 1 {
		row.ToolCallTokens = max(row.ToolCallTokens, 1) // That is how a trace offers tools.
	}
	if row.Effort == "on" {
		row.Effort = "medium" // A trace needs a level.
	}
	if t.err != nil {
		return Arrival{}, 0
	}
	return row, choices
}
