package traffic

import (
	"encoding/csv"
	"errors"
	"io"
	"os"
	"strconv"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// Writer saves arrivals as a trace.
type Writer struct{ rows *csv.Writer }

// NewWriter writes the header.
func NewWriter(to io.Writer) Writer {
	w := Writer{csv.NewWriter(to)}
	_ = w.rows.Write(traceColumns) // Flush reports it
	return w
}

// Write adds a row. Flush reports any failure.
func (w Writer) Write(a Arrival) {
	unlessZero := func(n int) string {
		if n == 0 {
			return ""
		}
		return strconv.Itoa(n)
	}
	router, pause := "", ""
	if a.Pauses {
		pause = strconv.FormatFloat(a.PauseS, 'f', -1, 64)
	}
	if a.Router != AnyRouter {
		router = strconv.Itoa(a.Router)
	}
	_ = w.rows.Write([]string{
		strconv.FormatFloat(a.AtS, 'f', -1, 64), a.Class.String(), strconv.Itoa(a.PromptTokens), strconv.Itoa(a.OutputTokens),
		unlessZero(a.MaxTokens), a.Session, router,
		a.Key, a.Effort, unlessZero(a.PromptBytes), unlessZero(a.ToolCallTokens), a.SystemPrompt, unlessZero(a.SystemTokens),
		a.MayRunIn.String(), strconv.FormatFloat(a.MayWaitS, 'f', -1, 64), a.User, unlessZero(a.ExpectedTokens), pause,
	})
}

// Flush ends the trace.
func (w Writer) Flush() error {
	w.rows.Flush()
	return w.rows.Error()
}

// WriteTrace saves a scenario's arrivals as a trace, which replays them at scale 1.
func WriteTrace(s *scenario.Scenario, path string) error {
	stream, err := Open(s)
	if err != nil {
		return err
	}
	defer stream.Close()
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	rows := NewWriter(file)
	for a, ok := stream.Next(); ok; a, ok = stream.Next() {
		rows.Write(a)
	}
	return errors.Join(stream.Err(), rows.Flush(), file.Close())
}
