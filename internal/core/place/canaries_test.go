package place

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// weighted gives the revision r1, which has a tenth of the instances, a share.
func weighted(seed uint64, share float64) *Placer {
	placer, current := site(seed, 50, plan.Open)
	current.Pools[fleet.Large] = plan.PoolPlan{Revisions: &plan.Revisions{Weights: fleet.NewWeights(map[string]float64{"r1": share}), Main: 1}}
	return placer
}

func onCanary(c Candidate) bool { return c.Member.Instances[c.Index].Revision == "r1" }

func TestRoutersAgreeOnAConversationAndAHigherWeightMovesNoneBack(t *testing.T) {
	one, other, raised, drawn := weighted(1, 0.05), weighted(2, 0.05), weighted(3, 0.2), 0
	for conversation := range uint64(10_000) {
		request := Request{Class: large, Conversation: conversation + 1}
		isCanary := onCanary(first(t, one, request))
		require.Equal(t, isCanary, onCanary(first(t, other, request)))
		if isCanary {
			drawn++
			require.True(t, onCanary(first(t, raised, request)))
		}
	}
	assert.InEpsilon(t, 500, drawn, 0.1)
}

func TestARequestWaitsForOnlyOneSilentGateOfACanary(t *testing.T) {
	search := weighted(1, 1).Begin(nowS, Request{Class: large})
	silent, _ := search.Next(nowS)
	require.True(t, onCanary(silent))
	search.Heard(nowS+0.15, silent, fleet.RefusedDown, plan.FullLoad)
	next, _ := search.Next(nowS + 0.15)
	assert.False(t, onCanary(next))
}

func TestConversationsThatOpenWithTheSameExamplesAreDrawnApart(t *testing.T) {
	const example, secondExample, greeting = 1, 2, 3
	placer, drawn := weighted(1, 0.3), 0
	ask := func(turns ...uint64) bool {
		return onCanary(first(t, placer, Request{Class: large, Conversation: turns[0], Turns: &turns}))
	}
	greeted := ask(greeting)
	for own := uint64(100); own < 2100; own++ {
		isCanary := ask(example, secondExample, own)
		if isCanary {
			drawn++
		}
		if own > 100+exampleSequels {
			require.Equal(t, isCanary, ask(example, secondExample, own, own<<20), "its turns stay together")
		}
		require.Equal(t, greeted, ask(greeting, own<<40), "so do those after a common first turn")
	}
	assert.InEpsilon(t, 600, drawn, 0.1)
}
