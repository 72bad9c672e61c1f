package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/attempt/queue"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// waitingSite drives a site's queue, as a shell would.
type waitingSite struct {
	*site
	// waiting is in each plan, and gates give refusal to each proposal.
	waiting  *plan.Waiting
	schedule *plan.Schedule
	away     map[fleet.Pool]*plan.Away
	refusal  fleet.Refusal
	// leaderless stops the plans.
	leaderless bool
	ticks      uint64
	called     []*request
	// started counts the requests of each key, and proposals all that were made.
	started   map[string]int
	proposals int
}

func newWaitingSite(waiting *plan.Waiting) *waitingSite {
	s := &waitingSite{site: newSite(3, 1), waiting: waiting, started: map[string]int{}}
	s.run(plan.PeriodS)
	return s
}

func (s *waitingSite) send(key string, spec attempt.Spec) *request {
	spec.Class, spec.Traits = &fleet.DefaultClasses()[0], estimate.Traits{Key: key, MaxTokens: 10}
	r := &request{Spec: spec}
	r.OnTurn = func() { s.called = append(s.called, r) }
	r.Begin(s.nowS, s.Router, event.Progress{})
	s.answer(r)
	return r
}

func (s *waitingSite) answer(r *request) {
	for r.State == proposing {
		s.proposals++
		s.reply(r, s.refusal)
	}
	if r.State == streaming {
		s.started[r.Traits.Key]++
	}
}

func (s *waitingSite) run(forS float64) {
	for range int(forS/queue.TickS + 0.5) {
		if s.ticks%4 == 0 && !s.leaderless {
			s.Report()
			s.SetPlan(plan.Held{MadeAtS: s.nowS, Plan: &plan.Plan{
				Version: plan.Version{Seq: s.ticks + 1}, Numbering: 1, Roles: []plan.Role{plan.Open, plan.Open, plan.Open},
				Pools: map[fleet.Pool]plan.PoolPlan{fleet.Large: {Waiting: s.waiting}}, Schedule: s.schedule, Away: s.away,
			}})
		}
		s.ticks, s.nowS = s.ticks+1, s.nowS+queue.TickS
		s.Queues.Tick(s.nowS)
		for _, r := range s.called {
			r.Called(s.nowS)
			s.answer(r)
		}
		s.called = nil
	}
}

var heldBack = &plan.Waiting{Paced: true}

func TestARequestWaitsOnlyIfItMayAndMust(t *testing.T) {
	s := newWaitingSite(nil)
	assert.Equal(t, streaming, s.send("a", attempt.Spec{MayWaitS: 60}).State)

	s = newWaitingSite(heldBack)
	assert.Equal(t, streaming, s.send("a", attempt.Spec{}).State)
	r := s.send("b", attempt.Spec{MayWaitS: 60})
	s.run(30)
	assert.Equal(t, queued, r.State)
	assert.False(t, r.Accepted())
	assert.Equal(t, 1, s.proposals, "no gate has heard of it")
	assert.InDelta(t, 30, s.Report().Waiting.LongestS, 0.1)

	s.waiting = nil
	s.run(0.3)
	require.Equal(t, streaming, r.State)
	assert.Zero(t, s.Queues.Backlog())
	r.Delivered(s.nowS+5, 0, 1, 0, false)
	r.Delivered(s.nowS+5.04, 0, 2, 0, false)
	assert.False(t, r.Status().Late, "its first token has no target")
	r.Delivered(s.nowS+5.5, 0, 3, 0, false)
	assert.True(t, r.Status().Late, "the others do")
}

func TestAWaitRunsOutByTheTimeSinceTheFirstTry(t *testing.T) {
	s := newWaitingSite(heldBack)
	plain, doubted := s.send("a", attempt.Spec{MayWaitS: 60, AgeS: 50}), s.send("a", attempt.Spec{MayWaitS: 60, AgeS: 50, Repeated: true})
	s.run(9)
	require.Equal(t, 2, s.Queues.Backlog())
	s.run(1)
	assert.Equal(t, wire.Overloaded, plain.End.Outcome)
	assert.Equal(t, fleet.RefusedExpired, plain.End.Refusal)
	assert.Equal(t, streaming, doubted.State, "a refusal would say that its earlier try started no work")
}

func TestAWaitThatRunsOutEndsAtAPeerWithRoom(t *testing.T) {
	s := newWaitingSite(heldBack)
	s.Peers.Trust(south, []fleet.Location{east})
	s.away = map[fleet.Pool]*plan.Away{fleet.Large: {Leases: []plan.Lease{{Site: east.Site, Share: 0.5, ForS: 4, Allowance: plan.Allowance{NewS: 50e-6}}}}}
	bound := s.send("a", attempt.Spec{MayWaitS: 5})
	var requests, forwarded []*request
	for range 100 {
		requests = append(requests, s.send("b", attempt.Spec{MayWaitS: 5, MayRunIn: fleet.Anywhere}))
	}
	for range 50 {
		s.Peers.LinkUp(east.Site, peerTripS)
		s.run(0.1)
	}
	assert.Equal(t, fleet.RefusedExpired, bound.End.Refusal)
	for _, r := range requests {
		if r.State == forwarding {
			forwarded = append(forwarded, r)
		}
	}
	require.InDelta(t, 50, len(forwarded), 2, "the lease is not overdrawn")
	forwarded[0].Forwarded(s.nowS, wire.Verdict{Model: big})
	assert.Equal(t, streaming, forwarded[0].State)
	forwarded[1].Forwarded(s.nowS, wire.Verdict{Refusal: fleet.RefusedBatch})
	assert.Equal(t, fleet.RefusedExpired, forwarded[1].End.Refusal)
	assert.Zero(t, s.proposals, "none starts at home, in the cut")
}

// declinedByPeer returns a request that may wait for a minute, and that has found no room at its site's only peer or at home.
func declinedByPeer(t *testing.T, key wire.Key, table *keytable.Table) (*waitingSite, *request) {
	s := newWaitingSite(nil)
	s.Peers.Trust(south, []fleet.Location{east})
	s.away = map[fleet.Pool]*plan.Away{fleet.Large: {Share: 1, Leases: []plan.Lease{{Site: east.Site, Share: 1, ForS: 4, Allowance: ample}}}}
	s.Peers.LinkUp(east.Site, peerTripS)
	s.run(plan.PeriodS)
	s.refusal = fleet.RefusedBatch
	r, declined := s.send("a", attempt.Spec{MayWaitS: 60, MayRunIn: fleet.Anywhere, Key: key}), false
	for ; r.State == consulting || r.State == forwarding; s.answer(r) {
		if r.State == consulting {
			r.Consulted(s.nowS, table.Apply(&r.Op))
		} else {
			r.Forwarded(s.nowS, wire.Verdict{Refusal: fleet.RefusedBatch})
			declined = true
		}
	}
	require.True(t, declined)
	return s, r
}

func TestACallersKeyThatAPeerHasDeclinedStillWaits(t *testing.T) {
	table := keytable.New()
	table.Open()
	_, r := declinedByPeer(t, wire.Key{2}, table)
	assert.Equal(t, queued, r.State, r.End.Message)
	assert.Zero(t, table.Len())
}

func TestAWaitThatRunsOutAsksAPeerThatDeclinedItEarlier(t *testing.T) {
	s, r := declinedByPeer(t, wire.Key{}, nil)
	s.waiting = heldBack
	for r.State == queued {
		s.Peers.LinkUp(east.Site, peerTripS)
		s.run(0.1)
	}
	assert.Equal(t, forwarding, r.State, r.End.Message)
}

func TestAWaitingCallersKeyIsLookedUpAndNotClaimed(t *testing.T) {
	s := newWaitingSite(heldBack)
	r := s.send("a", attempt.Spec{MayWaitS: 5, Key: wire.Key{2}})
	for _, then := range []state{queued, ended} {
		require.Equal(t, consulting, r.State)
		assert.Equal(t, keytable.Lookup, r.Op.Verb)
		r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Absent})
		require.Equal(t, then, r.State)
		s.run(5)
	}
	assert.Equal(t, fleet.RefusedExpired, r.End.Refusal)
	_, due := r.Farewell()
	assert.False(t, due)
}

func TestAWaitingRepeatFindsItsKeysAnswerBeforeThatLapses(t *testing.T) {
	s := newWaitingSite(heldBack)
	r := s.send("a", attempt.Spec{MayWaitS: 3600, Key: wire.Key{2}})
	r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Absent})
	replies := []keytable.Result{{Outcome: keytable.Unknown}, {Outcome: keytable.Held, Record: keytable.Record{Run: 7, Finished: true}}}
	for lapsesS := s.nowS + keytable.KeepS; s.nowS < lapsesS && r.State == queued; s.run(5) {
		require.Equal(t, 1, s.Queues.Backlog())
		if r.StillWaiting(s.nowS); r.State == consulting {
			r.Consulted(s.nowS, replies[0])
			replies = replies[1:]
		}
	}
	assert.Equal(t, attaching, r.State, "a table that does not answer once ends no wait")
	assert.Zero(t, s.Queues.Backlog())
	assert.Zero(t, s.proposals)
}

func TestARequestThatKeepsFindingNoRoomLooksItsKeyUpToo(t *testing.T) {
	s := newWaitingSite(nil)
	s.refusal = fleet.RefusedBatch
	r := s.send("a", attempt.Spec{MayWaitS: 3600, Key: wire.Key{2}})
	r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Absent})
	s.run(keytable.KeepS / 2)
	assert.Equal(t, consulting, r.State)
}

func TestAWaitingRequestThatMayHaveMissedItsKeysAnswerIsRefused(t *testing.T) {
	for _, thenWaiting := range []*plan.Waiting{nil, heldBack} {
		s := newWaitingSite(heldBack)
		r := s.send("a", attempt.Spec{MayWaitS: 3600, Key: wire.Key{2}})
		r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Absent})
		for range 2 {
			s.run(50)
			r.StillWaiting(s.nowS)
			r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Unknown})
		}
		s.run(keytable.KeepS - 99)
		s.waiting = thenWaiting
		s.run(1)
		r.StillWaiting(s.nowS)
		assert.Equal(t, wire.Unavailable, r.End.Outcome)
		assert.Zero(t, s.proposals+s.Queues.Backlog())
	}
}

func TestRequestsLeaveTheQueueWhenTheirClientOrTheirRouterDoes(t *testing.T) {
	s := newWaitingSite(heldBack)
	spec := attempt.Spec{MayWaitS: 60}
	gone, crowded, kept := s.send("a", spec), s.send("a", spec), s.send("a", spec)
	gone.Cancel()
	crowded.NoSpace(s.nowS)
	assert.Equal(t, fleet.RefusedBacklog, crowded.End.Refusal)
	assert.Equal(t, 1, s.Queues.Backlog())
	s.Leaving = true
	s.run(queue.TickS)
	assert.Equal(t, wire.Unavailable, kept.End.Outcome)
	assert.Equal(t, wire.Unavailable, s.send("a", spec).End.Outcome)
	assert.Equal(t, streaming, s.send("b", attempt.Spec{}).State)
	assert.Zero(t, s.Queues.Backlog())
}

func TestKeysShareWhatStartsByItsWorkAndTheirPriority(t *testing.T) {
	s := newWaitingSite(heldBack)
	for range 1000 {
		s.send("low", attempt.Spec{MayWaitS: 600, PromptTokens: 1000, Tenant: admit.Tenant{Rank: 1}})
		s.send("long", attempt.Spec{MayWaitS: 600, PromptTokens: 4000})
		s.send("short", attempt.Spec{MayWaitS: 600, PromptTokens: 1000})
	}
	s.run(60)
	s.waiting = &plan.Waiting{Paced: true, Share: 0.01}
	s.run(10)
	work := func(key string, promptTokens float64) float64 {
		return float64(s.started[key]) * plan.Cost(promptTokens, float64(s.Report().Waiting.Backlog[0].AnswerTokens/s.Report().Waiting.Backlog[0].Requests))
	}
	assert.Zero(t, s.started["low"])
	assert.InEpsilon(t, work("long", 4000), work("short", 1000), 0.05)
	assert.InDelta(t, 300, s.started["long"]+s.started["short"], 60, "a hundredth of the backlog's work each second")
}

func TestAFullPoolIsAskedByFewAndThenDrainsTheBacklog(t *testing.T) {
	s := newWaitingSite(nil)
	s.refusal = fleet.RefusedBatch
	for range 1000 {
		s.send("a", attempt.Spec{MayWaitS: 600})
	}
	s.run(1)
	s.proposals = 0
	s.run(10)
	assert.Equal(t, 1000, s.Queues.Backlog())
	assert.Less(t, s.proposals, 4000)
	s.refusal = fleet.Admitted
	s.run(3)
	assert.Equal(t, 1000, s.started["a"])
}

func TestWithNoControllerTheBacklogFollowsTheSchedule(t *testing.T) {
	s := newWaitingSite(&plan.Waiting{Paced: true, CatchUpPerS: 10_000})
	open := []float32{1}
	s.schedule = &plan.Schedule{Groups: make([]uint8, 3), Stages: []plan.Stage{
		{CommandID: "c", Open: open, WaitShare: 1}, {AtS: 30, CommandID: "c", Open: open, WaitShare: 1}, {AtS: 31, Open: open},
	}}
	for range 100 {
		s.send("a", attempt.Spec{MayWaitS: 600, PromptTokens: 5000})
	}
	s.run(60)
	s.leaderless = true
	s.run(29)
	assert.Zero(t, s.started["a"])
	s.run(12)
	assert.InDelta(t, 17, s.started["a"], 5, "at the rate that the last plan allowed")
	s.run(60)
	assert.Equal(t, 100, s.started["a"])
}

func TestWithNoControllerANewBatchWaitsOutACut(t *testing.T) {
	for openShare, wantStarted := range map[float32]int{0.9: 0, 1: 100} {
		s := newWaitingSite(nil)
		s.schedule = &plan.Schedule{Groups: make([]uint8, 3), Stages: []plan.Stage{
			{CommandID: "c", Open: []float32{openShare}}, {AtS: 30, CommandID: "c", Open: []float32{openShare}}, {AtS: 31, Open: []float32{1}},
		}}
		s.run(1)
		s.leaderless = true
		s.run(5)
		for range 100 {
			s.send("a", attempt.Spec{MayWaitS: 600})
		}
		s.run(20)
		assert.Equal(t, wantStarted, s.started["a"], "a ceiling that closes nothing holds none back")
		s.run(20)
		assert.Equal(t, 100, s.started["a"])
	}
}

func TestInACutWaitingWorkStandsAsideWhileAMovedAnswerIsReadAgain(t *testing.T) {
	for _, cut := range []bool{true, false} {
		s := newWaitingSite(&plan.Waiting{Paced: true, Share: 0.01, Cut: cut})
		moved := s.send("chat", attempt.Spec{PromptTokens: 8000})
		for range 200 {
			s.send("batch", attempt.Spec{PromptTokens: 100, MayWaitS: 600})
		}
		startsIn := func(forS float64) int {
			before := s.started["batch"]
			s.run(forS)
			return s.started["batch"] - before
		}
		require.Positive(t, startsIn(2))
		moved.Failed(s.nowS, event.Failure{Cause: fleet.CauseEngineFailed}, event.Progress{})
		for moved.State == pausing {
			moved.Woke(s.nowS)
		}
		s.answer(moved)
		assert.Equal(t, cut, startsIn(fleet.RecoveryGapS/2) == 0)
		assert.Positive(t, startsIn(fleet.RecoveryGapS), "and no longer than the recovery gap")
	}
}
