package attempt_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestACapPastOneContextGoesToALongerWhateverTheEngineSays(t *testing.T) {
	const longGate = "gate-1"
	for maxTokens, want := range map[int]attempt.State{32_000: attempt.Proposing, 100: attempt.Ended} {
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
			r.Failed(s.nowS, attempt.Failure{Cause: fleet.CauseRejected, Explained: true}, attempt.Progress{})
			require.Equal(t, want, r.State)
			if want == attempt.Proposing {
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
		r.Failed(s.nowS, attempt.Failure{Cause: fleet.CauseErrored}, attempt.Progress{Model: &big, Tokens: 4 * (run + 1)})
		require.Equal(t, attempt.Proposing, r.State)
	}
}

func TestAFallbackThatLacksAPoolComparesTheContextThatItHas(t *testing.T) {
	small := bigInstance
	small.Pool = fleet.Small
	tokens := small.Profile.ContextTokens
	for homeLargeTokens, want := range map[int]attempt.State{tokens: attempt.Proposing, 2 * tokens: attempt.Ended} {
		s := newSite(0, 1)
		s.SetRoster(s.roster.Join(plan.Gate{Name: "gate", Instances: []plan.Instance{small}}))
		r := &attempt.Request{Spec: attempt.Spec{PromptTokens: 100}}
		r.Class = fleet.DefaultClasses().Named("flex")
		r.HomeContextTokens = map[fleet.Pool]int{fleet.Large: homeLargeTokens, fleet.Small: tokens}
		r.Begin(s.nowS, s.Router, attempt.Progress{})
		assert.Equal(t, want, r.State, "home's large pool has %d tokens", homeLargeTokens)
	}
}
