package upstream

import (
	"errors"
	"sync"
	"syscall"
	"time"
)

// A call on a new connection waits for the list of models. These times are real, as the engine's server is.
const (
	// SlowListing makes a first token late.
	SlowListing = time.Second
	// lateListing leaves an answer just the time to go on elsewhere.
	lateListing = 1500 * time.Millisecond
	// An address that goes back to a model or weights that it left within mixedFor leads to several engines, until it has not done so for as long.
	mixedFor = 30 * time.Second
)

var errMixed = errors.New("its address leads to engines with different models or weights: give each engine an address of its own")

// Listing is how an engine has lately answered when asked for its models.
type Listing struct {
	// Took is the time of the last list that came.
	Took time.Duration
	// Hung is set if none has come since one outlasted a call's patience.
	Hung bool
}

// Patience is how long to wait for the next list.
func (l Listing) Patience() time.Duration { return lateListing + 2*l.Took }

// Listing returns what is known now.
func (e *Engine) Listing() Listing {
	e.lists.mu.Lock()
	defer e.lists.mu.Unlock()
	return e.lists.latest
}

// lists sums up an engine's lists over all its connections.
type lists struct {
	mu     sync.Mutex
	latest Listing
	// base is the base model of the last list, and left says when each earlier one gave way. A restart clears them.
	base       Model
	left       map[Model]time.Time
	mixedUntil time.Time
}

// note takes the end of one question.
func (l *lists) note(begun time.Time, list *listed, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch now := time.Now(); {
	case errors.Is(err, ErrSlowListing):
		l.latest.Hung = true
	case errors.Is(err, syscall.ECONNREFUSED):
		l.base, l.left, l.mixedUntil = Model{}, nil, time.Time{}
	case err == nil:
		base := Model{Name: list.models[0].Name, Weights: list.models[0].Weights}
		if l.base != base && l.base != (Model{}) {
			l.change(now, base)
		}
		l.base, l.latest = base, Listing{Took: now.Sub(begun)}
	}
}

func (l *lists) change(now time.Time, next Model) {
	recent := map[Model]time.Time{l.base: now}
	for model, at := range l.left {
		if model != l.base && now.Sub(at) < mixedFor {
			recent[model] = at
		}
	}
	if _, returns := recent[next]; returns {
		l.mixedUntil = now.Add(mixedFor)
	}
	l.left = recent
}

func (l *lists) mixed() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Now().Before(l.mixedUntil)
}

// model is the base model's name, or empty if that is not known.
func (l *lists) model() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.base.Name
}
