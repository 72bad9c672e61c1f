package auth

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

func TestAnOpenRequestsResidencyFollowsTheCredentials(t *testing.T) {
	edge := Key{Name: "edge", Role: Gateway, SHA256: Hash("edge"), MayRunIn: fleet.Anywhere}
	ring, err := New(edge, Key{Name: "acme", Role: Chat, SHA256: Hash("acme"), MayRunIn: fleet.Anywhere})
	require.NoError(t, err)
	plain, heir, own := callerOf(t, ring, "acme"), callerOf(t, ring, "edge", "a"), callerOf(t, ring, "edge", "b; may_run_in=any")
	edge.MayRunIn = fleet.InArea
	ring.install([]Key{edge})
	assert.Equal(t, fleet.InSite, ring.MayRunIn(plain), "it has been removed")
	assert.Equal(t, fleet.InArea, ring.MayRunIn(heir))
	assert.Equal(t, fleet.Anywhere, ring.MayRunIn(own))
}
