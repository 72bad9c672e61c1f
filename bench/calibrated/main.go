// Command calibrated compares firm kW when Ebbgate is given fitted profiles with
// firm kW when it is given the built-in ones. The engines stay the same.
//
//	go run ./bench/calibrated scenarios/larkspur-peak.yaml large.yaml small.yaml
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"runtime"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/study"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
	"github.com/ebbgate/ebbgate/profiles"
)

var (
	scale = flag.Float64("scale", 1, "multiplies fleet, traffic and cuts")
	seeds = flag.Int("seeds", 1, "a command must be firm on this many seeds")
)

func main() {
	flag.Parse()
	if err := run(context.Background(), flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, args []string) error {
	if len(args) < 3 || len(args)%2 == 0 {
		return errors.New("give a scenario, and then pairs of a large and a small profile")
	}
	s, err := scenario.Load(args[0])
	if err == nil {
		s, err = s.Scaled(*scale)
	}
	if err != nil {
		return err
	}
	var trueKW float64
	builtIn := []string{profiles.LarkspurName(fleet.Large), profiles.LarkspurName(fleet.Small)}
	for pair := range slices.Chunk(append(builtIn, args[1:]...), larkspur.PoolCount) {
		var given believed
		for pool, name := range pair {
			given[pool], err = profiles.Load(name)
			if err != nil {
				return err
			}
		}
		lab := study.New(runtime.GOMAXPROCS(0))
		lab.Resolve = func(string) (virtual.Options, error) { return virtual.Options{Policy: given.policy()}, nil }
		firm, err := lab.Firm(ctx, s, virtual.ShippedPolicy, *seeds)
		if err != nil {
			return err
		}
		if trueKW == 0 {
			trueKW = firm.KW
		}
		fmt.Printf("%v: %.0f kW firm (%+.1f%%), t90 %s, %.0f kW on offer\n", pair, firm.KW, 100*(firm.KW/trueKW-1), firm.T90S, firm.AvailableKW)
	}
	return nil
}

// believed holds the profiles that gates and controllers are given.
type believed [larkspur.PoolCount]model.Profile

func (b believed) policy() virtual.Policy {
	return virtual.Policy{
		NewAccount: func(in plan.Instance, classes fleet.Classes) virtual.Account {
			return admit.New(b[larkspur.PoolNamed(in.Pool)], in.Pool, classes)
		},
		NewPlanner: func(settings planner.Settings) virtual.Planner { return believer{planner.New(settings), b} },
	}
}

type believer struct {
	*planner.Planner
	profiles believed
}

func (b believer) SetRoster(roster plan.Roster) {
	roster.Members = slices.Clone(roster.Members)
	for m := range roster.Members {
		instances := slices.Clone(roster.Members[m].Instances)
		for i := range instances {
			instances[i].Profile = b.profiles[larkspur.PoolNamed(instances[i].Pool)]
		}
		roster.Members[m].Instances = instances
	}
	b.Planner.SetRoster(roster)
}
