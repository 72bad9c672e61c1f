// Command racks measures what the loss of a rack, or of more, does to a cut and to the answers that must move.
// It plays the production mix in virtual time. Run it from the repository's root.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"runtime"
	"slices"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"
)

type settings struct {
	scale, cutKW    float64
	seeds, parallel int
	firstSeed       uint64
	faults          []string
	// traffic is the path of a scenario, whose events are replaced.
	traffic string
	verbose bool
}

func main() {
	var s settings
	pflag.Float64Var(&s.scale, "scale", 1, "multiply the fleet, the traffic and the cut")
	pflag.Float64Var(&s.cutKW, "cut-kw", 1000, "the cut to hold, at full size")
	pflag.IntVar(&s.seeds, "seeds", 5, "how many seeds to run for each fault")
	pflag.Uint64Var(&s.firstSeed, "seed", 1, "the first seed")
	pflag.IntVar(&s.parallel, "parallel", runtime.GOMAXPROCS(0), "drills to run at once")
	pflag.StringSliceVar(&s.faults, "faults", faultNames(), "the faults to run")
	pflag.StringVar(&s.traffic, "scenario", "scenarios/production.yaml", "the fleet and traffic; its events are replaced")
	pflag.BoolVar(&s.verbose, "verbose", false, "print each run's cut second by second, and its findings")
	pflag.Parse()
	if err := study(context.Background(), &s); err != nil {
		log.Fatal(err)
	}
}

func study(ctx context.Context, s *settings) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(s.parallel)
	results := make([][]result, len(s.faults))
	for at, name := range s.faults {
		known := slices.IndexFunc(faults, func(f fault) bool { return f.name == name })
		if known < 0 {
			return fmt.Errorf("there is no fault %q: choose from %v", name, faultNames())
		}
		results[at] = make([]result, s.seeds)
		for seed := range s.seeds {
			group.Go(func() (err error) {
				results[at][seed], err = play(ctx, s, faults[known], s.firstSeed+uint64(seed))
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	writeTables(os.Stdout, s, results)
	return nil
}
