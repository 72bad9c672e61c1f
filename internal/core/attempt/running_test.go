package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestMovedAnswersCountAgainstALease(t *testing.T) {
	s, quarter := newSender(), plan.Lease{Site: east.Site, Share: 0.25, ForS: 4}
	s.sendAway(0, quarter)
	var answers, moved []*attempt.Request
	for range 40 {
		r := s.begin(anywhere)
		s.reply(r, fleet.Admitted)
		answers = append(answers, r)
	}
	for _, r := range answers {
		r.Failed(s.nowS, attempt.Failure{Cause: fleet.CauseEngineFailed}, attempt.Progress{Model: &big, Tokens: 5})
		if s.refuseAll(r); r.State == attempt.Forwarding {
			r.Forwarded(s.nowS, attempt.Verdict{Model: big})
			moved = append(moved, r)
		}
	}
	require.Len(t, moved, 10)

	s.sendAway(1, quarter)
	_, counts := s.destinations()
	assert.Zero(t, counts[east.Site], "new requests may not count on the same room")

	for _, r := range moved {
		r.Finished()
	}
	_, counts = s.destinations()
	assert.InDelta(t, 500, counts[east.Site], 60, "they have all of it again")
}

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
