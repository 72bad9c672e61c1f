package router

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// ScopeOf is the key of the record that has a secret's scope.
var ScopeOf = scopeOf

// RenewScopes renews every scope now, and waits for that.
func (rt *Router) RenewScopes() {
	rt.scopes.mu.Lock()
	defer rt.scopes.mu.Unlock()
	for alias, s := range maps.Clone(rt.scopes.byAlias) {
		rt.awaitScope(rt.life, alias, s)
	}
}

// DistrustScopes stands in for the time after which a request must ask for its scope again.
func (rt *Router) DistrustScopes() {
	rt.scopes.mu.Lock()
	defer rt.scopes.mu.Unlock()
	for _, s := range rt.scopes.byAlias {
		s.untilS = 0
	}
}

func TestABodysDigestFollowsItsScopeAndNotItsName(t *testing.T) {
	sent, problem := chat.Parse([]byte(`{"model":"large","cache_salt":"s","messages":[{"role":"user","content":"hi"}]}`))
	require.Nil(t, problem)
	c := &call{apiKey: &auth.Key{Name: "new/tenant"}, request: sent}
	c.scopeDigest("old/tenant")
	assert.Equal(t, sent.DigestFor("old/tenant"), c.Digest)
}
