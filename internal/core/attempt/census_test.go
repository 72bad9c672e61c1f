package attempt_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// noticedS is when a client finds that its site has lost power.
const noticedS = 1.2

// resumeFromAfar begins an answer that its client says began at another site.
func (s *site) resumeFromAfar(keyAlias string, promptTokens int) *request {
	r := &request{Spec: attempt.Spec{
		Class: &fleet.DefaultClasses()[0], Key: wire.Key{1}.WithPrivate(true), KeyAlias: keyAlias,
		PromptTokens: promptTokens, Repeated: true, WaitedS: noticedS,
	}}
	r.Begin(s.nowS, s.Router, event.Progress{Model: &big, Tokens: 5})
	return r
}

func TestAResumedAnswerGoesBeforeNewRequestsOnlyJustAfterAPeerIsLost(t *testing.T) {
	for silentS, believed := range map[float64]bool{0: false, noticedS: true, 10: false} {
		s := newSender()
		s.Peers.HeardCensus(east.Site, wire.Census{"a": 1})
		s.nowS += silentS
		r := s.resumeFromAfar("a", 0)
		if r.State == pausing {
			r.Woke(s.nowS)
		}
		assert.Equal(t, believed, r.Proposal.Recovery, silentS)
		assert.InDelta(t, fleet.RecoveryGapS-noticedS, r.Proposal.FirstLeftS, 0.05, "believed or not, it is due by the recovery gap")
	}
}

func TestAKeyIsBelievedForNoMoreThanTwiceWhatItHadAtTheLostPeer(t *testing.T) {
	s := newSender()
	s.Peers.HeardCensus(east.Site, wire.Census{"there": 3})
	s.Peers.HeardCensus(east.Site, wire.Census{"there": 2})
	s.Peers.HeardCensus(west.Site, wire.Census{"at a live peer": 9})
	s.nowS += noticedS
	s.Peers.LinkUp(west.Site, peerTripS)
	believed := map[string]int{}
	for range 20 {
		for _, alias := range []string{"nowhere", "at a live peer", "there"} {
			if s.resumeFromAfar(alias, 0).Accepted() {
				believed[alias]++
			}
		}
	}
	assert.Equal(t, map[string]int{"there": 6}, believed)
}

func TestACensusHasTheBusiestKeysThatCouldResumeAtThePeer(t *testing.T) {
	s := newSender()
	s.sendAway(0)
	run := func(alias string, mayRunIn fleet.Residency) *request {
		r := s.begin(attempt.Spec{Key: wire.Key{1}.WithPrivate(true), KeyAlias: alias, MayRunIn: mayRunIn})
		s.reply(r, fleet.Admitted)
		return r
	}
	run("pinned", fleet.InSite)
	run("of this area", fleet.InArea)
	run("ended", fleet.Anywhere).Finished()
	run("running", fleet.Anywhere)
	run("running", fleet.Anywhere)
	assert.Equal(t, wire.Census{"running": 2}, s.Peers.Census(east.Site))
	assert.Empty(t, s.Peers.Census("no peer"))

	for key := range 300 {
		run(strconv.Itoa(key), fleet.Anywhere)
	}
	assert.Len(t, s.Peers.Census(east.Site), 256)
	assert.Contains(t, s.Peers.Census(east.Site), "running")
}

func TestALostSitesLongestAnswersAskForRoomFirst(t *testing.T) {
	s := newSlowSender()
	s.Peers.HeardCensus(east.Site, wire.Census{"a": 2})
	s.nowS += noticedS
	short, long := s.resumeFromAfar("a", 100), s.resumeFromAfar("a", 2000)
	assert.Equal(t, []state{pausing, proposing}, []state{short.State, long.State})
	assert.Less(t, short.Wait.LeastS, 0.1)
}

func TestALimitedSitePassesOnALostSitesAnswersThatAreMuchToRead(t *testing.T) {
	destination := func(limited bool, alias string, promptTokens int) string {
		s, _ := admitOnLarkspur(100)
		s.Peers.Trust(south, []fleet.Location{east, west})
		s.Peers.LinkUp(east.Site, peerTripS)
		s.Peers.HeardCensus(east.Site, wire.Census{"there": 1})
		s.nowS += noticedS
		s.Peers.LinkUp(west.Site, peerTripS)
		current := &plan.Plan{Away: map[fleet.Pool]*plan.Away{fleet.Large: {Leases: []plan.Lease{{Site: west.Site, ForS: 4, Allowance: ample}}}}}
		if limited {
			current.Schedule = &plan.Schedule{Stages: []plan.Stage{{}}}
		}
		s.SetPlan(plan.Held{MadeAtS: s.nowS, Plan: current})
		r := &request{Spec: anywhere}
		r.Class, r.Key, r.KeyAlias, r.PromptTokens = &fleet.DefaultClasses()[0], wire.Key{1}.WithPrivate(true), alias, promptTokens
		r.Repeated, r.WaitedS = true, noticedS
		if r.Begin(s.nowS, s.Router, event.Progress{Model: &big, Tokens: 5}); r.State == pausing {
			r.Woke(s.nowS)
		}
		return r.Site()
	}
	assert.Equal(t, west.Site, destination(true, "there", 8000))
	assert.Empty(t, destination(false, "there", 8000))
	assert.Empty(t, destination(true, "there", 1000))
	assert.Empty(t, destination(true, "there", 16_000), "a round trip could make it late")
	assert.Empty(t, destination(true, "nowhere", 8000), "nothing bears it out")
}
