package attempt_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestACapPastOneContextGoesToALongerWhateverTheEngineSays(t *testing.T) {
	const longGate = "gate-1"
	for maxTokens, want := range map[int]state{32_000: proposing, 100: ended} {
		rejections := 0
		for seed := range uint64(20) {
			s, roster := newSite(0, seed), plan.Roster{Numbering: 2}
			for i, contextTokens := range []int{16_384, 131_072, 16_384} {
				instance := plan.Instance{Pool: big.Pool, Model: big.Name, Profile: model.Profile{ContextTokens: contextTokens}}
				roster = roster.Join(plan.Gate{Name: fmt.Sprint("gate-", i), Instances: []plan.Instance{instance}})
			}
			s.SetRoster(roster)
			r := s.begin(attempt.Spec{PromptTokens: 100, MaxTokens: maxTokens})
			if r.Gate.Name == longGate {
				continue
			}
			rejections++
			s.reply(r, fleet.Admitted)
			r.Failed(s.nowS, event.Failure{Cause: fleet.CauseRejected, Explained: true}, event.Progress{})
			require.Equal(t, want, r.State)
			if want == proposing {
				assert.Equal(t, longGate, r.Gate.Name)
				assert.Equal(t, 100, r.Proposal.PromptTokens, "its prompt needs no more room than before")
			}
		}
		assert.Positive(t, rejections)
	}
}

func TestAnAnswerThatGrowsBetweenFailuresIsNeverGivenUp(t *testing.T) {
	s := newSite(3, 1)
	r := s.begin(attempt.Spec{PromptTokens: 100})
	for run := range 20 {
		s.reply(r, fleet.Admitted)
		r.Advanced(s.nowS)
		r.Failed(s.nowS, event.Failure{Cause: fleet.CauseErrored}, event.Progress{Model: &big, Tokens: 4 * (run + 1)})
		require.Equal(t, proposing, r.State)
	}
}

func TestAFallbackThatLacksAPoolComparesTheContextThatItHas(t *testing.T) {
	small := bigInstance
	small.Pool = fleet.Small
	tokens := small.Profile.ContextTokens
	for homeLargeTokens, want := range map[int]state{tokens: proposing, 2 * tokens: ended} {
		s := newSite(0, 1)
		s.SetRoster(s.roster.Join(plan.Gate{Name: "gate", Instances: []plan.Instance{small}}))
		r := &request{Spec: attempt.Spec{PromptTokens: 100}}
		r.Class = fleet.DefaultClasses().Named("flex")
		r.HomeContextTokens = map[fleet.Pool]int{fleet.Large: homeLargeTokens, fleet.Small: tokens}
		r.Begin(s.nowS, s.Router, event.Progress{})
		assert.Equal(t, want, r.State, "home's large pool has %d tokens", homeLargeTokens)
	}
}
