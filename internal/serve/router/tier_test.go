package router_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func (s *site) learnOfSharedTier() {
	s.routers[0].feed.hold(&plan.Plan{Version: plan.Version{Term: 1}, SharedTier: true})
}

func TestAShortPromptGetsItsMachinesSaltBesideItsSenders(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, adjust: asGateway})
		owners := map[string]string{s.bodyAtEngine("acme", nil).Get("cache_salt").Str: "nobody"}
		session := map[string]any{"session_id": "a"}
		sessionID := s.bodyAtEngine("acme", session).Get("session_id").Str
		s.learnOfSharedTier()
		for range 20 {
			for _, tenant := range []string{"acme", "zenith"} {
				salt := s.bodyAtEngine(tenant, nil).Get("cache_salt").Str
				assert.Contains(t, []string{"", tenant}, owners[salt])
				owners[salt] = tenant
			}
		}
		assert.Len(t, owners, 1+2*2, "one for each sender on each machine")
		assert.Equal(t, sessionID, s.bodyAtEngine("acme", session).Get("session_id").Str, "no other name changes")
	})
}

func TestAnEngineThatIgnoresSaltsKeepsItsMarks(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, adjust: asGateway, prepare: ignoringSalts(new(sync.Map))})
		const compared = "[cache_salt,messages]"
		before := s.bodyAtEngine("acme", nil).Get(compared).Raw
		s.learnOfSharedTier()
		assert.Equal(t, before, s.bodyAtEngine("acme", nil).Get(compared).Raw)
	})
}
