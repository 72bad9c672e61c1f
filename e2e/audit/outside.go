//go:build long

package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Outside is the Saboteur of a cluster that someone else breaks. Its files are read when the traffic has ended.
type Outside struct {
	// FaultsPath, if set, holds a JSON array of Faults, with times in Unix seconds.
	FaultsPath string
	// EngineLogs has the --log file of each machine's simulator, in the order of the machines, or is empty.
	EngineLogs []string
	// NodesDir, if set, holds more of both: the files that each Keeper wrote.
	NodesDir string
}

const faultsSuffix = ".faults.json"

func (Outside) inject(context.Context, *run) error { return nil }

func (Outside) watchWaits(context.Context, *run) {}

func (o Outside) testify(history *History) error {
	var faultFiles []string
	if o.FaultsPath != "" {
		faultFiles = append(faultFiles, o.FaultsPath)
	}
	machineOf := map[string]int{}
	for machine, path := range o.EngineLogs {
		machineOf[path] = machine
	}
	if o.NodesDir != "" {
		entries, err := os.ReadDir(o.NodesDir)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			var machine, life int
			if path := filepath.Join(o.NodesDir, entry.Name()); strings.HasSuffix(path, faultsSuffix) {
				faultFiles = append(faultFiles, path)
			} else if _, err := fmt.Sscanf(entry.Name(), "sim-%d.log.%d.jsonl", &machine, &life); err == nil {
				machineOf[path] = machine
			}
		}
	}
	var errs []error
	if len(machineOf) > 0 {
		history.Starts = nil
	}
	for _, path := range slices.Sorted(maps.Keys(machineOf)) {
		errs = append(errs, history.readEngineLog(path, machineOf[path]))
	}
	if len(faultFiles) > 0 {
		history.Faults = nil
	}
	for _, path := range faultFiles {
		var faults []Fault
		errs = append(errs, readJSON(path, &faults))
		for _, fault := range faults {
			fault.Span = Span{history.fromUnixS(fault.FromS), history.fromUnixS(fault.ToS)}
			history.Faults = append(history.Faults, fault)
		}
	}
	return errors.Join(errs...)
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
