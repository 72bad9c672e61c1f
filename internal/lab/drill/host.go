package drill

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// host is what fails together: a router, a controller, or a gate with its
// simulator. It counts the faults in force on it.
type host struct {
	node *local.Process
	// sim is nil unless the host is a machine.
	sim *local.Process

	mu sync.Mutex
	// kills take down the whole host; stops, only its node.
	kills, stops, pauses int
	// rests is set while the machine's power keeps its gate down.
	rests        bool
	wrongBy      time.Duration
	engineFaults []*engineFault
	// tierFaults are those in force on its part of the cache tier. tierUntold is set while the simulator may have other ones.
	tierFaults []*scenario.Event
	tierUntold bool
}

func (h *host) each(act func(*local.Process)) {
	act(h.node)
	if h.sim != nil {
		act(h.sim)
	}
}

func (h *host) kill(ctx context.Context) undo {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.kills++
	// Frozen first, so that neither half of a machine sees the other die.
	h.each((*local.Process).Pause)
	h.each((*local.Process).Kill)
	return h.lifter(ctx, &h.kills)
}

func (h *host) pause(ctx context.Context) undo {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.pauses++
	h.each((*local.Process).Pause)
	return h.lifter(ctx, &h.pauses)
}

// stop returns once the node has drained and exited.
func (h *host) stop(ctx context.Context) undo {
	h.mu.Lock()
	h.stops++
	h.node.Terminate()
	h.mu.Unlock()
	h.node.Wait(ctx)
	return h.lifter(ctx, &h.stops)
}

func (h *host) lifter(ctx context.Context, count *int) undo {
	return func() error {
		h.mu.Lock()
		defer h.mu.Unlock()
		*count--
		return h.revive(ctx)
	}
}

// revive brings back whatever no fault still holds down.
func (h *host) revive(ctx context.Context) error {
	if h.kills > 0 || h.pauses > 0 {
		return nil
	}
	h.each((*local.Process).Resume)
	// A process that crashed by itself stays down, so that the drill finds it.
	if h.sim != nil && !h.sim.Crashed() {
		if err := h.sim.Start(); err != nil {
			return err
		}
		if err := errors.Join(h.applyEngineFaults(ctx), h.applyTierFaults(ctx)); err != nil {
			return err
		}
	}
	if h.stops > 0 || h.rests || h.node.Crashed() {
		return nil
	}
	return h.node.Start()
}

func (h *host) skew(path string, by time.Duration) (undo, error) {
	move := func(by time.Duration) error {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.wrongBy += by
		return renameio.WriteFile(path, []byte(h.wrongBy.String()), 0o600)
	}
	return func() error { return move(-by) }, move(by)
}

// copyDisk freezes the node meanwhile, so that the copy is one that a crash could have left.
func (h *host) copyDisk(from, to string) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.pauses == 0 {
		h.node.Pause()
		defer h.node.Resume()
	}
	if err := os.MkdirAll(from, 0o700); err != nil { // a wiped disk
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}
