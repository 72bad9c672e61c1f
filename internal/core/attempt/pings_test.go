package attempt_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// pingPeers has the next ping of the west take some time. The east's is always prompt.
func (s *site) pingPeers(tripS float64) {
	s.nowS += wire.PeerPingS + tripS
	s.Peers.LinkUp(west.Site, tripS)
	s.Peers.LinkUp(east.Site, peerTripS)
}

// suspendedS lets prompt pings pass until both links are in use, and returns how long that took.
func (s *site) suspendedS() float64 {
	fromS := s.nowS
	for len(s.Report().Fleet.Links) < 2 {
		s.pingPeers(peerTripS)
	}
	return s.nowS - fromS
}

func TestALinkThatLosesPacketsWheneverItIsUsedIsSuspendedForLongerEachTime(t *testing.T) {
	s := newSender()
	lose := func() float64 {
		s.pingPeers(peerTripS + 0.2)
		s.pingPeers(peerTripS + 0.2)
		return s.suspendedS()
	}
	assert.InDeltaSlice(t, []float64{8, 32, 64, 64}, []float64{lose(), lose(), lose(), lose()}, 0.2)
	for range 500 {
		s.pingPeers(peerTripS)
	}
	assert.InDelta(t, 8, lose(), 0.2, "a link that has long been sound starts afresh")
}

func TestOneStallOfSeveralPingsSuspendsNoLink(t *testing.T) {
	s := newSender()
	for range 4 {
		s.Peers.LinkUp(west.Site, peerTripS+0.2)
	}
	assert.Zero(t, s.suspendedS())
}

func TestALinkThatStallsSeldomMustLookSoundForLonger(t *testing.T) {
	s := newSender()
	s.pingPeers(peerTripS + 0.2)
	s.pingPeers(peerTripS + 0.2)
	for untilS := s.nowS + 5; s.nowS < untilS; {
		s.pingPeers(peerTripS)
	}
	s.pingPeers(peerTripS + 0.2)
	assert.InDelta(t, 21, s.suspendedS(), 1)
}

func TestALinkThatComesBackIsOnTrial(t *testing.T) {
	s := newSender()
	s.Peers.LinkDown(west.Site)
	s.pingPeers(peerTripS + 1)
	assert.InDelta(t, 3, s.suspendedS(), 0.2, "the ping that waited out the outage is no evidence of loss")

	s = newSender()
	s.Peers.LinkDown(west.Site)
	s.pingPeers(peerTripS)
	s.pingPeers(peerTripS + 0.2)
	assert.InDelta(t, 8, s.suspendedS(), 0.2)
}

func TestAStepInALinksDelayIsNoLoss(t *testing.T) {
	s := newSender()
	for range 20 {
		s.nowS += wire.PeerPingS
		s.Peers.LinkUp(west.Site, peerTripS+0.2)
	}
	assert.Zero(t, s.suspendedS())
}

// pingRouters has three routers of the west answer a ping that was sent to all at once. Those named take a quarter of a second more.
func (s *site) pingRouters(stalled ...string) {
	s.nowS += wire.PeerPingS
	for _, address := range []string{"a", "b", "c"} {
		if !slices.Contains(stalled, address) {
			s.Peers.PingAnswered(west.Site, address, peerTripS)
		}
	}
	sentS := s.nowS - peerTripS
	for at, address := range stalled {
		s.nowS = sentS + peerTripS + 0.25 + 0.02*float64(at)
		s.Peers.PingAnswered(west.Site, address, s.nowS-sentS)
	}
	s.Peers.LinkUp(east.Site, peerTripS)
}

func TestOneRoutersPausesSuspendOnlyItsOwnLink(t *testing.T) {
	s := newSender()
	for range 5 {
		s.pingRouters("a")
		assert.Empty(t, s.Report().Fleet.Suspended)
	}
	assert.True(t, s.Peers.Suspended(west.Site, "a"))
	assert.False(t, s.Peers.Suspended(west.Site, "b"))

	s.nowS += wire.LeastPeerSilenceS + wire.PeerPingS
	s.Peers.PingAnswered(west.Site, "a", peerTripS)
	assert.Equal(t, []string{west.Site}, s.Report().Fleet.Suspended, "its other routers have fallen silent")
}

func TestStallsOnDifferentLinksSuspendThePeer(t *testing.T) {
	for _, stalls := range [][2][]string{{{"a"}, {"b"}}, {{"a", "b"}, {"a", "b"}}, {{"a", "b"}, {"b", "a"}}} {
		s := newSender()
		s.pingRouters(stalls[0]...)
		assert.Empty(t, s.Report().Fleet.Suspended)
		s.pingRouters(stalls[1]...)
		assert.Equal(t, []string{west.Site}, s.Report().Fleet.Suspended, stalls)
	}
}

func TestOneStallOnTrialCostsOnlyOneLink(t *testing.T) {
	s := newSender()
	s.Peers.LinkDown(west.Site)
	s.pingRouters()
	backS := s.nowS
	s.pingRouters("a", "b", "c")
	for len(s.Report().Fleet.Suspended) > 0 {
		s.pingRouters()
	}
	assert.InDelta(t, 3, s.nowS-backS, 0.2)
	assert.True(t, s.Peers.Suspended(west.Site, "a"))
}

func TestAPeerIsReportedLostForAWhileUnlessItsLinkWasSuspended(t *testing.T) {
	s := newSender()
	lostAfter := func(silenceS float64) []string {
		s.nowS += silenceS
		s.Peers.LinkUp(east.Site, peerTripS)
		return s.Report().Fleet.JustLost
	}
	s.pingPeers(peerTripS)
	assert.Empty(t, lostAfter(wire.PeerPingS))
	assert.Equal(t, []string{west.Site}, lostAfter(0.3))
	assert.Empty(t, lostAfter(3))

	s.pingPeers(peerTripS + 0.2)
	s.pingPeers(peerTripS + 0.2)
	assert.Empty(t, lostAfter(0.4))
}
