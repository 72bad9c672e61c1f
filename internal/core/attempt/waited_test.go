package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

func TestAWaitThatANewRequestClaimsLeavesItTimeForABusyInstance(t *testing.T) {
	s := newSite(3, 1)
	for _, waitedS := range []float64{0.5, 0.8} {
		r := s.begin(attempt.Spec{WaitedS: waitedS})
		assert.Greater(t, r.Proposal.FirstLeftS, 0.6*r.Class.FirstS, waitedS)
		s.reply(r, fleet.Admitted)
		r.Delivered(s.nowS+0.6, 0, 1, 0, false)
		assert.True(t, r.Status().Late, "status counts all of a wait of %g s", waitedS)
	}
}

func TestNoClaimedWaitGivesANewRequestLessTimeThanABusyInstanceNeeds(t *testing.T) {
	s := newSite(3, 1)
	for _, promptTokens := range []int{0, 2000, 8000} {
		usualS := s.begin(attempt.Spec{PromptTokens: promptTokens}).Proposal.FirstLeftS
		for waitedS := 0.01; waitedS < 4e6; waitedS *= 1.05 {
			r := s.begin(attempt.Spec{WaitedS: waitedS, PromptTokens: promptTokens})
			if r.State == ended {
				require.Equal(t, wire.Overloaded, r.End.Outcome)
				continue
			}
			require.Greater(t, r.Proposal.FirstLeftS, 0.6*usualS, "%d tokens, after %g s", promptTokens, waitedS)
		}
	}
}

func TestARequestThatBusyRoutersHaveKeptTooLongIsRefusedAndNotMadeLate(t *testing.T) {
	s := newSite(3, 1)
	for _, waitedS := range []float64{0.9, 1, 5, 4e6} {
		r := s.begin(attempt.Spec{WaitedS: waitedS})
		assert.Equal(t, wire.Overloaded, r.End.Outcome, waitedS)
		assert.Equal(t, proposing, s.begin(attempt.Spec{WaitedS: waitedS, Repeated: true}).State, "a repeat may have started")
		assert.Equal(t, proposing, s.begin(attempt.Spec{UnreadS: waitedS}).State, "no other router has turned it away")
	}
	assert.Equal(t, proposing, s.begin(attempt.Spec{WaitedS: 1, PromptTokens: 8000}).State, "its length has earned it the time")
}

func TestAnUnprovenResumeKeepsTimeForABusyInstance(t *testing.T) {
	s := newSite(3, 1)
	for _, repeated := range []bool{false, true} {
		for _, waitedS := range []float64{0, 0.95, 2.5, 2.97, 5} {
			r := &request{Spec: attempt.Spec{
				Class: &fleet.DefaultClasses()[0], Key: wire.Key{1}.WithPrivate(true), Repeated: repeated, WaitedS: waitedS,
			}}
			r.Begin(s.nowS, s.Router, event.Progress{Model: &big, Tokens: 1})
			assert.Greater(t, r.Proposal.FirstLeftS, 0.6*r.Class.FirstS, "%v after %g s", repeated, waitedS)
		}
	}
}

func TestARepeatThatHasWaitedAtADeadRouterSpendsNoMoreTimeOnABetterPlace(t *testing.T) {
	for waitedS, patient := range map[float64]bool{0.01: true, 2: false} {
		s := newSite(3, 1)
		r := s.begin(attempt.Spec{PromptTokens: 8000, Key: wire.Key{1}.WithPrivate(true), Repeated: true, WaitedS: waitedS})
		for r.State == proposing && !r.Accepted() {
			s.reply(r, fleet.RefusedPrefill)
		}
		assert.Equal(t, patient, r.State == pausing && !r.Accepted(), "after %g s", waitedS)
	}
}
