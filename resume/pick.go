package resume

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/failover"
)

const (
	// raceWidth is how many sound routers a failover probes at once.
	raceWidth = 8
	// maxDoublings bounds how much longer a request waits for routers that all seem silent.
	maxDoublings = 3
)

// pick returns a router that this round has not tried. If none is worth a try, it gives up on them all and says why.
func (c *call) pick() (*router, error) {
	first, shunned := !c.search.Stalled(), c.shunned()
	if first {
		named := slices.IndexFunc(c.routers(), func(r *router) bool { return r.base.Host == c.request.URL.Host })
		if named >= 0 && !shunned(c.routers()[named]) {
			return c.routers()[named], nil
		}
	}
	var good, distant, failed []*router
	for _, index := range rand.Perm(len(c.routers())) {
		candidate := c.routers()[index]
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
	untried := slices.Concat(good, distant, failed)
	if len(good) == 0 {
		good = distant
	}
	if len(good) == 1 || len(good) > 0 && first {
		return good[0], nil
	}
	if len(c.routers()) == 1 { // there is no choice, and a balancer's probes say little
		return untried[0], nil
	}
	if live, _ := c.race(good[:min(len(good), raceWidth)]); live != nil {
		return live, nil
	}
	live, silent := c.race(untried)
	switch {
	case live != nil:
		return live, nil
	case c.ctx.Err() != nil:
		return nil, context.Cause(c.ctx)
	case !c.search.InDoubt: // it has only this round, so no probe may decide for it
		return untried[0], nil
	}
	if slices.ContainsFunc(silent, func(f finding) bool { return errors.Is(f.cause, errSilent) }) {
		c.silences.Add(1)
	}
	c.sent.Store(false)
	for _, found := range silent {
		c.giveUp(found.router, found.cause)
	}
	return nil, silent[0].cause
}

// shunned returns a test for the routers to use only when there is no other.
func (c *call) shunned() func(*router) bool {
	distant := 0
	for _, r := range c.routers() {
		if r.distant.Load() {
			distant++
		}
	}
	return func(r *router) bool {
		return r.failed.Load() || r.distant.Load() && failover.Heeds(distant, len(c.routers()))
	}
}

// finding is one probe of a race.
type finding struct {
	router *router
	// cause is nil if the router is alive.
	cause error
}

// race returns the first candidate to pass a probe, or else one that is at least alive, or else why each is silent.
// What hung one router may have hung others, and a client cannot wait out two in a row.
func (c *call) race(candidates []*router) (live *router, silent []finding) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	findings := make(chan finding)
	for _, candidate := range candidates {
		go c.keepProbing(ctx, candidate, findings)
	}
	causes := map[*router]error{}
	for len(causes) < len(candidates) {
		select {
		case found := <-findings:
			if found.cause == nil && !c.shunned()(found.router) {
				return found.router, nil
			}
			causes[found.router] = found.cause
		case <-ctx.Done():
			return nil, nil
		}
	}
	for _, candidate := range candidates {
		if causes[candidate] == nil {
			return candidate, nil
		}
		silent = append(silent, finding{candidate, causes[candidate]})
	}
	return nil, silent
}

// reachesOtherThan reports whether any other router answers a probe.
func (c *call) reachesOtherThan(this *router) bool {
	live, _ := c.race(slices.DeleteFunc(slices.Clone(c.routers()), func(r *router) bool { return r == this }))
	return live != nil
}

// keepProbing goes on until ctx ends, since a router may come back while a race waits for hung ones.
func (c *call) keepProbing(ctx context.Context, candidate *router, findings chan<- finding) {
	look, doublings := c.look(), c.doublings()
	for {
		_, cause := candidate.check(c.base, doublings, look/2, probeLooks*look<<doublings)
		select {
		case findings <- finding{candidate, cause}:
		case <-ctx.Done():
			return
		}
		select {
		case <-time.After(look):
		case <-ctx.Done():
			return
		}
	}
}

// look is the watch's period.
func (t *Transport) look() time.Duration { return max(t.notice/looksPerNotice, time.Millisecond) }

// doublings is how often the time allowed to a router has doubled: once for each silence in a row, in case it is
// the network that is slow. Among several routers the first is not counted, since one hung router is no sign of that.
func (c *call) doublings() int {
	silences := int(c.silences.Load())
	if len(c.routers()) > 1 {
		silences--
	}
	return min(max(silences, 0), maxDoublings)
}
