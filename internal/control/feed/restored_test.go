package feed

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/pki"
)

func TestARestoredControllerGivesANewRouterNoPlan(t *testing.T) {
	s := newSite(t)
	var restored atomic.Bool
	inner, listener := NewHub(s.options(pki.Controller, "root")), s.listen()
	inner.Restored = restored.Load
	hub := &testHub{inner, listener.Addr().String(), s.start(func(ctx context.Context) { inner.Serve(ctx, listener) })}
	leader := s.lead(hub, 1)
	s.eventually("it has planned", func() bool { return hub.View().Held.Plan != nil })
	restored.Store(true)
	s.eventually("it learns of the restore", hub.restored.Load)

	router, _ := s.router(s.options(pki.Router, "new", hub))
	s.eventually("the router has reported a few times", func() bool { return leader.heard("new") > 3 })
	s.eventually("it knows which gates to ask", func() bool { return router.View().Roster != nil })
	assert.Nil(t, router.View().Held.Plan)
}
