package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

func TestAnEvictedAnswerWaitsForRoomForAsLongAsThePoolIsFull(t *testing.T) {
	for cause, state := range map[fleet.Cause]state{fleet.CauseEvicted: pausing, fleet.CauseEngineFailed: ended} {
		s := newSite(2, 1)
		r := s.begin(attempt.Spec{PromptTokens: 100})
		s.reply(r, fleet.Admitted)
		r.Advanced(s.nowS)
		r.Failed(s.nowS, event.Failure{Cause: cause}, event.Progress{Model: &big, Tokens: 50})
		for r.State == proposing || r.State == pausing && s.nowS < r.Status().ArrivedS+1800 {
			if r.State == pausing {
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
