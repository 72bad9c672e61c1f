package traffic

import (
	"cmp"
	"encoding/csv"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
)

// A request log has a trace's columns, but for the router's, and these after them.
const (
	logFormat = columnSystemPrompt + 1 + iota
	logIdempotency
	logOutcome
	logTime
	logTools
	logEnginePrompt
)

var logColumns = slices.Concat(traceColumns,
	[]string{requestlog.FormatColumn, "idempotency", "outcome", "time", "tools", "engine_prompt_tokens"})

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

// readLogRow reports false for a row that is no demand, or is the header of a log that was joined on.
func readLogRow(t *table) (Arrival, bool) {
	format := t.text(logFormat)
	if format == requestlog.FormatColumn || t.text(logOutcome) == string(requestlog.Rejected) {
		return Arrival{}, false
	}
	if strings.TrimSuffix(format, ".0") != requestlog.Format {
		t.fail(logFormat, requestlog.Format+", the format that this release reads")
	}
	if t.text(logOutcome) == "" {
		t.fail(logOutcome, "there: the row is cut short")
	}
	row := readArrival(t, 0)
	row.AtS, row.Router = t.number(columnAt), AnyRouter
	readTraits(t, &row, 0)
	row.PromptTokens = max(cmp.Or(t.optional(logEnginePrompt, 0, scenario.MaxTokens), row.PromptTokens), 1)
	if t.optional(logTools, 0, 1) == 1 {
		row.ToolCallTokens = max(row.ToolCallTokens, 1) // That is how a trace offers tools.
	}
	if row.Effort == "on" {
		row.Effort = "medium" // A trace needs a level.
	}
	return row, t.err == nil
}
