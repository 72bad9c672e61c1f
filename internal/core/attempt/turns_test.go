package attempt_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/attempt/queue"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

var job = attempt.Spec{MayWaitS: 3600, PromptTokens: 1000}

func (s *waitingSite) sendBatch(key string, count int, spec attempt.Spec) {
	for range count {
		s.send(key, spec)
	}
}

func TestABatchGetsItsShareBesideKeysThatSendOneJobAtATime(t *testing.T) {
	for _, renames := range []int{0, 1} {
		s := newWaitingSite(&plan.Waiting{Paced: true, Share: 0.02})
		s.sendBatch("batch", 500, job)
		singles, sent := make([]*request, 9), 0
		for range 600 {
			for i, r := range singles {
				if r == nil || r.State != queued {
					sent++
					singles[i] = s.send(fmt.Sprint(i, renames*sent), job)
				}
			}
			s.run(queue.TickS)
		}
		require.Greater(t, sent, 100)
		assert.InEpsilon(t, sent/len(singles), s.started["batch"], 0.25, "renames %d", renames)
	}
}

func TestAKeyThatComesWhileAHigherPriorityIsServedIsNotBehindItsEquals(t *testing.T) {
	s, low := newWaitingSite(heldBack), job
	low.Tenant = admit.Tenant{Rank: 1}
	s.sendBatch("early", 200, low)
	s.sendBatch("high", 200, job)
	s.waiting = &plan.Waiting{Paced: true, Share: 0.05}
	for s.started["high"] < 100 {
		s.run(queue.TickS)
	}
	s.sendBatch("late", 200, low)
	for s.started["early"] < 50 {
		s.run(queue.TickS)
	}
	assert.InDelta(t, s.started["early"], s.started["late"], 2)
}

func TestWorkThatWasNeverDoneHoldsUpNoOtherJob(t *testing.T) {
	for name, end := range map[string]func(*request, float64){
		"cancelled": func(r *request, _ float64) { r.Cancel() },
		"rejected": func(r *request, nowS float64) {
			r.Failed(nowS, event.Failure{Cause: fleet.CauseRejected, Explained: true, PastContext: true}, event.Progress{})
		},
	} {
		s := newWaitingSite(heldBack)
		s.sendBatch("jobs", 100, job)
		s.run(30)
		s.waiting = &plan.Waiting{Paced: true, Share: 0.02}
		large := s.send("other", attempt.Spec{MayWaitS: 3600, PromptTokens: 4_000_000, Choices: 128, AgeS: 5})
		s.waiting.Share = 1e-6
		for large.State == queued {
			s.run(queue.TickS)
			s.waiting.Share *= 1.5
		}
		end(large, s.nowS)
		require.Equal(t, ended, large.State, name)
		s.waiting.Share = 0.02
		s.run(1)
		before := s.started["jobs"]
		s.run(5)
		assert.InDelta(t, 9, s.started["jobs"]-before, 3, name)
	}
}

func TestAJobThatLeavesUnstartedIsNoDemand(t *testing.T) {
	s := newWaitingSite(heldBack)
	s.sendBatch("jobs", 10, job)
	large := s.send("other", attempt.Spec{MayWaitS: 3600, PromptTokens: 4_000_000})
	s.run(1)
	large.Cancel()
	arriving := s.Report().Waiting.Arriving[0]
	assert.InEpsilon(t, job.PromptTokens, arriving.PromptTokens/arriving.Requests, 0.2)
}

func TestACutsBacklogStartsEvenIfNoPlanSpeaksOfItAgain(t *testing.T) {
	for _, catchUpPerS := range []float32{0, 10_000} {
		s := newWaitingSite(&plan.Waiting{Paced: true, Cut: true, CatchUpPerS: catchUpPerS})
		s.schedule = &plan.Schedule{Groups: make([]uint8, 3), Stages: []plan.Stage{{CommandID: "c", Open: []float32{1}}}}
		s.sendBatch("jobs", 100, job)
		s.run(30)
		s.waiting = nil
		s.run(30)
		s.schedule = nil
		s.run(4)
		assert.Zero(t, s.started["jobs"], "not in the cut, nor before a new leader has heard of it")
		s.run(3)
		assert.True(t, catchUpPerS == 0 || s.started["jobs"] < 30, "it keeps to the last plan's pace")
		s.run(30)
		assert.Equal(t, 100, s.started["jobs"])
	}
}

func TestRoomInAFullPoolGoesToAKeysOldestJob(t *testing.T) {
	for ticks := range 10 {
		s, repeat := newWaitingSite(nil), job
		s.refusal = fleet.RefusedBatch
		s.sendBatch("jobs", 30, job)
		repeat.Repeated, repeat.AgeS = true, 20
		oldest := s.send("jobs", repeat)
		s.run(2 + float64(ticks)*queue.TickS)
		s.Queues.Tick(s.nowS + queue.TickS)
		require.NotEmpty(t, s.called)
		assert.Equal(t, oldest.AgeS, s.called[0].AgeS, ticks)
	}
}

func TestAWaitingJobFollowsAnEditOfItsClass(t *testing.T) {
	calledAs := func(class *fleet.Class) (*waitingSite, *request) {
		s := newWaitingSite(heldBack)
		r := s.send("jobs", job)
		s.SetPlan(plan.Held{MadeAtS: s.nowS, Plan: &plan.Plan{Version: plan.Version{Seq: 99}}})
		s.Queues.Tick(s.nowS)
		require.Len(t, s.called, 1)
		r.CalledAs(s.nowS, class, "")
		return s, r
	}
	class := fleet.DefaultClasses()[0]
	class.Name = "batch"
	_, renamed := calledAs(&class)
	assert.Equal(t, "batch", renamed.Proposal.Class)

	class.Pools = []fleet.Pool{fleet.Small}
	s, moved := calledAs(&class)
	assert.Equal(t, queued, moved.State, "its turn was for another pool")
	assert.Equal(t, "batch", s.Report().Waiting.Backlog[0].Class)

	s, removed := calledAs(nil)
	assert.True(t, removed.End.Refused())
	assert.Zero(t, s.Queues.Backlog())
}

func TestEachOfATenantsJobsWaitsAtItsOwnPriority(t *testing.T) {
	s, normal, low := newWaitingSite(heldBack), job, job
	normal.Tenant, low.Tenant = admit.Tenant{Rank: 1}, admit.Tenant{Rank: 2}
	s.sendBatch("a", 60, low)
	s.sendBatch("b", 10, normal)
	s.run(1)
	high := s.send("a", job)
	s.waiting = &plan.Waiting{Paced: true, Share: 0.02}
	for s.started["b"] < 9 {
		s.run(queue.TickS)
	}
	assert.NotEqual(t, queued, high.State)
	assert.Equal(t, 1, s.started["a"])
}

func TestRoomInAFullPoolGoesToTheHighestPriority(t *testing.T) {
	for _, key := range []string{"jobs", "other"} {
		for ticks := range 10 {
			s, low := newWaitingSite(nil), job
			s.refusal, low.Tenant = fleet.RefusedBatch, admit.Tenant{Rank: 1}
			s.sendBatch("jobs", 30, low)
			s.run(1)
			high := s.send(key, attempt.Spec{MayWaitS: job.MayWaitS, PromptTokens: 5 * job.PromptTokens})
			s.run(2 + float64(ticks)*queue.TickS)
			s.Queues.Tick(s.nowS + queue.TickS)
			require.NotEmpty(t, s.called)
			assert.Equal(t, high.Tenant, s.called[0].Tenant, "%s, %d", key, ticks)
		}
	}
}

// lowTurnsBeside counts how many of 30 low jobs have a turn within 3 s, beside high jobs that never find room.
func lowTurnsBeside(highJobs int) int {
	s, low := newWaitingSite(nil), job
	s.refusal, low.Tenant = fleet.RefusedBatch, admit.Tenant{Rank: 1}
	s.sendBatch("jobs", 30, low)
	s.sendBatch("high", highJobs, job)
	s.run(2)
	lowTurns := 0
	for range 60 {
		s.nowS, s.called = s.nowS+queue.TickS, nil
		s.Queues.Tick(s.nowS)
		for _, r := range s.called {
			if r.Tenant.Rank > low.Tenant.Rank { // a request that can wait is ranked one lower
				lowTurns++
			} else {
				r.NoSpaceYet(s.nowS)
			}
		}
	}
	return lowTurns
}

func TestHigherJobsThatFitNowhereLeaveLowerOnesTurns(t *testing.T) {
	assert.Equal(t, 30, lowTurnsBeside(5))
	assert.Equal(t, 30, lowTurnsBeside(10))
}

func TestManyHigherJobsThatFitNowhereLeaveLowerOnesTurns(t *testing.T) {
	for _, highJobs := range []int{12, 20} {
		assert.Equal(t, 30, lowTurnsBeside(highJobs), "beside %d", highJobs)
	}
}

// serveTick gives out one tick's turns. Gates have room for the requests that fits accepts.
func (s *waitingSite) serveTick(fits func(*request) bool) {
	s.nowS += queue.TickS
	s.Queues.Tick(s.nowS)
	for _, r := range s.called {
		if s.refusal = fleet.RefusedBatch; fits(r) {
			s.refusal = fleet.Admitted
		}
		r.Called(s.nowS)
		s.answer(r)
	}
	s.called = nil
}

func TestJobsThatNoGateTakesLeaveTheRoomAndThePowerToLowerOnes(t *testing.T) {
	for _, waiting := range []*plan.Waiting{nil, {Paced: true, Share: 1}} {
		for _, highKeys := range []int{1, 20} {
			s, wide, low := newWaitingSite(waiting), job, job
			s.refusal, wide.Choices, wide.PromptTokens, low.Tenant = fleet.RefusedBatch, 64, 100_000, admit.Tenant{Rank: 1}
			for at := range 200 {
				s.send(fmt.Sprint("high", at%highKeys), wide)
			}
			s.sendBatch("jobs", 100, low)
			s.run(5)
			for range 40 {
				s.serveTick(func(r *request) bool { return r.Choices < 64 })
			}
			assert.Equal(t, 100, s.started["jobs"], "%v, %d keys", waiting, highKeys)
		}
	}
}

func TestLowerJobsTakeNoRoomThatAHigherBacklogCouldUse(t *testing.T) {
	for _, freedATick := range []float64{0.05, 0.5, 3} {
		s, low, places := newWaitingSite(nil), job, 0.0
		s.refusal, low.Tenant = fleet.RefusedBatch, admit.Tenant{Rank: 1}
		s.sendBatch("jobs", 100, low)
		s.sendBatch("high", 1000, job)
		s.run(2)
		for s.started["high"] < 10+int(100*freedATick) {
			s.SetPlan(plan.Held{MadeAtS: s.nowS, Plan: &plan.Plan{Version: plan.Version{Seq: s.ticks + 1}}})
			places += freedATick
			s.serveTick(func(*request) bool {
				fits := places >= 1
				if fits {
					places--
				}
				return fits
			})
		}
		assert.LessOrEqual(t, s.started["jobs"], 1, "%v places a tick", freedATick)
	}
}

// A pool of 20 places serves jobs for 3 to 6 s. Each high one needs 8, which only the end of several low ones can free.
func TestLowerJobsLetRoomGatherForLargerHigherOnes(t *testing.T) {
	for heldPlaces, want := range map[int]string{0: "high", 15: "jobs"} {
		s, wide, low := newWaitingSite(nil), job, job
		s.refusal, wide.Choices, low.Choices, low.Tenant = fleet.RefusedBatch, 8, 1, admit.Tenant{Rank: 1}
		s.sendBatch("jobs", 1000, low)
		free, endsS := 20-heldPlaces, map[*request]float64{}
		for tick := range 1600 {
			if tick == 200 {
				s.refusal = fleet.RefusedBatch
				s.sendBatch("high", 40, wide)
				clear(s.started)
			}
			for r, endS := range endsS {
				if s.nowS > endS {
					r.Cancel()
					free += r.Choices
					delete(endsS, r)
				}
			}
			s.serveTick(func(r *request) bool {
				if r.Choices > free {
					return false
				}
				free, endsS[r] = free-r.Choices, s.nowS+3+float64((tick+free)%4)
				return true
			})
		}
		assert.Greater(t, s.started[want], 20, "%v, with %d places held by others", s.started, heldPlaces)
	}
}

func TestAJobThatLacksItsKeysMemoryTakesNoOtherKeysTurn(t *testing.T) {
	s, low := newWaitingSite(nil), job
	s.refusal, low.Tenant = fleet.RefusedBatch, admit.Tenant{Rank: 1}
	s.sendBatch("jobs", 30, low)
	high := s.send("other", job)
	s.run(2)
	s.Queues.Tick(s.nowS + queue.TickS)
	require.Equal(t, high.Tenant, s.called[0].Tenant)
	high.NoSpaceYet(s.nowS + queue.TickS)
	s.called = nil
	s.Queues.Tick(s.nowS + 2*queue.TickS)
	require.NotEmpty(t, s.called)
	assert.NotEqual(t, high.Tenant, s.called[0].Tenant)
}
