package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

// tallyS is how often a shard describes itself, and so the resolution of the times that are measured across shards.
const tallyS = 0.02

// tally is the state of one copy of the fleet.
type tally struct {
	At time.Time
	// Usable is how many instances the plans use, or 0 unless every node holds a fresh one.
	Usable  int
	HaveCut bool
	Reports int64
	Running int
	// GateBytes and RouterBytes are what the mean node of each role has been sent.
	GateBytes, RouterBytes float64
	// OldestS is the age of the oldest plan on any node that has one; Out counts the instances that its newest plan gives up on.
	OldestS float64
	Out     int
	// StalledS is how late the tally was. A process that stalls is no healthy fleet, whatever the controllers do.
	StalledS float64
}

// after keeps the worst of an earlier tally.
func (t tally) after(earlier tally) tally {
	t.OldestS = max(t.OldestS, earlier.OldestS)
	t.Out = max(t.Out, earlier.Out)
	t.StalledS = max(t.StalledS, earlier.StalledS)
	return t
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
	f, err := newFleet(&site{config: settings, authority: authority}, s)
	if err != nil {
		return err
	}
	arrivals, err := traffic.Open(s)
	if err != nil {
		return err
	}
	for _, node := range f.nodes {
		go node.Run(ctx)
	}
	deal := sync.OnceFunc(func() { go f.deal(ctx, arrivals) })
	var written, worst tally
	lastAt := time.Now()
	for out := json.NewEncoder(os.Stdout); err == nil && f.clock.Sleep(ctx, tallyS); {
		t := f.tally()
		t.StalledS, lastAt = t.At.Sub(lastAt).Seconds()-tallyS, t.At
		if t.Usable == *scale*(s.Fleet.Large+s.Fleet.Small) {
			f.joined.Store(true)
			deal()
		}
		worst = t.after(worst)
		if worst.At.Sub(written.At) >= *every {
			err = out.Encode(worst)
			written, worst = worst, tally{}
		}
	}
	return err
}

func (f *fleetOf) tally() tally {
	t := tally{At: time.Now(), HaveCut: true, Reports: f.reports.Load(), Running: f.running()}
	nowS := f.clock.NowS()
	newest := plan.Held{Plan: &plan.Plan{}}
	slots := math.MaxInt
	for at, node := range f.nodes {
		view := node.View()
		held := view.Held
		if held.Plan == nil {
			slots, t.HaveCut = 0, false
			continue
		}
		t.HaveCut = t.HaveCut && held.Plan.Cut != nil
		t.OldestS = max(t.OldestS, nowS-held.MadeAtS)
		if at < len(f.gates) {
			t.GateBytes += float64(node.ReceivedBytes()) / float64(len(f.gates))
			continue
		}
		t.RouterBytes += float64(node.ReceivedBytes()) / float64(len(f.routers))
		slots = min(slots, len(held.Plan.Roles))
		if held.Version().Compare(newest.Version()) > 0 {
			newest = held
		}
	}
	for _, role := range newest.Plan.Roles {
		if role == plan.Out {
			t.Out++
		}
	}
	if t.OldestS < feed.QuietS {
		t.Usable = max(slots-t.Out, 0)
	}
	return t
}

// shards is the whole fleet. Ten thousand gates in one process stall each other, so each copy has its own.
type shards struct {
	clock         clock.Clock
	instancesEach int

	mu sync.Mutex
	// tallies holds each shard's latest, with the worst OldestS and Out since resetWorst.
	tallies []tally
}

// start adds processes, which end with ctx, until there are count.
func (s *shards) start(ctx context.Context, dir string, count int) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := len(s.tallies); i < count; i++ {
		process := exec.CommandContext(ctx, self, "--shard", fmt.Sprint(i),
			"--scale", fmt.Sprint(*scale), "--scenario", *scenarioPath, "--dir", dir)
		process.Env, process.Stderr = append(os.Environ(), "GOMAXPROCS=4"), os.Stderr
		output, err := process.StdoutPipe()
		if err == nil {
			err = process.Start()
		}
		if err != nil {
			return err
		}
		s.tallies = append(s.tallies, tally{})
		go s.follow(i, output)
	}
	return nil
}

func (s *shards) follow(i int, output io.Reader) {
	var t tally
	for in := json.NewDecoder(output); in.Decode(&t) == nil; {
		s.mu.Lock()
		s.tallies[i] = t.after(s.tallies[i])
		s.mu.Unlock()
	}
}

func (s *shards) resetWorst() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.tallies {
		s.tallies[i].OldestS, s.tallies[i].Out, s.tallies[i].StalledS = 0, 0, 0
	}
}

func (s *shards) first() tally {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tallies[0]
}

// awaitWhole returns once every node holds a fresh plan that uses every instance.
func (s *shards) awaitWhole(ctx context.Context) error {
	return s.await(ctx, func(t tally) bool { return t.Usable == len(s.tallies)*s.instancesEach })
}

func (s *shards) total() tally {
	s.mu.Lock()
	defer s.mu.Unlock()
	all, count := tally{Usable: math.MaxInt, HaveCut: true}, float64(len(s.tallies))
	for _, t := range s.tallies {
		all = tally{
			Usable: min(all.Usable, t.Usable), HaveCut: all.HaveCut && t.HaveCut, Reports: all.Reports + t.Reports, Running: all.Running + t.Running,
			GateBytes: all.GateBytes + t.GateBytes/count, RouterBytes: all.RouterBytes + t.RouterBytes/count,
			OldestS: max(all.OldestS, t.OldestS), Out: max(all.Out, t.Out), StalledS: max(all.StalledS, t.StalledS),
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
