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
