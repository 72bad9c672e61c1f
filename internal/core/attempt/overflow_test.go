package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

func TestAPoolThatIsCordonedOverflowsToAPeer(t *testing.T) {
	s := newSender()
	s.SetPlan(plan.Held{MadeAtS: s.nowS, Plan: &plan.Plan{
		Numbering: s.roster.Numbering, Roles: []plan.Role{plan.Barred, plan.Barred, plan.Barred},
		Away: map[fleet.Pool]*plan.Away{fleet.Large: {Leases: []plan.Lease{{Site: east.Site, Share: 1, ForS: 4, Allowance: ample}}}},
	}})
	assert.Equal(t, east.Site, s.begin(anywhere).Site())
}

func TestWaitingWorkAsksForALeaseBeforeItsTimeRunsOut(t *testing.T) {
	s := newWaitingSite(heldBack)
	s.Peers.Trust(south, []fleet.Location{east})
	s.send("a", attempt.Spec{MayWaitS: 10})
	r := s.send("b", attempt.Spec{MayWaitS: 10, MayRunIn: fleet.Anywhere})
	assert.Empty(t, s.Report().Fleet.Unserved)
	s.Queues.Tick(s.nowS + 1)
	assert.Empty(t, s.Report().Fleet.Unserved)
	soon := s.send("b", attempt.Spec{MayWaitS: 3, MayRunIn: fleet.Anywhere})
	s.send("a", attempt.Spec{MayWaitS: 3})
	require.Equal(t, []state{queued, queued}, []state{r.State, soon.State})
	unserved := s.Report().Fleet.Unserved
	require.Len(t, unserved, 1)
	assert.InDelta(t, 1, unserved[0].Requests, 0)
	assert.Empty(t, s.Report().Fleet.Unserved, "each counts once")
}

func TestALargeBodyLeavesOnlyIfItCanCrossInTimeAndShunsNoPeer(t *testing.T) {
	s, large := newSender(), anywhere
	s.Peers.LinkDown(west.Site)
	large.BodyBytes = 15 << 20
	assert.Empty(t, s.begin(large).Site())
	large.BodyBytes = 5 << 20
	r := s.begin(large)
	assert.InDelta(t, s.begin(anywhere).Wait.MostS+5*peerTripS, r.Wait.MostS, 1e-3)
	r.Unanswered(s.nowS, reach.NoReply)
	assert.Equal(t, east.Site, s.begin(anywhere).Site())
}

func TestASiteWithAnotherRevisionGivesAResumedAnswerBackAtOnce(t *testing.T) {
	s := newSite(3, 1)
	s.changeInstances(func(_ int, in *plan.Instance) { in.Revision = "v2" })
	r := &request{Spec: attempt.Spec{
		Class: &fleet.DefaultClasses()[0], Key: wire.Key{1}.WithPrivate(true), Repeated: true, Try: wire.Try{Call: 1},
	}}
	r.Begin(s.nowS, s.Router, event.Progress{Model: &wire.Model{Pool: big.Pool, Name: big.Name, Revision: "v1"}, Handle: wire.NewHandle("gate-0", 1)})
	r.Attached(s.nowS, wire.Attached{Fate: wire.Lost})
	s.failAlways(r, event.Failure{}, 0)
	assert.Contains(t, r.End.Message, wire.NoReplacementMessage)
	assert.Less(t, s.nowS-r.Status().ArrivedS, 1.0)
}

func TestADeadPoolStillOverflowsOnceItsGatesHaveRestarted(t *testing.T) {
	s, h := newSender(), newHost()
	for _, each := range []*site{s, h} {
		each.changeInstances(func(_ int, in *plan.Instance) { in.Revision = "@v1" })
	}
	require.Equal(t, proposing, h.host(south.Site, s.begin(anywhere).Forward).State)
	s.changeInstances(func(int, *plan.Instance) {}) // a new gate learns the revision only from a live engine
	state := h.host(south.Site, s.begin(anywhere).Forward).State
	knownbug.Expect(t, "LA3", func(t knownbug.T) { assert.Equal(t, proposing, state) })
}
