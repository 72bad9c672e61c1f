package gate

import (
	"sync"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// askers has the routers that take notices of room, by their latest proposals.
type askers struct {
	mu     sync.Mutex
	latest admit.Askers[gatelink.Asker]
}

func (a *askers) add(from gatelink.Asker) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.latest.Add(from)
}

func (a *askers) next() (gatelink.Asker, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.latest.Next()
}

// giveNotice is due at each tick.
func (in *instance) giveNotice() {
	in.mu.Lock()
	tokens, gives := in.account.Notice(in.gate.Clock.NowS())
	in.mu.Unlock()
	if !gives {
		return
	}
	if to, found := in.gate.askers.next(); found {
		to.Notice(in.index, tokens)
	}
}
