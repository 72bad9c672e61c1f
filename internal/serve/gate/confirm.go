package gate

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// Nothing is taken from a call until its engine has listed the model. A list that is not prompt is awaited beside the call,
// since the account takes a committed run to be at work. The call's events are then only counted, and kept aside.

// maxEarlyBytes of events are kept aside. The rest stay with the engine.
const maxEarlyBytes = 256 << 10

// longestListing is longer than a probe waits for a list.
const longestListing = 10 * time.Second

// errUnlisted ends a run that has waited too long for the list.
var errUnlisted = errors.New("the engine is too slow to list its model")

// listing is one question to an engine about its model.
type listing struct {
	done chan struct{}
	// err is set before done is closed.
	err error
}

// list asks, and returns once the call may start. A failure cancels the call.
func (r *run) list(ctx context.Context, cancel context.CancelCauseFunc) *listing {
	engine, l := r.in.engine, &listing{done: make(chan struct{})}
	known := engine.Listing()
	prompt := time.NewTimer(upstream.PromptListing)
	defer prompt.Stop()
	if known.Took >= upstream.PromptListing {
		prompt.Reset(0)
	}
	patience := known.Patience()
	if r.in.gate.Strain.Strained() { // its engine shares its CPU
		patience = max(patience, longestListing)
	}
	var first sync.Once
	end := func(err error) {
		first.Do(func() {
			if l.err = err; err != nil {
				cancel(err)
			}
			close(l.done)
		})
	}
	overdue, abandoned := time.AfterFunc(patience, func() { end(errUnlisted) }), context.AfterFunc(ctx, func() { end(ctx.Err()) })
	go func() { // it outlives the call, to learn how slow the engine is
		asking, stop := context.WithTimeout(r.in.gate.life, patience+longestListing)
		defer stop()
		end(engine.Confirm(asking, r.model.Name, r.adapter))
		overdue.Stop()
		abandoned()
	}()
	select {
	case <-l.done:
	case <-prompt.C:
	}
	return l
}

func (l *listing) pending() bool {
	select {
	case <-l.done:
		return false
	default:
		return true
	}
}

func (l *listing) wait() error {
	<-l.done
	return l.err
}

// early holds the events that came before the list.
type early struct {
	events  [][]byte
	bytes   int
	counter chat.Counter
}

// keepAside reports whether there is room for more.
func (r *run) keepAside(e *early, data []byte) bool {
	e.events, e.bytes = append(e.events, slices.Clone(data)), e.bytes+len(data)
	r.mu.Lock()
	defer r.mu.Unlock()
	tokens := e.counter.Take(data)
	r.earlyTokens += tokens
	r.in.update(func(now core.Now) { r.in.state.Heard(now.S, &r.state, tokens) })
	return e.bytes < maxEarlyBytes
}

// idle says that the engine has ended a call, and that only the list is awaited. finished is set if the call did not break.
// The run keeps its room if another call may follow, which is not known until the events of this one have been taken.
func (r *run) idle(finished bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.in.update(func(now core.Now) {
		r.state.Withhold()
		if finished && r.answer.LastCall(r.earlyTokens) {
			r.in.account.Finish(now.S, r.state.Ticket)
		} else {
			r.state.Ticket.MayWithhold()
		}
	})
}
