package study

import (
	"fmt"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// A schedule has up to mostFaults faults, once the fleet has had settleS to fill.
const (
	mostFaults = 8
	settleS    = 30
)

// FaultSchedules returns count copies of a scenario, each with random faults of its own seed.
func FaultSchedules(s *scenario.Scenario, count int) ([]*scenario.Scenario, error) {
	schedules := Seeds(s, count)
	for i, base := range schedules {
		var err error
		schedules[i], err = base.WithRandomFaults(base.Seed, 1+int(base.Seed%mostFaults), min(settleS, s.DurationS/2), 0.9*s.DurationS)
		if err != nil {
			return nil, fmt.Errorf("seed %d: %w", base.Seed, err)
		}
	}
	return schedules, nil
}

// FaultTotals sums up runs with faults in a sentence.
func FaultTotals(reports []*score.Report) string {
	var passed, faults, sent, struck, recovered int
	var gapS float64
	for _, r := range reports {
		if r.Passed {
			passed++
		}
		faults, sent, struck, recovered = faults+len(r.Faults), sent+r.Requests.Sent, struck+r.Requests.OnFailed, recovered+r.Requests.Recovered
		gapS = max(gapS, r.Requests.OnFailedMaxGapS)
	}
	return fmt.Sprintf("%d of %d schedules kept every promise: %d faults and %d requests, of which %d were on a failing component and %d were recovered. The longest wait among those was %.2f s.",
		passed, len(reports), faults, sent, struck, recovered, gapS)
}
