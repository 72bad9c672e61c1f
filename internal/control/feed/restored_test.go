package feed

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestARestoredControllerGivesANewRouterNoPlan(t *testing.T) {
	s := newSite(t)
	var restored atomic.Bool
	hub, leader := s.leadUntilRestored(&restored)
	s.eventually("it has planned", func() bool { return hub.View().Held.Plan != nil })
	restored.Store(true)
	s.eventually("it learns of the restore", hub.restored.Load)

	router, _ := s.router(s.options(pki.Router, "new", hub))
	s.eventually("the router has reported a few times", func() bool { return leader.heard("new") > 3 })
	s.eventually("it knows which gates to ask", func() bool { return router.View().Roster != nil })
	assert.Nil(t, router.View().Held.Plan)
}

func TestARouterThatConnectsBeforeARestoreIsNoticedGivesUpItsPlan(t *testing.T) {
	for _, noticed := range []bool{false, true} {
		t.Run(fmt.Sprint("noticed=", noticed), func(t *testing.T) {
			s := newSite(t)
			lost := s.hub("lost")
			gate, lead := s.gate("gate", lost), lost.Lead(s.ledger)
			s.begin(lead)
			roster := lead.Roster()
			require.NoError(t, lead.Publish(s.clock.NowS(), &plan.Plan{
				Version: plan.Version{Epoch: 1, Term: 1}, Numbering: roster.Numbering, Roles: make([]plan.Role, roster.SlotCount),
				Digest: 1 << plan.HashBits, Cut: &plan.Cut{CommandID: "cut"},
			}, make(plan.Loads, roster.SlotCount), nil))
			s.eventually("the gate has the cut", func() bool { return gate.View().whole != nil })
			lead.Resign()
			lost.stop()

			var restored atomic.Bool
			hub, leader := s.leadUntilRestored(&restored)
			router, _ := s.router(s.options(pki.Router, "new", hub))
			s.eventually("the router has a plan", func() bool { return router.View().Held.Plan != nil })
			if restored.Store(noticed); noticed {
				linkTo(router, gate)
			} else { // Only the gate lacks plans, so only it asks.
				linkTo(gate, router)
			}
			s.eventually("the router has the cut", func() bool { return router.View().Held.Plan.Cut != nil })
			reports := leader.heard("new")
			s.eventually("the router has reported a few times more", func() bool { return leader.heard("new") > reports+3 })
			assert.NotNil(t, router.View().Held.Plan.Cut)
			assert.NotNil(t, gate.View().Held.Plan.Cut)
		})
	}
}

// leadUntilRestored starts a leader whose ledger is found to be an old copy once restored is set.
func (s *site) leadUntilRestored(restored *atomic.Bool) (*testHub, *testLeader) {
	inner, listener := NewHub(s.options(pki.Controller, "root")), s.listen()
	inner.Restored = restored.Load
	hub := &testHub{inner, listener.Addr().String(), s.start(func(ctx context.Context) { inner.Serve(ctx, listener) })}
	return hub, s.lead(hub, 1)
}

func TestARestoredControllerStillRevokesTokens(t *testing.T) {
	const earlier, token = "fedcba9876543210", "0123456789abcdef"
	s := newSite(t)
	var restored atomic.Bool
	restored.Store(true)
	hub, _ := s.leadUntilRestored(&restored)
	s.eventually("it knows of the restore", hub.restored.Load)
	relay := s.hubAs(pki.Relay, "relay", hub)
	router, _ := s.router(s.options(pki.Router, "router", relay))
	gate := s.gate("gate", hub)
	gate.Identity.SetRevocations(pki.Revocations{earlier: {AtUnixS: 1}})

	hub.Identity.SetRevocations(pki.Revocations{token: {AtUnixS: 2}})
	for _, node := range []*holder{gate.holder, relay.holder, router.holder} {
		s.eventually(node.Identity.Name+" refuses the token", func() bool { return node.Identity.Revocations()[token].AtUnixS == 2 })
		assert.Nil(t, node.View().Held.Plan)
	}
	assert.Contains(t, gate.Identity.Revocations(), pki.TokenID(earlier), "an old copy lifts nothing")

	forged := encode(signRevocations(relay.trust, pki.Revocations{earlier: {AtUnixS: 1}}))
	assert.ErrorContains(t, router.take(kindRevoked, forged, nil), "not signed by a controller")
}
