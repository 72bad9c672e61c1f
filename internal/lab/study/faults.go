package study

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// FaultSchedules returns count copies of a scenario, each with random faults of its own seed.
func FaultSchedules(s *scenario.Scenario, count int) ([]*scenario.Scenario, error) {
	schedules := Seeds(s, count)
	for i, base := range schedules {
		var err error
		schedules[i], err = base.Schedule(base.Seed)
		if err != nil {
			return nil, fmt.Errorf("seed %d: %w", base.Seed, err)
		}
	}
	return schedules, nil
}

// FaultTotals sums up runs with faults in a few sentences.
func FaultTotals(reports []*score.Report) string {
	var passed, faults, sent, struck, recovered int
	var gapS float64
	broken := map[score.Kind]int{}
	for _, r := range reports {
		if r.Passed {
			passed++
		}
		faults += len(r.Faults)
		sent += r.Requests.Sent
		struck += r.Requests.OnFailed
		recovered += r.Requests.Recovered
		for _, finding := range r.Violations {
			broken[finding.Kind]++
		}
		gapS = max(gapS, r.Requests.OnFailedMaxGapS)
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%d of %d schedules kept every promise: %d faults and %d requests, of which %d were on a failing component "+
		"and %d were recovered. The longest wait among those was %.2f s.", passed, len(reports), faults, sent, struck, recovered, gapS)
	for _, kind := range slices.Sorted(maps.Keys(broken)) {
		fmt.Fprintf(&text, " %d had %s.", broken[kind], kind)
	}
	return text.String()
}
