package router

import (
	"context"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// Surveyed reports whether the router has the list of every gate that it can reach, as it does a moment after it starts.
func (rt *Router) Surveyed() (surveyed bool) {
	rt.decide(func(nowS float64) { surveyed = rt.core.Survey(nowS) == nil })
	return surveyed
}

// Counters names the gates that rank best for counting an API key's places.
func (rt *Router) Counters(apiKeyName string, count int) (names []string) {
	rt.decide(func(float64) {
		for _, gate := range rt.core.Registrars.Ranked([]byte(apiKeyName), count) {
			names = append(names, gate.Name)
		}
	})
	return names
}

// Bequeath offers a memo to some gates, and returns those that it has seen take it.
func (rt *Router) Bequeath(heirs ...reach.Gate) []reach.Gate {
	return rt.bequeath(&gatelink.Bequest{Legacy: attempt.Legacy{Key: attempt.Key{1}}}, heirs, attempt.RegistrarCount)
}

// FillMemory takes all the room for requests, and the turn to grow without room, as another key's long stream can.
func (rt *Router) FillMemory(ctx context.Context) (free func()) {
	share := rt.memory.requests.Share("another key")
	share.Grow(ctx, 2*rt.memory.requests.Limit())
	return func() { share.Set(0) }
}

// ForgetCause leaves the router without a counter for a cause, as if only a later release had it.
func (rt *Router) ForgetCause(cause fleet.Cause) {
	rt.decide(func(float64) { delete(rt.metrics.failures, cause) })
}
