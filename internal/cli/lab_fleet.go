package cli

import (
	"errors"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/study"
)

// loadFleets reads the fleets that the paths name, each on a number of seeds.
func (f *labFlags) loadFleets(paths []string, seeds int) (all []*scenario.MultiSite, err error) {
	if seeds < 1 {
		return nil, errNoSeeds
	}
	for _, path := range paths {
		if !scenario.IsMultiSite(path) {
			return nil, errors.New(path + ": is not a fleet, and fleets are checked apart from single sites")
		}
		m, err := loadFleet(path, f.scale, f.seed)
		if err != nil {
			return nil, err
		}
		for i := range seeds {
			all = append(all, m.Clone())
			all[len(all)-1].Seed += uint64(i)
		}
	}
	prepareHeap(all[0], min(len(all), max(1, f.parallel/len(all[0].Sites))))
	return all, nil
}

func (f *labFlags) fleetLab() *study.Lab {
	lab := study.New(f.parallel)
	lab.SkipBacklog = f.skipBacklog
	return lab
}

func (f *labFlags) checkFleets(cmd *cobra.Command, paths []string, seeds int, alone bool) error {
	all, err := f.loadFleets(paths, seeds)
	if err != nil {
		return err
	}
	reports, err := f.fleetLab().CheckFleets(cmd.Context(), all, f.policy, alone)
	if err != nil {
		return err
	}
	study.WriteFleetChecks(cmd.OutOrStdout(), reports)
	return allPassed(reports, fleetPassed)
}

func (f *labFlags) faultFleet(cmd *cobra.Command, path string, seeds int, show bool) error {
	schedules, err := f.loadFleets([]string{path}, seeds)
	for i := 0; err == nil && i < len(schedules); i++ {
		schedules[i], err = schedules[i].Schedule(schedules[i].Seed)
	}
	if err != nil {
		return err
	}
	if show {
		return yaml.NewEncoder(cmd.OutOrStdout()).Encode(schedules[0])
	}
	reports, err := f.fleetLab().CheckFleets(cmd.Context(), schedules, f.policy, true)
	if err != nil {
		return err
	}
	study.WriteFleetFaults(cmd.OutOrStdout(), reports)
	return allPassed(reports, fleetPassed)
}

func fleetPassed(r *score.FleetReport) bool { return r.Passed }
