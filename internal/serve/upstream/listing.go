package upstream

import (
	"sync"
	"time"
)

// Every first token waits for the list of models. These times are real, as the engine's server is.
const (
	// A call waits up to PromptListing for it, and then starts beside it.
	PromptListing = 50 * time.Millisecond
	// SlowListing makes a first token late.
	SlowListing = time.Second
	// lateListing leaves an answer just the time to go on elsewhere.
	lateListing = 1500 * time.Millisecond
)

// Listing is how an engine has lately answered Models.
type Listing struct {
	// Took is the time of the last list that came.
	Took time.Duration
	// Hung is set if none has come since one outlasted Patience.
	Hung bool
}

// Patience is how long to wait for the next list.
func (l Listing) Patience() time.Duration { return lateListing + 2*l.Took }

// Listing returns what is known now.
func (e *Engine) Listing() Listing {
	t := &e.lists
	t.mu.Lock()
	defer t.mu.Unlock()
	known := Listing{Took: t.took}
	known.Hung = !t.awaited.IsZero() && time.Since(t.awaited) >= known.Patience()
	return known
}

type listTimes struct {
	mu   sync.Mutex
	took time.Duration
	// awaited is when a list was first asked for since the engine last gave one, or an error.
	awaited time.Time
}

// begin times one list.
func (t *listTimes) begin() (ended func(came, givenUp bool)) {
	begun := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.awaited.IsZero() {
		t.awaited = begun
	}
	return func(came, givenUp bool) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if came {
			t.took = time.Since(begun)
		}
		if came || !givenUp {
			t.awaited = time.Time{}
		}
	}
}
