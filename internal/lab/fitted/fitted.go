// Package fitted is the one bridge between the simulator's physics and the product's
// profiles. It runs `ebbgate calibrate`'s sweep on a simulated engine, in virtual time.
package fitted

import (
	"context"
	"fmt"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
	"github.com/ebbgate/ebbgate/internal/tools/calibrate"
)

// Profiles returns all that Ebbgate is told of a scenario's engines.
func Profiles(fleet scenario.Fleet, engines scenario.Engines) (fits [larkspur.PoolCount]model.Profile, err error) {
	for pool, truth := range engines.Physics() {
		handed := larkspur.Pool(pool) == larkspur.Large && fleet.Prefill > 0 // the workers then hold the prefix cache
		result, err := sweep(truth, newBench(truth, fleet.Ranks(larkspur.Pool(pool)), engines.PrefixCache && !handed))
		if err != nil {
			return fits, fmt.Errorf("calibrating the %s engines: %w", larkspur.Pool(pool), err)
		}
		fits[pool] = result.Profile
		fits[pool].Accelerators *= fits[pool].RankCount()
	}
	return fits, nil
}

// Worker returns the profile of a scenario's prefill workers.
func Worker(engines scenario.Engines) (model.Profile, error) {
	fits, err := Profiles(scenario.Fleet{}, engines)
	return fits[larkspur.Large], err
}

// sweep calibrates with the defaults of the command.
func sweep(truth physics.Engine, on calibrate.Bench) (*calibrate.Result, error) {
	return calibrate.Sweep(context.Background(), on, calibrate.Settings{
		Name: truth.Name, Accelerators: truth.Accelerators, ContextTokens: truth.ContextTokens, MaxRunning: calibrate.DefaultMaxRunning,
	})
}
