package feed

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/knownbug"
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
	s := newSite(t)
	var restored atomic.Bool
	hub, leader := s.leadUntilRestored(&restored)
	router, _ := s.router(s.options(pki.Router, "new", hub))
	s.eventually("the router has a plan", func() bool { return router.View().Held.Plan != nil })
	restored.Store(true)
	s.eventually("the controller learns of the restore", hub.restored.Load)
	reports := leader.heard("new")
	s.eventually("the router has reported a few times more", func() bool { return leader.heard("new") > reports+3 })
	knownbug.Expect(t, "RA6", func(t knownbug.T) {
		assert.Nil(t, router.View().Held.Plan, "it holds a plan that lacks the cut")
	})
}

// leadUntilRestored starts a leader whose ledger is found to be an old copy once restored is set.
func (s *site) leadUntilRestored(restored *atomic.Bool) (*testHub, *testLeader) {
	inner, listener := NewHub(s.options(pki.Controller, "root")), s.listen()
	inner.Restored = restored.Load
	hub := &testHub{inner, listener.Addr().String(), s.start(func(ctx context.Context) { inner.Serve(ctx, listener) })}
	return hub, s.lead(hub, 1)
}
