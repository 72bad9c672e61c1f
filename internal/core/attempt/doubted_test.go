package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
)

func TestAClientsWordGainsNoPriorityByGoingToAPeer(t *testing.T) {
	s, spec := newSender(), anywhere
	spec.Repeated = true
	claimed := s.begin(spec)
	s.refuseAll(claimed)
	_, failed := moveInFullPool(anywhere)
	for r, first := range map[*attempt.Request]bool{claimed: false, failed: true} {
		require.Equal(t, attempt.Forwarding, r.State)
		guest := newHost().host(south.Site, r.Forward)
		require.Equal(t, attempt.Proposing, guest.State)
		assert.Equal(t, first, guest.Proposal.Recovery)
	}
}
