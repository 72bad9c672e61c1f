package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
)

// Outside is the Saboteur of a cluster that someone else breaks. Its files are read when the traffic has ended.
type Outside struct {
	// FaultsPath, if set, holds a JSON array of Faults, with times in Unix seconds.
	FaultsPath string
	// EngineLogs has the --log file of each machine's simulator, in the order of the machines, or is empty.
	EngineLogs []string
}

func (Outside) inject(context.Context, *run) error { return nil }

func (o Outside) testify(history *History) error {
	if len(o.EngineLogs) > 0 {
		history.Starts = nil
	}
	for machine, path := range o.EngineLogs {
		if err := history.readEngineLog(path, machine); err != nil {
			return err
		}
	}
	if o.FaultsPath == "" {
		return nil
	}
	if err := readJSON(o.FaultsPath, &history.Faults); err != nil {
		return err
	}
	for i, fault := range history.Faults {
		history.Faults[i].Span = Span{history.fromUnixS(fault.FromS), history.fromUnixS(fault.ToS)}
	}
	return nil
}

// readEngineLog adds the starts in a simulator's log, whose times are Unix time multiplied by the clock scale.
func (h *History) readEngineLog(path string, machine int) error {
	data, err := os.ReadFile(path)
	for line := range bytes.Lines(data) {
		var record struct {
			Engine struct {
				AtS        float64 `json:"at_s"`
				Step, Pool string
				ID         int
			}
		}
		if json.Unmarshal(line, &record) == nil && record.Engine.Step == "start" {
			h.Starts = append(h.Starts, Start{h.fromUnixS(record.Engine.AtS / h.ClockScale), record.Engine.ID, machine, record.Engine.Pool})
		}
	}
	return err
}
