package attempt_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

var engineFull = event.Failure{Cause: fleet.CauseOverloaded, Unstarted: true}

func TestARequestIsRefusedOnceEveryEngineHasSaidThatItIsFull(t *testing.T) {
	for seed := range uint64(20) {
		s := newSite(1+int(seed%8), seed)
		r := s.begin(attempt.Spec{PromptTokens: 100})
		gates := s.failAlways(r, engineFull, 0)
		assert.Equal(t, wire.Overloaded, r.End.Outcome)
		assert.Zero(t, s.Reach.Down(), "no gate is shunned")
		slices.Sort(gates)
		assert.Len(t, gates, len(s.roster.Members))
		assert.Equal(t, gates, slices.Compact(slices.Clone(gates)), "each is asked once")
	}
}

func TestASearchTellsEachGateOfTheOthersOverdueAnswers(t *testing.T) {
	s := newSite(4, 1)
	r := s.begin(attempt.Spec{PromptTokens: 100})
	asked, proposals := map[string]bool{}, 0
	for r.State == proposing {
		round := r.unreplied()
		for _, p := range round {
			others := float32(len(asked))
			if asked[p.Gate.Name] {
				others--
			}
			assert.Equal(t, admit.Overdue{Answers: 3 * others, Usual: others}, p.Proposal.Peers)
		}
		for _, p := range round {
			asked[p.Gate.Name], proposals = true, proposals+1
			r.Replied(s.nowS, &wire.Reply{Refusal: fleet.RefusedMemory, Overdue: admit.Overdue{Answers: 3, Usual: 1}})
		}
	}
	assert.Greater(t, proposals, len(asked), "some were asked twice")

	assert.Equal(t, admit.Overdue{Answers: 9, Usual: 3}, s.begin(attempt.Spec{PromptTokens: 100}).Proposal.Peers, "the next request tells of them too")
	s.nowS++
	assert.Zero(t, s.begin(attempt.Spec{PromptTokens: 100}).Proposal.Peers)
}

// The other gate is full only of requests that are about to find its engine dead.
func TestARequestThatNoEngineGotIsRefusedOnceItsPoolProvesDead(t *testing.T) {
	for _, unstarted := range []bool{true, false} {
		s := newSite(2, 1)
		r := s.begin(attempt.Spec{PromptTokens: 100})
		s.reply(r, fleet.Admitted)
		r.Failed(s.nowS, event.Failure{Cause: fleet.CauseEngineFailed, Unstarted: unstarted}, event.Progress{})
		for _, refusal := range []fleet.Refusal{fleet.RefusedBatch, fleet.RefusedDown} {
			if r.State == pausing {
				s.nowS += r.Wait.LeastS
				r.Woke(s.nowS)
			}
			for r.State == proposing {
				s.reply(r, refusal)
			}
		}
		require.Equal(t, unstarted, r.State == withdrawing)
		if unstarted {
			r.Withdrawn(s.nowS, false)
			for r.State == proposing {
				s.reply(r, fleet.RefusedDown)
			}
			assert.Equal(t, pausing, r.State, "a client that has had a 200 is owed the wait")
		}
	}
}

func TestARequestFindsTheOneEngineThatIsNotFull(t *testing.T) {
	for seed := range uint64(40) {
		s := newSite(32, seed)
		r := s.begin(attempt.Spec{PromptTokens: 100})
		var progress event.Progress
		if moved := seed%2 == 1; moved {
			progress = event.Progress{Model: &big, Tokens: 50}
			s.reply(r, fleet.Admitted)
			r.Advanced(s.nowS)
			r.Failed(s.nowS, event.Failure{Cause: fleet.CauseEngineFailed}, progress)
		}
		for r.State == proposing && r.Gate.Name != "gate-5" {
			s.reply(r, fleet.Admitted)
			s.nowS += 0.003
			r.Failed(s.nowS, engineFull, progress)
		}
		assert.Equal(t, proposing, r.State, "seed %d", seed)
	}
}

func TestFullEnginesDoNotUseUpTheTimeForAFirstToken(t *testing.T) {
	s := newSite(32, 1)
	r := s.begin(attempt.Spec{PromptTokens: 100})
	for r.State == proposing {
		assert.LessOrEqual(t, s.nowS+r.Proposal.FirstLeftS, r.Status().ArrivedS+r.Class.FirstTokenS(100), "its target still holds")
		s.reply(r, fleet.Admitted)
		s.nowS += 0.1
		r.Failed(s.nowS, engineFull, event.Progress{})
	}
	assert.Equal(t, withdrawing, r.State)
	assert.Less(t, s.nowS-r.Status().ArrivedS, 0.7)
}

// One gate of two was found stopping or stopped a moment ago, and is back. Now the other is stopping, or full.
func TestAGateThatHasRestartedIsAskedBeforeARefusal(t *testing.T) {
	stopping := wire.Reply{Refusal: fleet.RefusedDown, Draining: true}
	for name, c := range map[string]struct {
		fail   func(s *site, r *request)
		silent bool
	}{
		"it was stopping": {func(s *site, r *request) { r.Replied(s.nowS, &stopping) }, false},
		"it had stopped":  {func(s *site, r *request) { r.Unanswered(s.nowS, reach.DialRefused) }, false},
		"it was silent":   {func(s *site, r *request) { r.Unanswered(s.nowS, reach.NoReply) }, true},
	} {
		for _, other := range []wire.Reply{stopping, {Refusal: fleet.RefusedBatch}} {
			s := newSite(2, 1)
			earlier := s.begin(attempt.Spec{PromptTokens: 100})
			restarted := earlier.Gate
			c.fail(s, earlier)
			s.nowS += 0.3

			r := s.begin(attempt.Spec{PromptTokens: 100})
			require.NotEqual(t, restarted, r.Gate, name)
			for r.State == proposing && r.Gate != restarted {
				r.Replied(s.nowS, &other)
			}
			assert.Equal(t, !c.silent || other.Draining, r.State == proposing, name)
		}
	}
}

func TestAMovedAnswerThatEveryEngineTurnsDownEndsAfterTenMinutes(t *testing.T) {
	s := newSite(2, 1)
	r, progress := s.begin(attempt.Spec{PromptTokens: 100}), event.Progress{Model: &big, Tokens: 50}
	s.reply(r, fleet.Admitted)
	r.Advanced(s.nowS)
	r.Failed(s.nowS, event.Failure{Cause: fleet.CauseEngineFailed}, progress)
	for r.State != ended && s.nowS < r.Status().ArrivedS+700 {
		s.nowS += 0.2
		if r.State == pausing {
			r.Woke(s.nowS)
			continue
		}
		s.reply(r, fleet.Admitted)
		r.Failed(s.nowS, engineFull, progress)
	}
	assert.Equal(t, wire.Interrupted, r.End.Outcome)
	assert.InDelta(t, 600, s.nowS-r.Status().ArrivedS, 5)
}
