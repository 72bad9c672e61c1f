package router

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// Counters names the gates that rank best for counting an API key's places.
func (rt *Router) Counters(apiKeyName string, count int) (names []string) {
	rt.decide(func(float64) {
		for _, gate := range rt.core.Gates.Ranked([]byte(apiKeyName), count) {
			names = append(names, gate.Name)
		}
	})
	return names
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

// SkipWaitForFirstEngine makes the router ready though its plan gives no instance a role.
func (rt *Router) SkipWaitForFirstEngine() { rt.started.Store(true) }

// WouldBelieve reports whether a key's resumed answer would count as accepted, if the link to a peer broke now.
func (rt *Router) WouldBelieve(peer, keyAlias string) (believed bool) {
	rt.decide(func(nowS float64) {
		rt.core.Peers.LinkDown(peer)
		r := &attempt.Request{Router: rt.core, Spec: attempt.Spec{Class: &fleet.DefaultClasses()[0], Key: wire.Key{1}.WithPrivate(true), KeyAlias: keyAlias}}
		r.Step(nowS, event.Arrived{Progress: event.Progress{Model: &wire.Model{Pool: fleet.Large}, Tokens: 1}})
		believed = r.Status().Accepted
		r.Step(nowS, event.Cancelled{})
	})
	return believed
}

// Attach joins a run, and reads nothing of it.
func (rt *Router) Attach(t *testing.T, gate reach.Gate, attach *wire.Attach) (leave func()) {
	stream, err := rt.links.Call(t.Context(), gate, attach, new(wire.Attached))
	require.NoError(t, err)
	return stream.Close
}

// GiveUp ends the router's answers, as the end of its drain does.
func (rt *Router) GiveUp() { rt.giveUp() }
