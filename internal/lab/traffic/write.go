package traffic

import (
	"encoding/csv"
	"errors"
	"os"
	"strconv"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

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
	rows := csv.NewWriter(file)
	err = rows.Write(traceColumns)
	for a, ok := stream.Next(); ok && err == nil; a, ok = stream.Next() {
		maxTokens := ""
		if a.MaxTokens > 0 {
			maxTokens = strconv.Itoa(a.MaxTokens)
		}
		err = rows.Write([]string{
			strconv.FormatFloat(a.AtS, 'f', -1, 64), a.Class.String(), strconv.Itoa(a.PromptTokens), strconv.Itoa(a.OutputTokens),
			maxTokens, a.Session, strconv.Itoa(a.Router),
		})
	}
	rows.Flush()
	return errors.Join(stream.Err(), rows.Error(), file.Close())
}
