package feed

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// Only a node's later plan shows controllers that they were all restored, and routers often have no disk. So a gate saves
// which changes its plan had. It never steers by that file, and needs none.

const (
	witnessFile       = "witness.bin"
	witnessFileFormat = 1
	// epochAheadS is how far a saved epoch, which is a Unix time, may be ahead of the gate's clock. No recovery could outrank a later one.
	epochAheadS = 60
)

// witnessed is what a gate remembers of its last plan.
type witnessed struct {
	Format  int
	Version plan.Version
	Digest  uint64
	Marks   plan.Marks
	// KeptOut is set if the last plan that listed the gate had it cordoned or retired.
	KeptOut bool `cbor:",omitempty"`
	// Revoked is the gate's report.About.Revoked.
	Revoked map[string]int64 `cbor:",omitempty"`
}

func (w *witnessed) plan() *plan.Plan {
	return &plan.Plan{Version: w.Version, Digest: w.Digest, Marks: w.Marks}
}

// witness keeps a gate's witnessed up to date.
type witness struct {
	last    atomic.Pointer[witnessed]
	unsaved signal
}

// ownRole is false unless the gate's plan has a slot for it.
func (v *View) ownRole() (role plan.Role, seated bool) {
	p := v.Held.Plan
	if p == nil || v.Seat == (plan.Seat{}) || v.Seat.Numbering != p.Numbering {
		return role, false
	}
	at := int(v.Seat.FirstSlot - p.FirstSlot)
	if at < 0 || at >= len(p.Roles) {
		return role, false
	}
	return p.Roles[at], true
}

// see takes each of a gate's views, in order.
func (w *witness) see(view *View, revoked map[string]int64) {
	p, last := view.Held.Plan, w.last.Load()
	if p == nil {
		return
	}
	keptOut := last != nil && last.KeptOut
	if role, seated := view.ownRole(); seated {
		keptOut = role == plan.Barred
	}
	if last == nil || last.Version.Epoch != p.Version.Epoch || last.Digest != p.Digest || !slices.Equal(last.Marks, p.Marks) ||
		last.KeptOut != keptOut || !maps.Equal(last.Revoked, revoked) {
		w.last.Store(&witnessed{witnessFileFormat, p.Version, p.Digest, p.Marks, keptOut, revoked})
		w.unsaved.raise()
	}
}

// unled tells the leader of the saved plan, for as long as the gate has taken no other. It is nil otherwise.
func (w *witness) unled(view *View) *report.Unled {
	if last := w.last.Load(); last != nil && view.Held.Plan == nil {
		return &report.Unled{Version: last.Version, Digest: last.Digest, Marks: last.Marks}
	}
	return nil
}

func (n *Node) loadWitnessed() {
	n.load(witnessFile, func(data []byte) error {
		last, err := decode[witnessed](data)
		if err == nil {
			err = checkFormat(last.Format, witnessFileFormat)
		}
		if err == nil && int64(last.Version.Epoch) <= n.Clock.UTC().Unix()+epochAheadS {
			n.witness.last.Store(&last)
			n.lingering.recall(last.Revoked)
			n.saved.Store(&savedPlan{Plan: last.plan()})
		}
		return err
	})
}

// saveWitnessed saves in the background until ctx ends, so that no plan waits for the disk. A file that could not be
// replaced only shows less.
func (n *Node) saveWitnessed(ctx context.Context) {
	var onDisk *witnessed
	for running := n.StateDir != ""; running; {
		running = n.witness.unsaved.wait(ctx)
		if last := n.witness.last.Load(); last == onDisk || n.save(witnessFile, encode(last)) {
			onDisk = last
		} else if n.Clock.Sleep(ctx, retryS) {
			n.witness.unsaved.raise()
		}
	}
}
