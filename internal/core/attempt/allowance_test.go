package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

func TestARouterSendsNoMoreThanItsAllowance(t *testing.T) {
	s := newSender()
	s.sendAway(1, plan.Lease{Site: east.Site, Share: 1, ForS: 4, Allowance: plan.Allowance{NewS: 1e-6}})
	first := s.begin(anywhere)
	require.Equal(t, east.Site, first.Site(), "any allowance is enough for one request")
	second := s.begin(anywhere)
	s.refuseAll(second)
	assert.Equal(t, ended, second.State, "an overflow is held to the lease too")

	first.Forwarded(s.nowS, wire.Verdict{Refusal: fleet.RefusedBatch})
	assert.Empty(t, s.Report().Fleet.Charges, "a declined request costs nothing")
	assert.Equal(t, east.Site, s.begin(anywhere).Site())
	assert.Positive(t, s.Report().Fleet.Charges[0].Work.NewS)

	s.nowS += plan.PeriodS
	s.Peers.LinkUp(east.Site, peerTripS)
	assert.Equal(t, east.Site, s.begin(anywhere).Site(), "the allowance is renewed while no plan comes")
}

func TestMovedAnswersHaveAnAllowanceOfTheirOwn(t *testing.T) {
	s := newSender()
	s.sendAway(0, plan.Lease{Site: east.Site, ForS: 4, Allowance: plan.Allowance{MovedS: 1e-6}}) // it has no share of new requests
	move := func() state {
		r := s.begin(anywhere)
		s.reply(r, fleet.Admitted)
		r.Failed(s.nowS, event.Failure{Cause: fleet.CauseEngineFailed}, event.Progress{Model: &big, Tokens: 5})
		s.refuseAll(r)
		return r.State
	}
	assert.Equal(t, []state{forwarding, pausing}, []state{move(), move()})
}

func TestAReceiverHoldsASenderToTheLeaseByItsOwnCount(t *testing.T) {
	h, forward := newHost(), newSender().begin(anywhere).Forward
	h.SetPlan(plan.Held{MadeAtS: h.nowS, Plan: &plan.Plan{Hosted: plan.Hosted{fleet.Large: {south.Site: {NewS: 1e-6}}}}})
	negative := forward
	negative.Load.Tokens = -1e9
	assert.Equal(t, ended, h.host(south.Site, negative).State)
	assert.Equal(t, proposing, h.host(south.Site, forward).State)
	verdict, _ := h.host(south.Site, forward).TakeVerdict()
	assert.Equal(t, fleet.RefusedBatch, verdict.Refusal)
	assert.True(t, h.Report().Fleet.Charges[0].Lease.Granted)
}

func TestAClientsWordGainsNoPriorityByGoingToAPeer(t *testing.T) {
	s, spec := newSender(), anywhere
	spec.Repeated = true
	claimed := s.begin(spec)
	s.refuseAll(claimed)
	_, failed := moveInFullPool(anywhere)
	for r, first := range map[*request]bool{claimed: false, failed: true} {
		require.Equal(t, forwarding, r.State)
		guest := newHost().host(south.Site, r.Forward)
		require.Equal(t, proposing, guest.State)
		assert.Equal(t, first, guest.Proposal.Recovery)
	}
}

func TestASiteTakesNoGuestsWhileALostNeighboursClientsArrive(t *testing.T) {
	h, forward := newHost(), newSender().begin(anywhere).Forward
	h.Peers.Trust(east, []fleet.Location{south, west, {Site: "east-2", Area: east.Area}})
	afterLosing := func(site string) state {
		h.Peers.LinkUp(site, peerTripS)
		h.Peers.LinkDown(site)
		return h.host(south.Site, forward).State
	}
	assert.Equal(t, proposing, afterLosing(west.Site))
	assert.Equal(t, ended, afterLosing("east-2"))
}
