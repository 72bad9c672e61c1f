package record

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

// larkspurAccelerators is the size of the fleet whose FleetScale is 1.
const larkspurAccelerators = 8000

// savingAllowances are the yardstick for a site that saves power between cuts and names no allowances of its own.
var savingAllowances = scenario.Allowances{Median: 1.6, Long: 1.6, Tail: 1.6}

// Describe returns the Run of a scenario against Larkspur's targets. It
// reads all of the scenario's traffic, to count it.
func Describe(s *scenario.Scenario) (Run, error) {
	run := Run{
		Scenario: s.Name, Seed: s.Seed, ClockScale: s.ClockScale, DurationS: s.DurationS,
		Machines: s.Fleet.Machines, Controllers: s.Fleet.Controllers, Physics: s.Engines.Physics(), Targets: LarkspurTargets(),
		Group: s.Fleet.Group, Prefill: s.Fleet.Prefill, Reference: isReference(s), FlexAheadShare: s.FlexAheadShare, LimitKW: s.LimitKW,
		Tier: s.Engines.Tier(),
	}
	if run.Sites = s.Locations; run.InFleet() {
		run.Site = s.Locations[s.Location].Name
	}
	if s.Saves() {
		run.Allowances = new(Allowances(*cmp.Or(s.LatencyAllowance, &savingAllowances)))
	}
	for _, feed := range s.Feeds {
		run.Feeds = append(run.Feeds, Feed{Name: feed.Name, LimitKW: feed.LimitKW})
	}
	accelerators := 0
	for _, pool := range larkspur.Pools {
		run.Instances[pool] = s.Fleet.Instances(pool)
		accelerators += run.Instances[pool] * run.Physics[pool].Accelerators
	}
	run.FleetScale = float64(accelerators) / larkspurAccelerators
	for i := range s.Events {
		if kind := s.Events[i].Kind(); kind == scenario.Curtail && !s.Events[i].MayNotArrive {
			run.PlannedCommands++
		} else if kind.IsFault() {
			run.PlannedFaults++
		}
	}

	arrivals, err := traffic.Open(s)
	if err != nil {
		return Run{}, err
	}
	defer arrivals.Close()
	for a, ok := arrivals.Next(); ok; a, ok = arrivals.Next() {
		run.PlannedRequests++
		run.MayWaitS = max(run.MayWaitS, a.MayWaitS)
	}
	return run, arrivals.Err()
}

// isReference goes by the traffic, so that no copy of a reference run escapes its limits under another name.
func isReference(s *scenario.Scenario) bool {
	t := s.Traffic
	if t == nil || t.Clients != nil {
		return true
	}
	peakPrompts := scenario.Lognormal{Mean: 600, Sigma: 0.8, Max: 8192}
	peakAnswers := scenario.Lognormal{Mean: 500, Sigma: 0.5, Max: 1024}
	return t.Lengths == "" && *t.PromptTokens == peakPrompts && *t.OutputTokens == peakAnswers
}
