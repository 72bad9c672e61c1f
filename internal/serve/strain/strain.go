// Package strain tells a node when it is short of CPU. A strained node refuses
// new work, and does not take its own slowness for the silence of others.
package strain

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/node"
)

// A node is strained once its mean lag passes calmLagS, and refuses all new work at fullLagS.
const (
	calmLagS = 0.010
	fullLagS = 0.030
	periodS  = 0.1
	// One sample adds at most newestShare of longestLagS, so it takes three stalls within a second to strain a node.
	longestLagS = 0.08
	newestShare = 0.05
)

// A first token waits for a node's scheduler this many times. Admission already has slack for the usual lag.
const (
	waitsAToken = 6
	usualLagS   = 0.003
)

// state is what the samples so far say.
type state struct {
	// lagS is their fading mean. awakeS is the awake clock at atS, when the last one ended.
	lagS, awakeS, atS float64
	// longLagS is their mean over five times as long.
	longLagS float64
	// lastingLagS is lagS, less what the process's own surges have added. That part is gone as soon as the load falls.
	lastingLagS float64
}

// Monitor measures a process's lag: how long data that has arrived waits to be
// read. It is safe for concurrent use.
type Monitor struct {
	clock clock.Clock
	// stretch is the site seconds in one of this package's. A fast clock does not make the scheduler faster.
	stretch float64
	state   atomic.Pointer[state]
	queued  atomic.Bool
	closely closeWatch
	// threadsFull is kept only by a monitor that watches for surges.
	threadsFull atomic.Bool
}

// New returns a monitor that its caller gives samples to, at least ten a second.
func New(clk clock.Clock) *Monitor {
	m := &Monitor{clock: clk, stretch: max(clk.Scale(), 1)}
	m.state.Store(&state{atS: clk.NowS()})
	return m
}

// Watch returns a monitor of this process, which samples until stop is called. A sample is how late an alarm
// is heard. A timer would not do: Go runs the goroutine that it wakes ahead of the queue in which sockets' readers wait.
func Watch(clk clock.Clock, metrics prometheus.Registerer) (m *Monitor, stop func(), err error) {
	m = New(clk)
	ctx, stop := context.WithCancel(context.Background())
	rings, err := clk.Alarm(ctx, periodS*m.stretch)
	if err != nil {
		stop()
		return nil, nil, fmt.Errorf("set an alarm to measure lag: %w", err)
	}
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ebbgate_lag_seconds", Help: "How long data that has arrived waits for this process's CPU: the mean of about a second.",
	}, m.LagS)
	go func() {
		var meter cpuMeter
		for lateS := range rings {
			lagS := lateS / m.stretch
			m.Observe(lagS)
			if m.closely.wanted.Load() {
				m.ObserveCores(meter.cores(clk.NowS()/clk.Scale(), node.CPUUsed().Seconds()))
			}
			if lagS > calmLagS {
				go m.watchClosely(ctx, lagS)
			}
		}
	}()
	return m, stop, nil
}

// Observe takes a sample that has just ended. Only one goroutine may call it.
func (m *Monitor) Observe(lagS float64) {
	last, nowS := m.state.Load(), m.clock.NowS()
	lagS = min(max(lagS, 0), longestLagS)
	lastingS := lagS
	if m.surging() && m.threadsFull.Load() {
		lastingS = min(lagS, calmLagS)
	}
	m.state.Store(&state{
		lagS: last.lagS + newestShare*(lagS-last.lagS), longLagS: last.longLagS + newestShare/5*(lagS-last.longLagS),
		lastingLagS: last.lastingLagS + newestShare*(lastingS-last.lastingLagS), awakeS: m.awakeAt(last, nowS), atS: nowS,
	})
}

// LagS is the mean lag over about the last second.
func (m *Monitor) LagS() float64 { return m.state.Load().lagS }

// Strained reports whether the node has been short of CPU for longer than a hiccup.
func (m *Monitor) Strained() bool { return m.LagS() > calmLagS || m.surging() }

// Crowded reports whether the host has lately kept processes waiting long enough to spoil the timing of tokens, which a fast clock
// makes easier. A process that uses little CPU is woken first, so it may be far from strained while a busy one beside it stalls.
func (m *Monitor) Crowded() bool { return m.state.Load().longLagS*m.stretch > usualLagS }

// DelayS is about what lag will add to a new request's first token at this node, in site seconds.
func (m *Monitor) DelayS() float64 { return waitsAToken * max(m.LagS()-usualLagS, 0) * m.stretch }

// Refuses draws whether to refuse one new request.
func (m *Monitor) Refuses() bool { return rand.Float64() < m.RefusedShare() }

// AwakeS counts the site seconds in which the process could have heard from others. It stands
// still while the process is paused, and runs slow while what has arrived waits to be read.
func (m *Monitor) AwakeS() float64 { return m.awakeAt(m.state.Load(), m.clock.NowS()) }

func (m *Monitor) awakeAt(last *state, nowS float64) float64 {
	return last.awakeS + min(nowS-last.atS, 2*periodS*m.stretch)
}

// WithTimeout returns a context that ends after waitS on the awake clock, with context.DeadlineExceeded as its cause.
func (m *Monitor) WithTimeout(parent context.Context, waitS float64) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	endS := m.AwakeS() + waitS
	stop := m.clock.Repeat(waitS, func() float64 {
		leftS := endS - m.AwakeS()
		if leftS <= 0 {
			cancel(context.DeadlineExceeded)
		}
		return max(leftS, 0)
	})
	return ctx, func() {
		cancel(nil)
		stop()
	}
}
