package record

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
	"github.com/ebbgate/ebbgate/profiles"
)

// larkspurAccelerators is the size of the fleet whose FleetScale is 1.
const larkspurAccelerators = 8000

// Describe returns the Run of a scenario on Larkspur's engines and targets. It
// reads all of the scenario's traffic, to count it.
func Describe(s *scenario.Scenario) (Run, error) {
	run := Run{Scenario: s.Name, Seed: s.Seed, ClockScale: s.ClockScale, DurationS: s.DurationS, Targets: fleet.DefaultTargets()}
	accelerators := 0
	for _, pool := range fleet.Pools {
		run.Instances[pool], run.Profiles[pool] = s.Fleet.Instances(pool), profiles.Larkspur(pool)
		run.Profiles[pool].NoPrefixCache = !s.Engines.PrefixCache
		accelerators += run.Instances[pool] * run.Profiles[pool].Accelerators
	}
	run.FleetScale = float64(accelerators) / larkspurAccelerators
	for i := range s.Events {
		if kind := s.Events[i].Kind(); kind == scenario.Curtail {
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
	for _, ok := arrivals.Next(); ok; _, ok = arrivals.Next() {
		run.PlannedRequests++
	}
	return run, arrivals.Err()
}
