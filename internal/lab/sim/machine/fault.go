package machine

import (
	"context"
	"fmt"
	"net/http"

	"github.com/ebbgate/ebbgate/internal/lab/sim/knobs"
)

// FaultKind is a way in which an engine fails.
type FaultKind string

// The faults. Each lasts until Heal.
const (
	// Slow multiplies step times by Factor.
	Slow FaultKind = "slow"
	// Kill breaks off every answer, falls to idle power and answers 503.
	Kill FaultKind = "kill"
	// Hang makes no tokens but keeps its power, its connections and a healthy /health.
	Hang FaultKind = "hang"
	// Refuse answers new requests with Status, and goes on with those that it has.
	Refuse FaultKind = "refuse"
	// Heal undoes them all.
	Heal FaultKind = "heal"
)

// Fault is the body of POST /fault.
type Fault struct {
	Kind   FaultKind `json:"kind"`
	Factor float64   `json:"factor,omitempty"`
	Status int       `json:"status,omitempty"`
}

// Inject applies a fault to the engine at url, or to all those of the machine at url.
func Inject(ctx context.Context, url string, fault Fault) error {
	return knobs.Post(ctx, knobs.Join(url, "fault"), fault)
}

func (f Fault) validate() error {
	const leastFactor, mostFactor = 0.01, 1000
	switch f.Kind {
	case Kill, Hang, Heal:
		return nil
	case Refuse:
		if !isErrorStatus(f.Status) {
			return fmt.Errorf("status: is %d, but must be from 400 to 599", f.Status)
		}
		return nil
	case Slow:
		if f.Factor < leastFactor || f.Factor > mostFactor {
			return fmt.Errorf("factor: is %v, but must be from %v to %v", f.Factor, leastFactor, mostFactor)
		}
		return nil
	}
	return fmt.Errorf("kind: is %q, but must be slow, kill, hang, refuse or heal", f.Kind)
}

func faultHandler(instances ...*instance) http.Handler {
	return knobs.Handler(func(fault Fault) error {
		if err := fault.validate(); err != nil {
			return err
		}
		for _, i := range instances {
			i.inject(fault)
		}
		return nil
	})
}

func (i *instance) inject(fault Fault) {
	i.with(func(nowS float64) {
		switch fault.Kind {
		case Slow:
			i.ranks.Slow(nowS, fault.Factor)
		case Hang:
			i.engine.Pause(nowS)
		case Kill:
			i.dead = true
			i.kill(nowS)
		case Refuse:
			i.refusesWith = fault.Status
		case Heal:
			i.dead, i.refusesWith = false, 0
			i.ranks.Slow(nowS, 1)
			i.engine.Resume(nowS)
		}
	})
	signal(i.nudge)
}

// kill breaks off all the engine's work. The caller holds the lock.
func (i *instance) kill(nowS float64) {
	i.engine.Kill(nowS)
	clear(i.held)
	for _, j := range i.jobs {
		j.kill()
	}
}

// down reports whether the engine is dead, or its machine not on. The caller holds the lock.
func (i *instance) down() bool { return i.dead || i.rests }
