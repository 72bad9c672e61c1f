package feed

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/pki"
)

func TestAControllerTakesNoMemoryFromARelay(t *testing.T) {
	s := newSite(t)
	controller, relay := s.hub("controller"), s.hubAs(pki.Relay, "relay")
	memory := append(age(0), 1, 0)

	below := &peer{Peer: relay.Identity.Peer, hub: controller.Hub}
	require.ErrorContains(t, below.takeFromHub(kindMemory, memory), "only controllers")
	assert.Nil(t, controller.legacy.Load())
	below.Role = pki.Controller
	require.NoError(t, below.takeFromHub(kindMemory, memory))
	assert.NotNil(t, controller.legacy.Load())

	_, err := dial(t.Context(), controller.holder, relay.address)
	assert.ErrorIs(t, err, pki.ErrWrongPeer, "nor does it stream to one")
}
