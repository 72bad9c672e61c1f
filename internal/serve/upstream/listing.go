package upstream

import (
	"sync/atomic"
	"time"
)

// Every first token waits for the list of models. These times are real, as the engine's server is.
const (
	// A call waits up to PromptListing for it, and then starts beside it.
	PromptListing = 50 * time.Millisecond
	// SlowListing makes a first token late.
	SlowListing = time.Second
	// LateListing leaves an answer just the time to go on elsewhere.
	LateListing = 1500 * time.Millisecond
)

// Listing is how an engine has lately answered Models.
type Listing struct {
	// Took is the time of the last list that came.
	Took time.Duration
	// Hung is set if none has come since one outlasted Patience.
	Hung bool
}

// Patience is how long to wait for the next list.
func (l Listing) Patience() time.Duration { return LateListing + 2*l.Took }

// Listing returns what is known now.
func (e *Engine) Listing() Listing { return e.lists.get() }

type listTimes struct {
	took atomic.Int64
	hung atomic.Bool
}

func (t *listTimes) get() Listing {
	return Listing{Took: time.Duration(t.took.Load()), Hung: t.hung.Load()}
}

// begin times one list.
func (t *listTimes) begin() (ended func(came bool)) {
	begun := time.Now()
	overdue := time.AfterFunc(t.get().Patience(), func() { t.hung.Store(true) })
	return func(came bool) {
		overdue.Stop()
		if came {
			t.took.Store(int64(time.Since(begun)))
			t.hung.Store(false)
		}
	}
}
