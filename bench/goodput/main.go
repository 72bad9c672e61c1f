// Goodput compares Ebbgate with HAProxy's consistent hash on conversations or agents near the limit of a pool: the same
// simulated engines, traffic and scorer, with every token checked.
//
//	go run ./bench/goodput --out /tmp/goodput
//	go run ./bench/goodput --out /tmp/goodput --cores 0-3,4-7,8-11,12-15,16-19,20-23
//	go run ./bench/goodput --virtual --rates 8,8.5,9,9.5,10,10.5
//	go run ./bench/goodput --virtual --agents shared --instances 32 --ramp-s 180 --hold-s 300 --rates 0.1,0.12,0.14,0.16
//
// On real processes it needs haproxy on the PATH, about four idle cores for each run, and must run from the repository's root.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"
)

var (
	out        = pflag.String("out", "", "the directory for each run's records and report; not needed with --virtual")
	inVirtual  = pflag.Bool("virtual", false, "run in virtual time, where a model of HAProxy's hash stands in for it")
	routers    = pflag.StringSlice("run", []string{ebbgate, haproxy}, "ebbgate, spread (Ebbgate with placement: spread) or haproxy")
	rates      = pflag.Float64Slice("rates", []float64{8, 9, 10}, "requests a second for each instance")
	seeds      = pflag.Int("seeds", 3, "runs of each router at each rate, taken in turn")
	firstSeed  = pflag.Uint64("seed", 1, "the first seed")
	binary     = pflag.String("binary", "", "the ebbgate to run on real processes (default: this tree's)")
	instances  = pflag.Int("instances", 16, "large instances")
	holdS      = pflag.Float64("hold-s", 120, "how long the rate holds, after its ramp")
	rampS      = pflag.Float64("ramp-s", 60, "how long the rate takes to climb from a quarter")
	unshared   = pflag.Bool("unshared", false, "give each conversation an opening of its own, in place of a shared system prompt")
	agents     = pflag.String("agents", "", "play coding agents in place of conversations, with this cache tier: none, host or shared")
	clockScale = pflag.Float64("clock-scale", 1, "simulated seconds for each real one")
	kill       = pflag.Bool("kill", false, "kill an engine halfway through the hold")
	cores      = pflag.StringSlice("cores", nil, "ranges of cores, such as 0-3,4-7, on which to play real runs side by side (default: one run at a time)")
	only       = pflag.String("only", "", "play only the run of this name, such as haproxy-9-1, and print no table")
)

func main() {
	pflag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := compare(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "goodput:", err)
		os.Exit(1)
	}
}

func compare(ctx context.Context) error {
	if *seeds < 1 || len(*rates) == 0 || !(*holdS > 0) {
		return errors.New("--seeds, --rates and --hold-s must give something to run")
	}
	play, err := newPlayer(ctx)
	if err != nil {
		return err
	}
	load := workload{instances: *instances, rampS: *rampS, holdS: *holdS, unshared: *unshared, kill: *kill, agentsTier: *agents, clockScale: *clockScale}
	roofline, err := load.roofline()
	if err != nil {
		return err
	}
	rows := newRows(*routers, *rates, *seeds)
	runs, ctx := errgroup.WithContext(ctx)
	runs.SetLimit(max(len(*cores), 1))
	if *inVirtual {
		runs.SetLimit(runtime.GOMAXPROCS(0))
	}
	for turn := range *seeds {
		for _, r := range rows {
			seed := *firstSeed + uint64(turn)
			name := fmt.Sprintf("%s-%g-%d", r.router, r.rateEach, seed)
			if *only != "" && *only != name {
				continue
			}
			runs.Go(func() error {
				s, err := load.scenario(r.rateEach, seed)
				if err != nil {
					return err
				}
				r.reports[turn], err = play(ctx, r.router, s, filepath.Join(*out, name))
				return err
			})
		}
	}
	if err := runs.Wait(); err != nil || *only != "" {
		return err
	}
	return printTable(os.Stdout, &load, rows, roofline)
}
