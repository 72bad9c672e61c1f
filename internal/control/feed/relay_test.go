package feed

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestAControllerTakesNoMemoryFromARelay(t *testing.T) {
	s := newSite(t)
	controller, relay := s.hub("controller"), s.hubAs(pki.Relay, "relay")
	memory := append(age(0), 1, 0)

	below := &peer{Peer: relay.Identity.Peer, hub: controller.Hub}
	require.ErrorContains(t, below.takeFromHub(kindHandover, memory), "only controllers")
	assert.Nil(t, controller.handover.Load())
	below.Role = pki.Controller
	require.NoError(t, below.takeFromHub(kindHandover, memory))
	assert.NotNil(t, controller.handover.Load())

	_, err := dial(t.Context(), controller.holder, relay.address)
	assert.ErrorIs(t, err, pki.ErrWrongPeer, "nor does it stream to one")
}

func TestOnlyARelayThatReachesAVoterSlowsItsNodesSearch(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	relay, follower := s.hubAs(pki.Relay, "relay", root), s.hub("follower", root)
	leader := s.lead(root, 1)
	underRelay, underFollower := s.gate("a", relay), s.gate("b", follower)
	searchesAt := func(node *Node, want pace) bool {
		current := node.uplink.current.Load()
		return current.hubRank() == rankNoPlans && paceUnder(current, rankNoPlans) == want
	}
	s.eventually("both are seated", func() bool { return seated(underRelay) && seated(underFollower) })
	leader.stop()
	s.eventually("the relay's gate holds off", func() bool { return searchesAt(underRelay, seekingPace) })
	s.eventually("the follower's does not", func() bool { return searchesAt(underFollower, searchPace[rankNoPlans]) })
	relay.Follow("")
	s.eventually("nor does that of a relay cut off", func() bool { return searchesAt(underRelay, searchPace[rankNoPlans]) })
	assert.Less(t, QuietS+seekingPace.holdS+seekingPace.firstS+2*watchS, plan.StaleS)
}

func TestNodeLeavesARelayThatSeeksInVain(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	voter, other := s.hub("voter", root), s.hub("other")
	relay := s.hubAs(pki.Relay, "relay", voter)
	s.lead(root, 1)
	gate := s.gate("a", relay, other)
	s.eventually("the gate uses the relay", func() bool { return streamsTo(gate, relay) })
	voter.Follow("")
	other.Follow(root.address)
	s.eventually("the gate follows the plans", func() bool { return streamsTo(gate, other) })
}

func TestARelayGivesUpOnAMuteVoterBeforeANodeWould(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	s.lead(root, 1)
	relay, gate := s.hubAs(pki.Relay, "relay", root), s.gate("a", root)
	s.eventually("the gate is seated", func() bool { return seated(gate) })
	standingWhenMute := func(from *holder) hubRank {
		l, err := dial(t.Context(), from, root.address)
		require.NoError(t, err)
		defer l.close()
		l.clock = clock.New(1e-6) // it all but stands still
		l.last.Store(&lastHeartbeat{heartbeat{Plan: plan.Version{Seq: 1}}, l.clock.NowS() - 1.5*plan.PeriodS})
		return l.hubRank()
	}
	assert.Equal(t, rankDead, standingWhenMute(relay.holder))
	assert.Equal(t, rankRelaying, standingWhenMute(gate.holder))
}
