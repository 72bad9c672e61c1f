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
	// clearing is set from when the gate finds the latch shut, and passedOn once other gates have every answer that it keeps.
	clearing, passedOn bool
}

// follow reports whether the gate is to take no work, and whether it has just been let off that.
func (r *resting) follow(nowS float64, view *feed.View) (shut, opened bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.latch.Follow(view.Held, view.Seat)
	shut = r.latch.Shut(nowS)
	opened, r.clearing, r.passedOn = r.clearing && !shut, shut, r.passedOn && shut
	return shut, opened
}

// shut is as of the last follow, so that the gate takes no work while passedOn stands.
func (r *resting) shut() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.clearing
}

func (r *resting) hasPassedOn() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.passedOn
}

// cleared is report.Instance's.
func (r *resting) cleared(nowS float64) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.passedOn {
		return 0
	}
	return r.latch.Cleared(nowS)
}

// followRest passes on the gate's finished answers once a plan rests its machine and its work has ended. Unlike a gate that stops,
// it does not give up on any: the machine then stays on, and the leader rests another.
func (g *Gate) followRest(ctx context.Context, view *feed.View, routers func() []io.Writer) {
	shut, opened := g.resting.follow(g.Clock.NowS(), view)
	if opened {
		g.answers.reopen()
	}
	if !shut {
		return
	}
	passedOn := g.active() == 0 && (g.resting.hasPassedOn() || g.passOn(ctx, routers))
	g.resting.mu.Lock()
	defer g.resting.mu.Unlock()
	g.resting.passedOn = passedOn
}
