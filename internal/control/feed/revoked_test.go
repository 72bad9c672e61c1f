package feed

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

func TestANodeRefusesATokenForAWhileAfterPlansDropIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHolder(Options{Clock: clock.New(1), Identity: pkitest.New(t).Identity(pki.Router, "r")}, func(*View) {})
		own := pki.Revocations{"own": {AtUnixS: 1}}
		h.Revoked(pki.Revocations{"own": own["own"], "a peer's": {AtUnixS: 1, Foreign: true}})
		time.Sleep(time.Hour) // with no controller
		for range int(revocationLingersS) {
			h.Revoked(nil)
			assert.Equal(t, own, h.Identity.Revocations())
			assert.Equal(t, map[string]int64{"own": 1}, h.knownRevocations())
			time.Sleep(time.Second + time.Millisecond)
		}
		h.Revoked(nil)
		assert.Empty(t, h.Identity.Revocations(), "it was put back")
	})
}

func TestTheLeaderHearsOfATokenThatOnlyAFollowerHasKnown(t *testing.T) {
	const token = "0123456789abcdef"
	s := newSite(t)
	var told atomic.Bool
	hub, listener := NewHub(s.options(pki.Controller, "leader")), s.listen()
	hub.ToldRevoked = func(atUnixS map[string]int64) { told.Store(atUnixS[token] == 2 || told.Load()) }
	leader := &testHub{hub, listener.Addr().String(), s.start(func(ctx context.Context) { hub.Serve(ctx, listener) })}
	s.lead(leader, 1)

	options := s.options(pki.Controller, "follower", leader)
	options.About = func() report.About { return report.About{} }
	follower, itsListener := NewHub(options), s.listen()
	follower.Revoked = func(pki.Revocations) {} // a controller goes by its own credentials
	follower.Identity.SetRevocations(pki.Revocations{token: {AtUnixS: 2}})
	s.start(func(ctx context.Context) { follower.Serve(ctx, itsListener) })
	s.eventually("the leader is told", told.Load)
}
