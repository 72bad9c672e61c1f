// Package machine is a simulated machine: several engines in one process, each
// behind vLLM's HTTP interface under a path of its own, with DCGM's power
// gauges beside them.
package machine

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/engine"
	"github.com/ebbgate/ebbgate/internal/lab/sim/facility"
	"github.com/ebbgate/ebbgate/internal/lab/sim/knobs"
	"github.com/ebbgate/ebbgate/internal/lab/sim/meter"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
	"github.com/ebbgate/ebbgate/internal/lab/sim/switchboard"
	"github.com/ebbgate/ebbgate/internal/lab/sim/tier"
	"github.com/ebbgate/ebbgate/internal/lab/sim/tierlink"
)

const meterRetryPeriod = 100 * time.Millisecond

// Config describes a machine.
type Config struct {
	Name  string
	Clock clock.Clock
	// Instances lists, by pool, the fleet-wide indexes of this machine's engines.
	Instances [larkspur.PoolCount][]int
	// Group, if set, makes each large engine a group of so many ranks. They have the indexes from the engine's on.
	Group int
	// Prefill lists those of the large engines that are prefill workers. None of them is a group.
	Prefill []int
	Physics physics.Engines
	// Seed, with an instance's index, decides how far it and its sensor are off.
	Seed uint64
	// Error puts every engine further off its kind.
	Error       engine.Error
	PrefixCache bool
	// Tier, if set, keeps the prefix caches' blocks in hosts' memory too. A shared one is that of the facility at MeterURL.
	Tier *physics.Tier
	// Adapters are LoRA adapters that every engine has loaded. They change an answer's letter, and no physics.
	Adapters []string
	Habits
	// StreamIntervalMs, like vLLM's stream interval, is the least time between an
	// answer's chunks; its first and last tokens never wait. It saves a socket
	// write for each token that it delays, and changes no physics.
	StreamIntervalMs float64

	// MeterURL, if set, is where true power goes.
	MeterURL string
	// Record, if set, gets each numbered request's start, end and abort.
	Record func(record.Engine)
	Log    *slog.Logger
}

func (c *Config) prefills(id record.Instance) bool {
	return id.Pool == larkspur.Large && slices.Contains(c.Prefill, id.Index)
}

// Machine is an http.Handler, which answers only while Run runs.
type Machine struct {
	*http.ServeMux
	config    Config
	instances []*instance
	// tier is nil if the machine has none.
	tier tierlink.Link

	// The machine's power and a drill's faults together decide the condition of its part of the tier.
	mu         sync.Mutex
	power      switchboard.Truth
	tierFaults tier.Condition
}

// InstanceURL is the base URL of one engine on the machine at base.
func InstanceURL(base string, pool larkspur.Pool, index int) string {
	return knobs.Join(base, fmt.Sprintf("%s/%d", pool, index))
}

// New returns a machine whose engines are idle.
func New(config Config) (*Machine, error) {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	if !(config.Error.Time > -1 && config.Error.Power > -1) {
		return nil, errors.New("the time and power errors must be above -1")
	}
	if config.Group < 0 || config.Group > scenario.MaxGroup {
		return nil, fmt.Errorf("a group has from 1 to %d ranks", scenario.MaxGroup)
	}
	for _, index := range config.Prefill {
		if !slices.Contains(config.Instances[larkspur.Large], index) {
			return nil, fmt.Errorf("prefill worker %d is not among the large engines", index)
		}
	}
	m := &Machine{ServeMux: http.NewServeMux(), config: config, power: switchboard.Truth{State: switchboard.On}}
	accelerators, seen := 0, map[record.Instance]bool{}
	for _, pool := range larkspur.Pools {
		for _, index := range config.Instances[pool] {
			ranks := scenario.Fleet{Group: config.Group}.Ranks(pool)
			if config.prefills(record.Instance{Pool: pool, Index: index}) {
				ranks = 1
			}
			for rank := range ranks {
				id := record.Instance{Pool: pool, Index: index + rank}
				if seen[id] {
					return nil, fmt.Errorf("%s instance %d is listed twice", pool, id.Index)
				}
				seen[id] = true
			}
			m.add(newInstance(&m.config, record.Instance{Pool: pool, Index: index}, ranks, accelerators))
			accelerators += ranks * config.Physics[pool].Accelerators
		}
	}
	if len(m.instances) == 0 {
		return nil, errors.New("the machine has no engines")
	}
	if err := m.connectToTier(); err != nil {
		return nil, err
	}
	m.Handle("GET /metrics", metricsHandler(m.Accelerators()))
	m.Handle("POST /fault", faultHandler(m.instances...))
	return m, nil
}

func (m *Machine) add(i *instance) {
	m.instances = append(m.instances, i)
	path := InstanceURL("", i.id.Pool, i.id.Index)
	serveChat := i.serveChat
	if m.config.ResetsConnections {
		serveChat = new(resetter).wrap(serveChat)
	}
	m.HandleFunc("POST "+path+"/v1/chat/completions", serveChat)
	m.HandleFunc("POST "+path+"/v1/completions", i.serveChat)
	m.HandleFunc("POST "+path+"/v1/embeddings", i.serveEmbeddings)
	m.HandleFunc("POST "+path+"/tokenize", i.serveTokenize)
	m.HandleFunc("POST "+path+"/blocks", i.serveBlocks)
	m.HandleFunc("GET "+path+"/v1/models", i.serveModels)
	m.HandleFunc("GET "+path+"/health", i.serveHealth)
	m.Handle("GET "+path+"/metrics", metricsHandler(engineGauges{i}, acceleratorGauges{i}))
	for rank := range i.ranks { // what strikes one rank strikes its group
		m.Handle("POST "+InstanceURL("", i.id.Pool, i.id.Index+rank)+"/fault", faultHandler(i))
	}
}

// Run drives the engines until ctx ends, and then breaks off their answers.
func (m *Machine) Run(ctx context.Context) {
	var group sync.WaitGroup
	for _, i := range m.instances {
		group.Go(func() { i.run(ctx) })
	}
	if m.tier != nil {
		group.Go(func() { m.tier.Run(ctx) })
	}
	if m.config.MeterURL != "" {
		group.Go(func() { m.pushPower(ctx) })
		group.Go(func() { _ = meter.FollowSwitch(ctx, m.config.MeterURL, m.config.Name, m.followSwitch) }) // followSwitch never fails
	}
	m.config.Clock.Every(ctx, facility.SampleS, func() {
		for _, i := range m.instances {
			i.sense()
		}
	})
	group.Wait()
}

func (m *Machine) pushPower(ctx context.Context) {
	hello := meter.Hello{Name: m.config.Name}
	for _, i := range m.instances {
		hello.Accelerators += i.accelerators()
		hello.IdleW[i.id.Pool] += i.idleW
	}
	for warned := false; ctx.Err() == nil; time.Sleep(meterRetryPeriod) {
		err := meter.Push(ctx, m.config.Clock, m.config.MeterURL, hello, m.truePower)
		if !warned && ctx.Err() == nil {
			m.config.Log.Warn("cannot reach the meter; still trying", "error", err)
			warned = true
		}
	}
}

// followSwitch keeps the engines dead while the machine is not on. The process stays, to tell the facility its idle power,
// from which that works out what the machine draws in each state.
func (m *Machine) followSwitch(now switchboard.Truth) error {
	for _, i := range m.instances {
		i.with(func(nowS float64) {
			if i.rests = now.State != switchboard.On; i.rests {
				i.kill(nowS)
			}
		})
	}
	m.changeTier(func() { m.power = now })
	return nil
}

func (m *Machine) truePower() (poolW meter.PoolW) {
	for _, i := range m.instances {
		i.with(func(nowS float64) { poolW[i.id.Pool] += i.ranks.PowerW(nowS) })
	}
	return poolW
}
