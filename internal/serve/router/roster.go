package router

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/core/attempt/local"
	"github.com/ebbgate/ebbgate/internal/core/campus"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// rosters prepares each roster for the decisions, outside Router.mu.
type rosters struct {
	preparing sync.Mutex
	latest    atomic.Pointer[preparedRoster]
}

type preparedRoster struct {
	of    *plan.Roster
	gates local.Gates
}

// prepare makes the feed's roster the latest. That takes milliseconds at a large site, so only one caller waits for it there.
// The others go on with the roster before, which reads the same plans.
func (r *rosters) prepare(newest func() *plan.Roster) {
	roster, last := newest(), r.latest.Load()
	if roster == nil || last != nil && last.of == roster {
		return
	}
	if last == nil || last.of.Numbering != roster.Numbering || len(roster.Members) <= campus.WindowGates {
		r.preparing.Lock()
	} else if !r.preparing.TryLock() {
		return
	}
	defer r.preparing.Unlock()
	if roster, last = newest(), r.latest.Load(); roster != nil && (last == nil || last.of != roster) {
		r.latest.Store(&preparedRoster{roster, local.NewGates(*roster)})
	}
}

// connectAhead links to each gate that the router watches as it joins, so that no request waits for a handshake.
func (rt *Router) connectAhead(ctx context.Context) {
	const atOnce = 4
	slots := make(chan struct{}, atOnce)
	var known map[reach.Gate]bool
	var followed *preparedRoster
	rt.Clock.Every(ctx, housekeepingS, func() {
		var watched []reach.Gate
		last := followed
		if rt.decide(func(float64) { followed, watched = rt.roster, rt.core.Watched() }); followed == last {
			return
		}
		before := known
		known = make(map[reach.Gate]bool, len(watched))
		for _, gate := range watched {
			known[gate] = true
		}
		rt.links.Keep(known)
		for _, at := range rand.Perm(len(watched)) {
			if gate := watched[at]; !before[gate] && ctx.Err() == nil {
				slots <- struct{}{}
				go func() {
					rt.links.Connect(gate)
					<-slots
				}()
			}
		}
	})
}
