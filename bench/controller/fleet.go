package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
	"github.com/ebbgate/ebbgate/profiles"
)

// fleetOf is one copy of the fleet: the gates and routers of one process.
type fleetOf struct {
	clock   clock.Clock
	gates   []*gate
	byName  map[string]*gate
	routers []*router
	nodes   []*feed.Node
	reports atomic.Int64
	joined  atomic.Bool
}

type gate struct {
	node     *feed.Node
	declared plan.Gate

	mu      sync.Mutex
	engines []engine
}

type router struct {
	node     *feed.Node
	placer   *place.Placer
	view     *feed.View
	accepted atomic.Uint32
}

func newFleet(site *site, s *scenario.Scenario) (*fleetOf, error) {
	f := &fleetOf{clock: clock.New(1), byName: map[string]*gate{}}
	f.declare(s.Fleet)
	common := feed.Options{Clock: f.clock, Controllers: site.config.Feeds(), Log: slog.New(slog.DiscardHandler), Shared: &feed.Shared{}}
	f.nodes = make([]*feed.Node, len(f.gates)+s.Fleet.Routers)
	var issuing errgroup.Group
	issuing.SetLimit(runtime.GOMAXPROCS(0))
	add := func(at int, role pki.Role, name string, build func(feed.Options) *feed.Node) {
		issuing.Go(func() (err error) {
			options := common
			options.Identity, err = site.identity(role, name)
			if err == nil {
				f.nodes[at] = build(options)
			}
			return err
		})
	}
	for i, g := range f.gates {
		add(i, pki.Gate, g.declared.Name, func(options feed.Options) *feed.Node {
			g.node = feed.NewGate(options, g.declared, func(nowS float64) []report.Instance { f.reports.Add(1); return g.report(nowS) })
			return g.node
		})
	}
	for i := range s.Fleet.Routers {
		r := &router{placer: place.New(uint64(i)), view: &feed.View{}}
		f.routers = append(f.routers, r)
		add(len(f.gates)+i, pki.Router, fmt.Sprint("router-", *shard*s.Fleet.Routers+i), func(options feed.Options) *feed.Node {
			r.node = feed.NewRouter(options, func(float64) report.Router { f.reports.Add(1); return report.Router{Accepted: r.accepted.Swap(0)} })
			return r.node
		})
	}
	if err := issuing.Wait(); err != nil {
		return nil, err
	}
	gates, routers := f.nodes[:len(f.gates)], f.nodes[len(f.gates):]
	f.link(gates, routers)
	f.link(routers, gates)
	return f, nil
}

// wire carries notes between a router and a gate of one process.
type wire struct{ from, to *feed.Node }

func (w wire) Write(note []byte) (int, error) {
	w.to.Hear(wire{w.to, w.from}, note)
	return len(note), nil
}

// link takes effect once the fleet has joined, since routers dial only the gates of their roster.
func (f *fleetOf) link(nodes, others []*feed.Node) {
	for _, node := range nodes {
		var wires []io.Writer
		for _, other := range others {
			wires = append(wires, wire{node, other})
		}
		node.Neighbours(func() []io.Writer {
			if !f.joined.Load() {
				return nil
			}
			return wires
		})
	}
}

func (f *fleetOf) declare(size scenario.Fleet) {
	for i := range size.Machines {
		name := fmt.Sprint("gate-", *shard*size.Machines+i)
		f.byName[name] = &gate{declared: plan.Gate{Name: name, Address: name + ":7000", Labels: map[string]string{"rack": fmt.Sprint(i / 20)}}}
		f.gates = append(f.gates, f.byName[name])
	}
	for _, pool := range larkspur.Pools {
		profile := profiles.Larkspur(pool.Name())
		for index := range size.Instances(pool) {
			g := f.gates[size.MachineOf(pool, index)]
			name := fmt.Sprint(g.declared.Name, "/", len(g.engines))
			g.declared.Instances = append(g.declared.Instances, plan.Instance{Name: name, Pool: pool.Name(), Model: profile.Name, Profile: profile})
			g.engines = append(g.engines, engine{profile: &profile})
		}
	}
}

// deal places the scenario's requests with the routers' own placement code.
func (f *fleetOf) deal(ctx context.Context, arrivals *traffic.Stream) {
	defer arrivals.Close()
	originS := f.clock.NowS()
	for arrival, ok := arrivals.Next(); ok && ctx.Err() == nil; arrival, ok = arrivals.Next() {
		nowS := f.clock.NowS()
		if waitS := originS + arrival.AtS - nowS; waitS > 0.002 {
			f.clock.Sleep(ctx, waitS)
		}
		r := f.routers[arrival.Router]
		r.refresh(f)
		traits := estimate.Traits{Key: arrival.Key, Tools: arrival.ToolCallTokens > 0, MaxTokens: arrival.MaxTokens}
		search := r.placer.Begin(nowS, place.Request{Class: &classes[arrival.Class], PromptTokens: arrival.PromptTokens, Traits: traits})
		for candidate, ok := search.Next(nowS); ok; candidate, ok = search.Next(nowS) {
			refusal, load := f.byName[candidate.Member.Name].propose(nowS, candidate, arrival)
			search.Heard(nowS, candidate, refusal, load)
			if refusal == fleet.Admitted {
				r.accepted.Add(1)
				break
			}
		}
	}
}

// refresh gives a router this process's gates, as a real one gets a subset of a large fleet.
func (r *router) refresh(f *fleetOf) {
	view := r.node.View()
	if view == r.view {
		return
	}
	if view.Roster != r.view.Roster {
		subset := *view.Roster
		subset.Members = slices.DeleteFunc(slices.Clone(subset.Members), func(m plan.Member) bool { return f.byName[m.Name] == nil })
		r.placer.SetRoster(subset)
	}
	r.placer.SetPlan(view.Held)
	r.placer.SetLoads(view.LoadsAtS, view.Loads)
	r.placer.SetKinds(view.Kinds)
	r.view = view
}

func (g *gate) propose(nowS float64, candidate place.Candidate, arrival traffic.Arrival) (fleet.Refusal, plan.Load) {
	g.mu.Lock()
	defer g.mu.Unlock()
	e := &g.engines[candidate.Index]
	return e.admit(nowS, arrival, &candidate), e.load()
}

func (g *gate) report(nowS float64) []report.Instance {
	g.mu.Lock()
	defer g.mu.Unlock()
	instances := make([]report.Instance, len(g.engines))
	for i := range g.engines {
		instances[i] = g.engines[i].report(nowS)
	}
	return instances
}

func (f *fleetOf) running() (count int) {
	for _, g := range f.gates {
		g.mu.Lock()
		for _, e := range g.engines {
			count += len(e.answers)
		}
		g.mu.Unlock()
	}
	return count
}

var classes = fleet.DefaultClasses()
