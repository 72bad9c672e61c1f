package drill

import (
	"context"
	"slices"
	"sync"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/facility"
	"github.com/ebbgate/ebbgate/internal/lab/sim/machine"
	"github.com/ebbgate/ebbgate/internal/lab/sim/meter"
	"github.com/ebbgate/ebbgate/internal/lab/sim/tier"
)

// engineFault kills, hangs or slows some of a machine's engines.
type engineFault struct {
	event     *scenario.Event
	instances []record.Instance
	// over is set when it has been undone but the simulator has not yet been told.
	over bool
}

func (h *host) breakEngines(ctx context.Context, fault engineFault) (undo, error) {
	change := func(edit func()) error {
		h.mu.Lock()
		defer h.mu.Unlock()
		edit()
		if h.kills > 0 || h.pauses > 0 {
			return nil // revive will apply it
		}
		return h.applyEngineFaults(ctx)
	}
	err := change(func() { h.engineFaults = append(h.engineFaults, &fault) })
	return func() error { return change(func() { fault.over = true }) }, err
}

// applyEngineFaults heals the engines of faults that are over, then repeats those in force.
func (h *host) applyEngineFaults(ctx context.Context) error {
	if len(h.engineFaults) == 0 {
		return nil
	}
	if err := h.sim.WaitHealthy(ctx); err != nil {
		return err
	}
	for _, over := range []bool{true, false} {
		for _, fault := range h.engineFaults {
			if fault.over != over {
				continue
			}
			for _, instance := range fault.instances {
				if err := machine.Inject(ctx, machine.InstanceURL(h.sim.URL, instance.Pool, instance.Index), fault.order()); err != nil {
					return err
				}
			}
		}
	}
	h.engineFaults = slices.DeleteFunc(h.engineFaults, func(fault *engineFault) bool { return fault.over })
	return nil
}

func (f *engineFault) order() machine.Fault {
	switch {
	case f.over:
		return machine.Fault{Kind: machine.Heal}
	case f.event.Kind() == scenario.Kill:
		return machine.Fault{Kind: machine.Kill}
	case f.event.Kind() == scenario.Pause:
		return machine.Fault{Kind: machine.Hang}
	default:
		return machine.Fault{Kind: machine.Slow, Factor: f.event.Factor}
	}
}

// breakTier adds an event to the condition of a machine's part of the cache tier. It does nothing to another node, or to one that runs elsewhere.
func (h *host) breakTier(ctx context.Context, event *scenario.Event) (undo, error) {
	if h == nil || h.sim == nil {
		return func() error { return nil }, nil
	}
	change := func(edit func()) error {
		h.mu.Lock()
		defer h.mu.Unlock()
		edit()
		if h.tierUntold = true; h.kills > 0 || h.pauses > 0 {
			return nil // revive will apply it
		}
		return h.applyTierFaults(ctx)
	}
	remove := func() {
		h.tierFaults = slices.DeleteFunc(h.tierFaults, func(e *scenario.Event) bool { return e == event })
	}
	return func() error { return change(remove) }, change(func() { h.tierFaults = append(h.tierFaults, event) })
}

func (h *host) applyTierFaults(ctx context.Context) error {
	if !h.tierUntold && len(h.tierFaults) == 0 {
		return nil
	}
	var condition tier.Condition
	for _, event := range h.tierFaults {
		condition = event.OnTier(condition)
	}
	if err := h.sim.WaitHealthy(ctx); err != nil {
		return err
	}
	h.tierUntold = false
	return machine.SetTier(ctx, h.sim.URL, condition)
}

// meterFaults shows the meter what is in force.
type meterFaults struct {
	url string

	mu      sync.Mutex
	inForce []*scenario.Event
}

func (m *meterFaults) add(ctx context.Context, event *scenario.Event) (undo, error) {
	change := func(edit func()) error {
		m.mu.Lock()
		defer m.mu.Unlock()
		edit()
		var disturbance facility.Disturbance
		for _, e := range m.inForce {
			disturbance = e.Disturb(disturbance)
		}
		return meter.Inject(ctx, m.url, disturbance)
	}
	remove := func() { m.inForce = slices.DeleteFunc(m.inForce, func(e *scenario.Event) bool { return e == event }) }
	return func() error { return change(remove) }, change(func() { m.inForce = append(m.inForce, event) })
}
