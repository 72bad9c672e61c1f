package gatelink

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/xtaci/smux"

	"github.com/ebbgate/ebbgate/internal/clock"
)

// A link that owes bytes and sends none is closed, which fails every stream on
// it. Silence is counted in ticks, not by the clock, so that a node which was
// itself paused does not blame its peers on waking.
const (
	tickS = 0.2
	// A router gives up on a gate after 1.0 to 1.2 s. That leaves more than
	// half of fleet.RecoveryGapS to continue the answer elsewhere.
	gateSilentTicks = 6
	// A gate gives up on a router after 2 s. It cannot wait longer: if only what
	// the router sends is lost, this is how the router finds out.
	routerSilentTicks = 10
	routerPulseTicks  = 4
)

// link is one multiplexed connection, at either end.
type link struct {
	wire    *wire
	session *smux.Session
	// awaiting stays set after a stream that got no reply is closed, so that
	// the silence is still noticed.
	awaiting atomic.Bool
	// silenced is set if the link was closed because its peer fell silent.
	silenced atomic.Bool
	// Only the watcher's goroutine uses these.
	silentTicks, muteTicks int
}

// tick advances the link's liveness checks, and reports whether it is still open.
func (l *link) tick(maxSilentTicks, pulseTicks int) bool {
	busy := l.session.NumStreams() > 0
	l.silentTicks++
	if l.wire.heard.Swap(false) {
		l.awaiting.Store(false)
		l.silentTicks = 0
	} else if !busy && !l.awaiting.Load() {
		l.silentTicks = 0
	}
	l.silenced.Store(l.silentTicks >= maxSilentTicks)
	if l.silenced.Load() || l.wire.isClosed() && !busy {
		l.session.Close()
		return false
	}
	l.muteTicks++
	if l.wire.wrote.Swap(false) || !busy {
		l.muteTicks = 0
	}
	if l.muteTicks >= pulseTicks {
		l.muteTicks = 0
		l.wire.pulse()
	}
	return true
}

// links is a set of links that one goroutine watches.
type links struct {
	mu      sync.Mutex
	open    map[*link]struct{}
	stopped bool
}

var errStopped = errors.New("this node is stopping")

func (s *links) add(l *link) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopped {
		l.session.Close()
		return errStopped
	}
	if s.open == nil {
		s.open = map[*link]struct{}{}
	}
	s.open[l] = struct{}{}
	return nil
}

// watch checks the links until ctx ends, and then closes them.
func (s *links) watch(ctx context.Context, clk clock.Clock, maxSilentTicks, pulseTicks int) {
	clk.Every(ctx, tickS, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for l := range s.open {
			if !l.tick(maxSilentTicks, pulseTicks) {
				delete(s.open, l)
			}
		}
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopped = true
	for l := range s.open {
		l.session.Close()
	}
}
