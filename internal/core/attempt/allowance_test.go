package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestMovedAnswersGoFirstAtAPeerOnlyWithinTheLease(t *testing.T) {
	s := newSender()
	s.sendAway(0, plan.Lease{Site: east.Site, Share: 0.25, ForS: 4})
	start := func() *attempt.Request {
		r := s.begin(anywhere)
		s.reply(r, fleet.Admitted)
		return r
	}
	goesFirst := func(r *attempt.Request) bool {
		r.Failed(s.nowS, attempt.Failure{Cause: fleet.CauseEngineFailed}, attempt.Progress{Model: &big, Tokens: 5})
		s.refuseAll(r)
		require.Equal(t, attempt.Forwarding, r.State)
		guest := newHost().host(south.Site, r.Forward)
		require.Equal(t, attempt.Proposing, guest.State)
		if guest.Proposal.Recovery {
			r.Forwarded(s.nowS, attempt.Verdict{Model: big})
		} else {
			r.Forwarded(s.nowS, attempt.Verdict{Refusal: fleet.RefusedBatch})
		}
		return guest.Proposal.Recovery
	}
	var answers, first []*attempt.Request
	for range 40 {
		answers = append(answers, start())
	}
	for _, r := range answers {
		if goesFirst(r) {
			first = append(first, r)
		}
	}
	require.Len(t, first, 10)

	first[0].Finished()
	assert.True(t, goesFirst(start()), "an answer that ends frees its room")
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
