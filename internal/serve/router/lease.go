package router

import (
	"context"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

const (
	// settleS lets a place that a request has just given back reach the gates that count it.
	settleS = 0.02
	// orphanS is how long a gate usually goes on with a run that nobody reads.
	orphanS = 3.0
	// longestOrphanS is longer than any gate keeps a run that nobody reads. It frees the place if the gate falls silent.
	longestOrphanS = 15.0
)

// enter takes a place under the API key's cap, if it has one, and reports
// whether there was room. A limit of 0 takes a place regardless.
// If no gate answers, this router counts alone until one does.
func (c *call) enter(limit int) bool {
	if c.releasePlace != nil {
		return true
	}
	if c.apiKey.MaxConcurrent == 0 {
		c.enterOnceCapped()
		return true
	}
	ctx, cancel := context.WithCancel(c.rt.life) // the place may outlast the request
	l := c.newLease()
	counted, full := l.take(c.ctx, limit)
	release := func() {
		cancel()
		l.close()
	}
	if counted || limit == 0 {
		c.apiKey.Count() // the gates may not answer the next request
	} else if full || !c.apiKey.Acquire() {
		release()
		return false
	}
	c.releasePlace = func() {
		release()
		c.apiKey.Release()
	}
	go l.renew(ctx)
	return true
}

// enterOnceCapped takes a place if the API key is given a cap while the request runs.
func (c *call) enterOnceCapped() {
	stop := c.apiKey.AfterCapped(func() {
		l := c.newLease()
		l.take(c.ctx, 0)
		l.renew(c.ctx)
	})
	c.releasePlace = func() { stop() }
}

// leaveWithRun is leave for a request whose client has gone. A run with an idempotency key goes on for a while, in case
// the client comes back. So its place is kept until the run has stopped, or a repeat reads it and has a place of its own.
func (c *call) leaveWithRun(gate reach.Gate) {
	if !c.Keyed() || c.apiKey.MaxConcurrent == 0 || c.releasePlace == nil {
		return
	}
	rt, release, watch := c.rt, c.releasePlace, &gatelink.Watch{Run: c.source.Run, Key: c.Key}
	c.releasePlace = nil
	go func() {
		defer release()
		ctx, cancel := rt.Strain.WithTimeout(rt.life, longestOrphanS)
		defer cancel()
		stream, err := rt.links.Call(ctx, gate, watch, new(gatelink.Watch))
		if err != nil {
			return
		}
		context.AfterFunc(ctx, stream.Close)
		stream.Wait()
	}()
}

// leaveWithRunAway is leaveWithRun for a run at a peer, which cannot be watched.
func (c *call) leaveWithRunAway() {
	if c.Keyed() && c.apiKey.MaxConcurrent > 0 && c.releasePlace != nil {
		time.AfterFunc(c.rt.Clock.Real(orphanS), c.releasePlace)
		c.releasePlace = nil
	}
}

// leave gives the place back.
func (c *call) leave() {
	if c.releasePlace != nil {
		c.releasePlace()
		c.releasePlace = nil
	}
}

// lease is one request's place: an open stream to each gate that counts it.
type lease struct {
	rt   *Router
	name string
	key  wire.Key
	call uint64

	mu      sync.Mutex
	streams map[reach.Gate]*gatelink.Stream
}

func (c *call) newLease() *lease {
	return &lease{rt: c.rt, name: c.apiKey.Name, key: c.Key, call: c.Try.Call, streams: map[reach.Gate]*gatelink.Stream{}}
}

// renew keeps the place counted until ctx ends.
func (l *lease) renew(ctx context.Context) {
	defer l.close()
	for l.rt.Clock.Sleep(ctx, gatelink.LeaseRenewS) {
		l.take(ctx, 0)
	}
}

// take has the place counted at the present counters.
func (l *lease) take(ctx context.Context, limit int) (counted, full bool) {
	for _, candidates := range l.rt.rankings(l.name) {
		there, full := l.takeAmong(ctx, candidates, limit)
		if full {
			return false, true
		}
		counted = counted || there
	}
	return counted, false
}

// takeAmong asks in order of rank, so that two requests for the last place cannot each win at one gate.
func (l *lease) takeAmong(ctx context.Context, candidates []reach.Gate, limit int) (counted, full bool) {
	count := 0
	for _, gate := range candidates {
		granted, err := l.takeAt(ctx, gate, limit)
		if err == nil && !granted && l.rt.Clock.Sleep(ctx, settleS) {
			granted, err = l.takeAt(ctx, gate, limit)
		}
		switch {
		case err != nil:
		case !granted:
			return false, true
		default:
			count++
			if count == counters {
				return true, false
			}
		}
	}
	return count > 0, false
}

func (l *lease) takeAt(ctx context.Context, gate reach.Gate, limit int) (granted bool, err error) {
	l.mu.Lock()
	held := l.streams[gate] != nil
	l.mu.Unlock()
	if held {
		return true, nil
	}
	var wait reach.Wait
	l.rt.decide(func(float64) { wait.MostS = l.rt.core.Reach.WaitS() })
	var leased gatelink.Leased
	stream, err := l.rt.ask(ctx, gate, wait, &gatelink.Lease{Name: l.name, Limit: limit, Key: l.key, Call: l.call, Router: l.rt.incarnation}, &leased)
	if err != nil {
		return false, err
	}
	if !leased.OK {
		stream.Close()
		return false, nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.streams[gate] = stream
	go func() {
		stream.Wait()
		stream.Close()
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.streams, gate)
	}()
	return true, nil
}

// close gives the place back. A router that has given up leaves that to the end of its links, since its runs go on for a while.
func (l *lease) close() {
	if l.rt.life.Err() != nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, stream := range l.streams {
		stream.Close()
	}
}
