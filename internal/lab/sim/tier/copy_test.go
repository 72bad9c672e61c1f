package tier_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/sim/tier"
)

var leaving = tier.Condition{Leaving: true, Copying: true}

func TestAMachineThatShutsDownCopiesItsNewestContextsFirst(t *testing.T) {
	s := tier.NewStore(shared(), 4)
	context := func(conversation int) tier.Context { return conversationOf(larkspur.Large, conversation, turnTokens) }
	for conversation := range 6 {
		s.Write(0, context(conversation), 0)
	}
	s.Write(3, context(5), 0) // one that stays has it, so it is skipped
	s.Write(1, context(4), 0) // one that leaves has it, so it is not
	s.Set(0, 0, leaving)
	s.Set(0, 1, tier.Condition{Leaving: true})
	s.AdvanceTo(3.5 * linkS)
	assert.InDelta(t, 200, s.CopyingW(), 1e-9)
	assert.InDelta(t, 200, s.CopyingWOf(0), 1e-9)
	s.Set(3.5*linkS, 0, tier.Condition{Gone: true})
	s.Set(3.5*linkS, 1, tier.Condition{Gone: true})
	s.AdvanceTo(100)
	assert.Zero(t, s.CopyingW())
	var kept []bool
	for conversation := range 6 {
		_, most := s.Holds(2, context(conversation))
		kept = append(kept, most == turnTokens)
	}
	assert.Equal(t, []bool{false, false, true, true, true, true}, kept, "there was time for three copies")
	assert.Positive(t, min(s.HeldBytes(2), s.HeldBytes(3)), "the machines that stay take turns")
}

func TestCopyingLeavesNoNamedBlockBehind(t *testing.T) {
	truth := shared()
	truth.MachineBytes /= 400
	for seed := range uint64(20) {
		s, random := tier.NewStore(truth, 30), rand.New(rand.NewPCG(seed, 3))
		var contexts []tier.Context
		for range 60 {
			pool, names := drawContext(random)
			contexts = append(contexts, tier.NewContext(pool, names, blockTokens))
			s.Write(0, contexts[len(contexts)-1], blockTokens)
		}
		var held []int
		for _, c := range contexts {
			own, _ := s.Holds(0, c)
			held = append(held, own)
		}
		s.Set(0, 0, leaving)
		s.AdvanceTo(60)
		s.Set(60, 0, tier.Condition{Gone: true})
		for i, c := range contexts {
			_, most := s.Holds(1, c)
			require.Equal(t, held[i], most)
		}
	}
}
