package feed

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// gateOnAStandIn also knows of other hubs, which have no plans yet.
func (s *site) gateOnAStandIn(others ...*testHub) *Node {
	standIn := s.hub("stand-in")
	s.start(func(ctx context.Context) {
		lead := standIn.Lead(nil)
		defer lead.Resign()
		lead.KeepNodes(true)
		s.begin(lead)
		for version := (plan.Version{Epoch: 1, Interim: 1}); s.clock.Sleep(ctx, plan.PeriodS/2); version.Interim++ {
			assert.NoError(s.t, lead.Publish(s.clock.NowS(), &plan.Plan{Version: version, Numbering: lead.Roster().Numbering}, nil, nil))
		}
	})
	gate := s.gate("a", append(others, standIn)...)
	s.eventually("the gate uses the stand-in", func() bool { return streamsTo(gate, standIn) && gate.View().Held.Plan != nil })
	return gate
}

func TestNodesLeaveAStandInForALeaderOfItsOwnEpoch(t *testing.T) {
	s := newSite(t)
	root := s.hub("root")
	follower := s.hub("follower", root)
	gate := s.gateOnAStandIn(follower)
	s.lead(root, 1)
	s.eventually("it gets the leader's plans", func() bool { return streamsTo(gate, follower) && gate.View().Held.Version().Term == 1 })
}

// A leader that hears no node sends no plan in a cut.
func TestNodesLeaveAStandInForALeaderThatWaitsToHearThem(t *testing.T) {
	for name, test := range map[string]struct {
		leader heartbeat
		leaves bool
	}{
		"elected":           {heartbeat{Elected: true, Plan: plan.Version{Epoch: 1}, PlanAgeS: 60}, true},
		"restored":          {heartbeat{Plan: plan.Version{Epoch: 1}, PlanAgeS: 60}, false},
		"before a recovery": {heartbeat{Elected: true, Plan: plan.Version{Term: 9}}, false},
	} {
		standIn, leader := &link{clock: clock.New(1)}, &link{clock: clock.New(1)}
		standIn.hear(heartbeat{StandIn: true, Plan: plan.Version{Epoch: 1, Interim: 300}})
		leader.hear(test.leader)
		assert.Equal(t, test.leaves, leader.betterThan(standIn), name)
		assert.Equal(t, !test.leaves, standIn.betterThan(leader), name)
	}
}
