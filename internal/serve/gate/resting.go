package gate

import (
	"context"
	"io"
	"sync"

	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

// resting is the gate's side of its machine's rest.
type resting struct {
	mu    sync.Mutex
	latch rest.Latch
	// passedOn is set once other gates have every answer that this one keeps.
	passedOn bool
}

// follow reports whether the gate is to take no work, and whether it has just been let off that.
func (r *resting) follow(view *feed.View) (shut, opened bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	was := r.latch.Shut()
	shut = r.latch.Follow(view.Held, view.Seat)
	r.passedOn = r.passedOn && shut
	return shut, was && !shut
}

func (r *resting) shut() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.latch.Shut()
}

// cleared is report.Instance's.
func (r *resting) cleared() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.latch.Cleared(r.passedOn)
}

// followRest passes on the gate's finished answers once a plan rests its machine and its work has ended. Unlike a gate that stops,
// it does not give up on any: the machine then stays on, and the leader rests another.
func (g *Gate) followRest(ctx context.Context, view *feed.View, routers func() []io.Writer) {
	shut, opened := g.resting.follow(view)
	if opened {
		g.answers.reopen()
	}
	if !shut {
		return
	}
	passedOn := g.active() == 0 && (g.resting.cleared() != 0 || g.passOn(ctx, routers))
	g.resting.mu.Lock()
	defer g.resting.mu.Unlock()
	g.resting.passedOn = passedOn
}
