package attempt_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/attempt/local"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// site is a router, and a clock. Each of its gates has one large instance.
type site struct {
	*attempt.Router
	nowS   float64
	runs   wire.RunID
	roster plan.Roster
}

func (*site) Strained() bool               { return false }
func (*site) GateStrained(reach.Gate) bool { return false }
func (*site) OwnLagS() float64             { return 0 }
func (*site) Lost(reach.Gate) bool         { return false }
func (*site) Linked(reach.Gate) bool       { return true }
func (*site) Refuses() bool                { return false }
func (*site) DelayS() float64              { return 0 }
func (s *site) AwakeS() float64            { return s.nowS }

var big = wire.Model{Pool: fleet.Large, Name: "big"}

var bigInstance = plan.Instance{Pool: big.Pool, Model: big.Name, Profile: model.Profile{ContextTokens: 8192}}

func newSite(gates int, seed uint64) *site {
	s, roster := &site{nowS: 1}, plan.Roster{Numbering: 1}
	for i := range gates {
		roster = roster.Join(plan.Gate{Name: fmt.Sprint("gate-", i), Instances: []plan.Instance{bigInstance}})
	}
	s.Router = attempt.NewRouter(local.Settings{
		Placer: local.ShippedPlacer{Placer: place.New(seed)}, Senses: s, Seed: seed,
	})
	s.roster = roster
	s.SetRoster(roster)
	return s
}

func (s *site) begin(spec attempt.Spec) *request {
	spec.Class = &fleet.DefaultClasses()[0]
	r := &request{Spec: spec}
	r.Begin(s.nowS, s.Router, event.Progress{})
	return r
}

func (s *site) reply(r *request, refusal fleet.Refusal) {
	s.runs++
	r.Replied(s.nowS, &wire.Reply{Refusal: refusal, Run: s.runs, Model: big})
}

// failAlways admits the request everywhere and ends each run in the same way. It returns the gates that ran it.
func (s *site) failAlways(r *request, failure event.Failure, tokens int) (gates []string) {
	for r.State != ended && len(gates) < 20 {
		switch r.State {
		case proposing:
			s.reply(r, fleet.Admitted)
		case streaming:
			var progress event.Progress
			if gates = append(gates, r.Gate.Name); tokens > 0 {
				r.Advanced(s.nowS)
				progress = event.Progress{Model: &big, Tokens: tokens * len(gates)}
			}
			r.Failed(s.nowS, failure, progress)
		case pausing:
			s.nowS += r.Wait.LeastS
			r.Woke(s.nowS)
		default:
			r.Withdrawn(s.nowS, true)
		}
	}
	return gates
}

func TestHowOftenARequestRunsWhenEveryEngineFailsIt(t *testing.T) {
	for name, c := range map[string]struct {
		failure event.Failure
		tokens  int
		runs    int
		outcome wire.Outcome
	}{
		"a 400":                             {event.Failure{Cause: fleet.CauseRejected, Explained: true}, 0, 1, wire.Rejected},
		"too long for any":                  {event.Failure{Cause: fleet.CauseRejected, Explained: true, PastContext: true}, 0, 1, wire.Rejected},
		"a 500":                             {event.Failure{Cause: fleet.CauseErrored, Explained: true}, 0, 2, wire.Rejected},
		"a 500 in mid-answer":               {event.Failure{Cause: fleet.CauseErrored, Explained: true}, 1, 2, wire.Rejected},
		"closed unread":                     {event.Failure{Cause: fleet.CauseErrored}, 0, 2, wire.Rejected},
		"closed in output that is held":     {event.Failure{Cause: fleet.CauseErrored, Worked: true}, 0, 6, wire.Failed},
		"closed after one more token":       {event.Failure{Cause: fleet.CauseErrored}, 1, 6, wire.Failed},
		"closed after more tokens":          {event.Failure{Cause: fleet.CauseErrored}, 4, 20, wire.Cancelled},
		"it crashes them after a token":     {event.Failure{Cause: fleet.CauseEngineFailed}, 1, 6, wire.Failed},
		"it crashes them after more tokens": {event.Failure{Cause: fleet.CauseEngineFailed}, 50, 6, wire.Failed},
		"it hangs them after more tokens":   {event.Failure{Cause: fleet.CauseEngineSilent}, 50, 6, wire.Failed},
		"it crashes them":                   {event.Failure{Cause: fleet.CauseEngineFailed}, 0, 6, wire.Failed},
		"they were dead beforehand":         {event.Failure{Cause: fleet.CauseEngineFailed, Unstarted: true}, 0, 12, wire.Unavailable},
	} {
		for seed := range uint64(20) {
			s := newSite(1+int(seed%3), seed)
			r := s.begin(attempt.Spec{PromptTokens: 100})
			gates := s.failAlways(r, c.failure, c.tokens)
			r.Cancel()
			assert.Equal(t, c.outcome, r.End.Outcome, name)
			assert.Zero(t, s.Reach.Down(), "%s: no gate is shunned", name)
			if seed%3 == 0 && c.failure.Unstarted {
				assert.Len(t, gates, 1, "%s: there is no other to ask", name)
			} else if assert.Len(t, gates, c.runs, name) && c.runs == 2 && seed%3 > 0 {
				assert.NotEqual(t, gates[0], gates[1], name)
			}
		}
	}
}

func TestALongAnswerOutlivesAnyNumberOfEnginesThatEachServeItForAWhile(t *testing.T) {
	s := newSite(3, 1)
	r := s.begin(attempt.Spec{PromptTokens: 100})
	for run := 1; run <= 20; run++ {
		require.Equal(t, proposing, r.State)
		s.reply(r, fleet.Admitted)
		s.nowS += 61
		r.Advanced(s.nowS)
		r.Failed(s.nowS, event.Failure{Cause: fleet.CauseEngineFailed}, event.Progress{Model: &big, Tokens: 2000 * run})
	}
}

func TestAClientThatHasWaitedLongIsNotKeptWaitingForItsOldRun(t *testing.T) {
	for waitedS, wantS := range map[float64]float64{0: reach.SilenceS, 1.2: 0.9, 2.4: 0.3, 2.9: reach.PromptS, 10: reach.SilenceS} {
		s := newSite(5, 1)
		r := s.begin(attempt.Spec{Key: wire.Key{1}, Repeated: true, WaitedS: waitedS})
		r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Done, Record: keytable.Record{Run: 9, Turn: 1}})
		require.Equal(t, attaching, r.State)
		assert.InDelta(t, wantS, r.Wait.MostS, 1e-9, "after %v s", waitedS)
	}
}

// step answers a request's state at random, and reports whether an engine may have started it.
func (s *site) step(r *request, random *rand.Rand) (worked bool) {
	s.nowS += 0.2 * random.Float64()
	heads := random.IntN(2) == 0
	switch r.State {
	case entering:
		r.Entered(s.nowS, random.IntN(5) > 0)
	case proposing:
		if heads {
			s.reply(r, fleet.Refusal(random.IntN(2)*random.IntN(fleet.RefusalCount)))
		} else {
			r.Unanswered(s.nowS, reach.Symptom(random.IntN(3)))
		}
	case consulting:
		record := keytable.Record{Run: r.Op.Run, Place: " gate-0", Turn: uint16(1 + random.IntN(2)), AgeS: uint32(random.IntN(20))}
		if heads || record.Run == 0 {
			record.Run, record.Finished = 1<<40+wire.RunID(random.IntN(4)), random.IntN(4) == 0
		}
		r.Consulted(s.nowS, keytable.Result{Outcome: keytable.Outcome(random.IntN(int(keytable.Invalid))), Record: record})
	case attaching:
		fates := []wire.Fate{wire.Joined, wire.Joined, wire.Void, wire.Diverged, wire.Lost, wire.Held}
		r.Attached(s.nowS, wire.Attached{Fate: fates[random.IntN(len(fates))]})
	case streaming:
		failure := event.Failure{Cause: fleet.Causes[random.IntN(len(fleet.Causes))], Unstarted: random.IntN(4) == 0}
		if heads && !failure.Unstarted {
			r.Finished()
		} else {
			r.Failed(s.nowS, failure, event.Progress{})
		}
		return !failure.Unstarted
	case pausing:
		r.Woke(s.nowS + r.Wait.LeastS)
	case checkingClient:
		r.ClientChecked(s.nowS, heads)
	default:
		r.Withdrawn(s.nowS, heads)
	}
	return false
}

func TestWhateverHappensARequestEndsAndIsNeverRefusedAfterWork(t *testing.T) {
	seen := map[wire.Outcome]int{}
	for seed := range uint64(3000) {
		random, s := rand.New(rand.NewPCG(seed, 1)), newSite(int(seed%6), seed)
		spec := attempt.Spec{Cap: random.IntN(2), Key: wire.Key{byte(random.IntN(2))}}
		spec.Repeated = spec.Keyed() && random.IntN(2) == 0
		r, worked := s.begin(spec), false
		for steps := 0; r.State != ended; steps++ {
			require.Less(t, steps, 10_000, "seed %d", seed)
			require.True(t, r.State != streaming || r.Accepted(), "seed %d", seed)
			require.True(t, r.State != attaching || len(r.open) == 0, "seed %d: a proposal was left open", seed)
			require.True(t, r.State != proposing || len(r.unreplied()) > 0, "seed %d: it waits for no reply", seed)
			worked = s.step(r, random) || worked
			s.Reach.Tick()
		}
		seen[r.End.Outcome]++
		require.False(t, worked && r.End.Refused(), "seed %d", seed)
		require.Empty(t, r.open, "seed %d", seed)
	}
	for _, outcome := range []wire.Outcome{wire.Completed, wire.Overloaded, wire.Unavailable, wire.Rejected, wire.Interrupted} {
		assert.Positive(t, seen[outcome], "outcome %d", outcome)
	}
}

func TestAnAnswerThatLeavesASlowedEngineKeepsItsOwnDeadline(t *testing.T) {
	for cause, leftS := range map[fleet.Cause]float64{fleet.CauseEngineSlow: 0.4, fleet.CauseStalled: 2.4} {
		s := newSite(3, 1)
		r := s.begin(attempt.Spec{PromptTokens: 100})
		s.reply(r, fleet.Admitted)
		r.Failed(s.nowS+0.6, event.Failure{Cause: cause}, event.Progress{})
		assert.InDelta(t, leftS, r.Proposal.FirstLeftS, 0.05, cause)
	}
}

func TestASearchGoesOnAmongInstancesThatThePlanWronglyCountsAsDown(t *testing.T) {
	for refusal, proposals := range map[fleet.Refusal]int{fleet.RefusedDown: 2, fleet.RefusedPrefill: 4} {
		s := newSite(20, 1)
		s.SetPlan(plan.Held{Plan: &plan.Plan{Numbering: 1, Roles: slices.Repeat([]plan.Role{plan.Out}, 20)}, MadeAtS: s.nowS})
		r, made := s.begin(attempt.Spec{PromptTokens: 100}), 0
		for ; r.State == proposing && made < 4; made++ {
			s.reply(r, refusal)
		}
		assert.Equal(t, proposals, made, refusal)
	}
}
