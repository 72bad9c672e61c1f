package auth

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// gatewayRing has keys whose secrets are their names.
func gatewayRing(t testing.TB) *Keyring {
	ring, err := New(
		Key{Name: "edge", Role: Gateway, SHA256: Hash("edge"), MaxConcurrent: 1, MayWaitS: 5},
		Key{Name: "other", Role: Gateway, SHA256: Hash("other")},
		Key{Name: "acme", Role: Chat, SHA256: Hash("acme")})
	require.NoError(t, err)
	return ring
}

func requestFrom(t testing.TB, secret string, tenants ...string) *http.Request {
	r := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
	r.Header = http.Header{"Authorization": {"Bearer " + secret}, chat.HeaderTenant: tenants}
	return r
}

func callerOf(t testing.TB, ring *Keyring, secret string, tenants ...string) *Key {
	key, err := ring.Check(requestFrom(t, secret, tenants...), Chat)
	require.Nil(t, err)
	return key
}

func TestATenantsSettingsAreItsHeadersOrElseItsGateways(t *testing.T) {
	ring := gatewayRing(t)
	settings := func(k *Key) []any {
		return []any{k.Name, k.Priority, k.MayRunIn, k.MayWaitS, k.MaxConcurrent, k.NeverDowngrade, k.StreamUnsafe}
	}
	own := callerOf(t, ring, "edge", "auth0|7; priority=High;may_run_in=any; may_wait_s=0; max_concurrent=0; never_downgrade=true; stream_unsafe=true")
	assert.Equal(t, []any{"edge/auth0|7", High, fleet.Anywhere, 0.0, 0, true, true}, settings(own))
	assert.True(t, own.AfterCapped(func() {})())
	assert.Equal(t, []any{"edge/auth0|7", Priority(""), fleet.Residency(""), 5.0, 1, false, false}, settings(callerOf(t, ring, "edge", "auth0|7")))
}

func TestABadTenantIsRefusedWithItsCause(t *testing.T) {
	ring := gatewayRing(t)
	for cause, headers := range map[string][]string{
		"has it 0 times":                 nil,
		"has it 2 times":                 {"a", "b"},
		`the name "a, b"`:                {"a, b"},
		`the name ""`:                    {""},
		`the name "priority=high"`:       {"priority=high"},
		`the name "=cmd"`:                {"=cmd"},
		"1 to 128":                       {strings.Repeat("a", 129)},
		"longer than 512":                {"a" + strings.Repeat(";", 512)},
		`unknown setting "role"`:         {"a; role=command"},
		`unknown priority "low, b"`:      {"a; priority=low, b"},
		`priority cannot be ""`:          {"a; priority"},
		"priority is given twice":        {"a; priority=low; priority=high"},
		`unknown may_run_in "mars"`:      {"a; may_run_in=mars"},
		"may_wait_s must be from 0":      {"a; may_wait_s=NaN"},
		`may_wait_s cannot be "1h"`:      {"a; may_wait_s=1h"},
		"max_concurrent must not be":     {"a; max_concurrent=-1"},
		`never_downgrade cannot be "si"`: {"a; never_downgrade=si"},
	} {
		_, err := ring.Check(requestFrom(t, "edge", headers...), Chat)
		require.NotNil(t, err, cause)
		assert.Equal(t, http.StatusBadRequest, err.Status)
		assert.Contains(t, err.Message, cause)
	}
}

func TestOnlyAGatewayNamesTenantsAndItCanOnlyChat(t *testing.T) {
	ring := gatewayRing(t)
	status := func(needed Role, secret string, tenants ...string) int {
		_, err := ring.Check(requestFrom(t, secret, tenants...), needed)
		require.NotNil(t, err)
		return err.Status
	}
	assert.Equal(t, http.StatusForbidden, status(Chat, "acme", "a"))
	assert.Equal(t, http.StatusForbidden, status(Chat, "acme", ""))
	assert.Equal(t, http.StatusUnauthorized, status(Chat, "guess", "a"))
	assert.Equal(t, http.StatusForbidden, status(View, "edge", "a"))
}

func TestTenantsAndKeysAreRankedTogetherAndToldApart(t *testing.T) {
	ring, peer := gatewayRing(t), gatewayRing(t)
	stranger, err := New(Key{Name: "edge", Role: Gateway, SHA256: Hash("another secret")})
	require.NoError(t, err)
	var ranks []uint8
	distinct := map[any]bool{}
	for _, key := range []*Key{
		callerOf(t, ring, "edge", "acme; priority=high"), callerOf(t, ring, "acme"),
		callerOf(t, ring, "other", "acme"), callerOf(t, ring, "edge", "Acme; priority=low"),
	} {
		ranks = append(ranks, key.Standing().Rank)
		distinct["name "+key.Name], distinct["sender "+key.Sender()], distinct[key.Standing().Among] = true, true, true
		assert.NotContains(t, key.Alias(), "cme")
		sender, standing, _ := peer.FindGuest(key.Alias(), key.Standing().Rank)
		assert.Equal(t, key.Sender(), sender)
		assert.Equal(t, key.Standing(), standing)
		_, _, known := stranger.FindGuest(key.Alias(), 0)
		assert.False(t, known)
	}
	assert.Equal(t, []uint8{0, 1, 1, 2}, ranks)
	assert.Len(t, distinct, 3*len(ranks))
}

func TestEachTenantHasItsOwnCapAndLeavesNothingBehind(t *testing.T) {
	ring := gatewayRing(t)
	var tenants []*Key
	for i := range 1000 {
		tenants = append(tenants, callerOf(t, ring, "edge", fmt.Sprint(i)))
		require.True(t, tenants[i].Acquire())
		require.False(t, callerOf(t, ring, "edge", fmt.Sprint(i)).Acquire())
	}
	for _, tenant := range tenants {
		tenant.Release()
	}
	assert.Empty(t, ring.running.byName)
}

func BenchmarkCheck(b *testing.B) {
	ring := gatewayRing(b)
	for name, r := range map[string]*http.Request{"key": requestFrom(b, "acme"), "tenant": requestFrom(b, "edge", "acme; priority=low; may_run_in=any")} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _ = ring.Check(r, Chat)
			}
		})
	}
}
