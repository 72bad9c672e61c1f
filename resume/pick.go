package resume

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/failover"
)

// raceWidth is how many routers a failover probes at once.
const raceWidth = 8

// pick returns a router that this round has not tried.
func (c *call) pick() *router {
	first, shunned := !c.search.Stalled(), c.shunned()
	if first {
		named := slices.IndexFunc(c.routers, func(r *router) bool { return r.base.Host == c.request.URL.Host })
		if named >= 0 && !shunned(c.routers[named]) {
			return c.routers[named]
		}
	}
	var good, distant, failed []*router
	for _, index := range rand.Perm(len(c.routers)) {
		candidate := c.routers[index]
		switch {
		case c.search.Tried(index):
		case candidate.failed.Load():
			candidate.recheck(c.base, c.notice)
			failed = append(failed, candidate)
		case shunned(candidate):
			candidate.recheck(c.base, c.notice)
			distant = append(distant, candidate)
		default:
			good = append(good, candidate)
		}
	}
	if len(good) == 0 {
		good = distant
	}
	if len(good) == 0 {
		return failed[0]
	}
	if first || len(good) == 1 {
		return good[0]
	}
	return c.firstReady(good[:min(len(good), raceWidth)])
}

// shunned returns a test for the routers to use only when there is no other.
func (c *call) shunned() func(*router) bool {
	distant := 0
	for _, r := range c.routers {
		if r.distant.Load() {
			distant++
		}
	}
	return func(r *router) bool {
		return r.failed.Load() || r.distant.Load() && failover.Heeds(distant, len(c.routers))
	}
}

// firstReady returns the first candidate to pass a probe, or any if none does. What
// hung one router may have hung others, and a client cannot wait out two in a row.
func (c *call) firstReady(candidates []*router) *router {
	look := c.look()
	verdicts := make(chan *router, len(candidates))
	for _, candidate := range candidates {
		go func() {
			if candidate.check(c.base, look/2, probeLooks*look) != silent && !c.shunned()(candidate) {
				verdicts <- candidate
			} else {
				verdicts <- nil
			}
		}()
	}
	for range candidates {
		select {
		case ready := <-verdicts:
			if ready != nil {
				return ready
			}
		case <-c.ctx.Done():
		}
	}
	return candidates[0]
}

// look is the watch's period. Each fruitless round doubles it, in case it is the network that is slow.
func (c *call) look() time.Duration { return c.notice / looksPerNotice << min(c.search.Rounds(), 3) }
