// Package meter is the simulated facility's server. Machines push the true
// power of their accelerators to it; it adds hosts and cooling, serves the
// imperfect meter that Ebbgate reads, and records true power for the scorer.
// It also keeps the cache tier that machines share, and their power switches.
package meter

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"sync"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/sim/engine"
	"github.com/ebbgate/ebbgate/internal/lab/sim/facility"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
	"github.com/ebbgate/ebbgate/internal/lab/sim/switchboard"
	"github.com/ebbgate/ebbgate/internal/lab/sim/tierlink"
)

// Config describes a facility.
type Config struct {
	Clock clock.Clock
	Site  physics.Site
	Rest  physics.Rest
	Seed  uint64
	// Machines is how many must have joined before there is a reading.
	Machines int
	Feeds    []Feed
	// Tier, if set, is a cache tier for machines to share.
	Tier *physics.Tier
	// Record, if set, gets true power every facility.SampleS.
	Record func(record.Power)
}

// Meter is a facility and its meter, and an http.Handler.
type Meter struct {
	*http.ServeMux
	config Config
	tier   *tierlink.Server
	// stopped is closed when Run returns.
	stopped chan struct{}

	mu         sync.Mutex
	machines   map[string]*machine
	facility   *facility.Facility // nil until enough machines have joined
	meter      *facility.Meter
	feedMeters []*facility.Meter
	last       record.Power
	// lastHostW is what switches and copies of blocks then added to the hosts' usual power.
	lastHostW float64
	switches  *switchboard.Board
	bySwitch  []*machine
}

// pushed is the last that was heard of a machine. Silence changes nothing: a paused or cut-off one keeps drawing.
type pushed struct {
	Hello  Hello `json:"hello"`
	PoolW  PoolW `json:"pool_w"`
	Killed bool  `json:"killed,omitempty"`
	// stream numbers the machine's connections, so that an old one cannot speak for a new one.
	stream int
}

type machine struct {
	pushed
	// number is its switch's, and changed is closed when that next changes its state.
	number  int
	changed chan struct{}
}

// New returns a meter that no machine has joined.
func New(config Config) *Meter {
	m := &Meter{
		ServeMux: http.NewServeMux(), config: config, machines: map[string]*machine{}, stopped: make(chan struct{}),
		meter: facility.NewMeter(config.Seed, config.Site.MeterDelayS),
	}
	m.buildFeedMeters()
	m.buildSwitches()
	m.buildRedfish()
	m.routes()
	if config.Tier != nil {
		m.tier = tierlink.NewServer(*config.Tier, config.Clock)
		m.Handle("GET /"+tierlink.Path, m.tier)
	}
	return m
}

// Ready says what the meter is waiting for, if anything.
func (m *Meter) Ready() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.ready()
}

func (m *Meter) ready() error {
	if m.last.AtS == 0 {
		return fmt.Errorf("%d of %d machines have joined", len(m.machines), max(m.config.Machines, 1))
	}
	return nil
}

// Run samples true power until ctx ends. Machines sample at multiples of
// facility.SampleS, and the meter sums half a period later, when those have arrived.
func (m *Meter) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer close(m.stopped)
	if m.tier != nil {
		tasks.Go(func() { m.tier.Run(ctx) })
	}
	for tick := nextTick(m.config.Clock); ; tick++ {
		atS := tick * facility.SampleS
		if !m.config.Clock.Sleep(ctx, atS+facility.SampleS/2-m.config.Clock.NowS()) {
			return
		}
		missed := m.config.Clock.NowS() > atS+1.5*facility.SampleS
		if power, ok := m.sample(atS, missed); ok && m.config.Record != nil {
			m.config.Record(power)
		}
	}
}

func nextTick(c clock.Clock) float64 { return math.Floor(c.NowS()/facility.SampleS) + 1 }

// sample repeats the last power for a tick that was missed, so that a stalled
// meter never dates a cut earlier than it happened.
func (m *Meter) sample(atS float64, missed bool) (record.Power, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.switches.AdvanceTo(atS); len(m.machines) < max(m.config.Machines, 1) {
		return record.Power{}, false
	}
	if m.facility == nil {
		m.facility, missed = facility.New(atS, m.config.Site), false
	}
	power, accelerators, hostW := record.Power{AtS: atS}, 0, 0.0
	for _, machine := range m.machines {
		accelerators += machine.Hello.Accelerators
		resting := m.restingDraw(machine)
		hostW += resting.HostW
		for pool := range larkspur.PoolCount {
			if machine.Killed {
				idleW := machine.Hello.IdleW[pool]
				machine.PoolW[pool] = idleW + (machine.PoolW[pool]-idleW)*math.Exp(-facility.SampleS/engine.PowerLagS)
			}
			power.PoolKW[pool] += (machine.PoolW[pool] + resting.PoolW[pool]) / 1000
		}
	}
	power.FeedKW = m.feedKW()
	if missed {
		power.PoolKW, power.FeedKW, hostW = m.last.PoolKW, m.last.FeedKW, m.lastHostW
	}
	for i, kw := range power.FeedKW {
		m.feedMeters[i].Observe(atS, kw)
	}
	power.TrueKW = m.facility.Step(atS, accelerators, 1000*(power.PoolKW[larkspur.Large]+power.PoolKW[larkspur.Small])+hostW) +
		m.meter.Disturbance.OtherLoadKW
	m.meter.Observe(atS, power.TrueKW)
	power.MeterKW = m.meter.RecordedKW()
	m.last, m.lastHostW = power, hostW
	return power, true
}

// machine finds one, or adds it. A facility that gains a machine starts settled again. The caller holds the lock.
func (m *Meter) machine(hello Hello) *pushed {
	if m.machines[hello.Name] == nil {
		joined := &machine{pushed: pushed{PoolW: hello.IdleW}}
		m.machines[hello.Name], m.facility = joined, nil
		m.addSwitch(joined, hello)
	}
	return &m.machines[hello.Name].pushed
}
