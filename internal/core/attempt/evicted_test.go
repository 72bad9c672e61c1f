package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

func TestAnEvictedAnswerWaitsForRoomForAsLongAsThePoolIsFull(t *testing.T) {
	for cause, state := range map[fleet.Cause]attempt.State{fleet.CauseEvicted: attempt.Pausing, fleet.CauseEngineFailed: attempt.Ended} {
		s := newSite(2, 1)
		r := s.begin(attempt.Spec{PromptTokens: 100})
		s.reply(r, fleet.Admitted)
		r.Advanced(s.nowS)
		r.Failed(s.nowS, attempt.Failure{Cause: cause}, attempt.Progress{Model: &big, Tokens: 50})
		for r.State == attempt.Proposing || r.State == attempt.Pausing && s.nowS < r.ArrivedS+1800 {
			if r.State == attempt.Pausing {
				s.nowS += r.Wait.LeastS
				r.Woke(s.nowS)
			} else {
				s.reply(r, fleet.RefusedMemory)
			}
		}
		assert.Equal(t, state, r.State, cause)
		assert.True(t, r.Proposal.Stalled)
	}
}
