package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/clock"
	"github.com/ebbgate/ebbgate/internal/config"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/feed"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/pki"
)

// tallyS is how often a shard describes itself, and so the resolution of the times that are measured across shards.
const tallyS = 0.02

// tally is the state of one copy of the fleet.
type tally struct {
	Joined, HaveCut bool
	Reports         int64
	Running         int
	PlanBytes       int
	// OldestS is the age of the oldest plan on any gate; Out counts the instances that its newest plan gives up on.
	OldestS float64
	Out     int
}

// runShard runs one copy of the fleet, and writes tallies until nobody reads them.
func runShard(ctx context.Context, s *scenario.Scenario) error {
	// A collection here stalls a thousand gates at once, which no real fleet suffers. This makes them rare.
	debug.SetGCPercent(400)
	settings, err := config.Load(filepath.Join(*keep, config.FileName))
	if err != nil {
		return err
	}
	authority, err := pki.OpenAuthority(settings.Certificates)
	if err != nil {
		return err
	}
	s.Seed, s.DurationS = s.Seed+uint64(*shard), scenario.MaxDurationS
	f, err := startFleet(ctx, &site{config: settings, authority: authority}, s, *scale*(s.Fleet.Large+s.Fleet.Small))
	for out := json.NewEncoder(os.Stdout); err == nil && f.clock.Sleep(ctx, tallyS); {
		err = out.Encode(f.tally())
	}
	return err
}

func (f *fleetOf) tally() tally {
	t := tally{Joined: true, Reports: f.reports.Load(), Running: f.running(), PlanBytes: len(f.nodes[0].Export())}
	t.HaveCut = !slices.ContainsFunc(f.nodes, func(n *feed.Node) bool { return n.View().Held.Plan.Cut == nil })
	nowS, newest := f.clock.NowS(), plan.Held{}
	for _, g := range f.gates {
		held := g.node.View().Held
		if t.OldestS = max(t.OldestS, nowS-held.MadeAtS); held.Version().Compare(newest.Version()) > 0 {
			newest = held
		}
	}
	for _, role := range newest.Plan.Roles {
		if role == plan.Out {
			t.Out++
		}
	}
	return t
}

// shards is the whole fleet. Ten thousand gates in one process stall each other, so each copy has its own.
type shards struct {
	clock clock.Clock

	mu sync.Mutex
	// tallies holds each shard's latest, with the worst OldestS and Out since resetWorst.
	tallies []tally
}

// startShards starts processes that end with ctx.
func startShards(ctx context.Context, dir string) (*shards, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	s := &shards{clock: clock.New(1), tallies: make([]tally, *scale)}
	for i := range *scale {
		process := exec.CommandContext(ctx, self, "--shard", fmt.Sprint(i), "--scale", fmt.Sprint(*scale), "--scenario", *scenarioPath, "--dir", dir)
		process.Env, process.Stderr = append(os.Environ(), "GOMAXPROCS=4"), os.Stderr
		output, err := process.StdoutPipe()
		if err == nil {
			err = process.Start()
		}
		if err != nil {
			return nil, err
		}
		go s.follow(i, output)
	}
	return s, nil
}

func (s *shards) follow(i int, output io.Reader) {
	var t tally
	for in := json.NewDecoder(output); in.Decode(&t) == nil; {
		s.mu.Lock()
		t.OldestS, t.Out = max(t.OldestS, s.tallies[i].OldestS), max(t.Out, s.tallies[i].Out)
		s.tallies[i] = t
		s.mu.Unlock()
	}
}

func (s *shards) resetWorst() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.tallies {
		s.tallies[i].OldestS, s.tallies[i].Out = 0, 0
	}
}

func (s *shards) total() tally {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := tally{Joined: true, HaveCut: true}
	for _, t := range s.tallies {
		all = tally{
			Joined: all.Joined && t.Joined, HaveCut: all.HaveCut && t.HaveCut, Reports: all.Reports + t.Reports, Running: all.Running + t.Running,
			PlanBytes: max(all.PlanBytes, t.PlanBytes), OldestS: max(all.OldestS, t.OldestS), Out: max(all.Out, t.Out),
		}
	}
	return all
}

func (s *shards) await(ctx context.Context, holds func(tally) bool) error {
	ctx, cancel := context.WithTimeoutCause(ctx, 90*time.Second, errors.New("timed out waiting for the fleet; is this machine busy?"))
	defer cancel()
	for !holds(s.total()) {
		if !s.clock.Sleep(ctx, tallyS/4) {
			return context.Cause(ctx)
		}
	}
	return nil
}
