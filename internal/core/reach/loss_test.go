package reach_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// lossyAfterS is when a gate that streams to twelve routers first calls itself lossy, or 0 if it does not within a minute.
func lossyAfterS(seed uint64, lossyLinks int, share float64) float64 {
	random := rand.New(rand.NewPCG(seed, 0))
	var links [12]reach.Resends
	var gate reach.Losses[int]
	for tick := -25; tick < 300; tick++ {
		for i := range links {
			const sent = 4
			resent := 0
			for range sent {
				if tick >= 0 && i < lossyLinks && random.Float64() < share {
					resent++
				}
			}
			gate.Note(i, links[i].Tick(sent, resent))
		}
		if gate.Tick(reach.LinkTickS); gate.Shared() {
			return float64(tick+1) * reach.LinkTickS
		}
	}
	return 0
}

func TestAGateTellsItsOwnLossFromItsRouters(t *testing.T) {
	for seed := range uint64(50) {
		afterS := lossyAfterS(seed, 12, 0.03)
		assert.True(t, afterS > 0 && afterS < 5, "found after %.1f s", afterS)
		assert.Zero(t, lossyAfterS(seed, 3, 0.05), "a quarter of the routers")
		assert.Zero(t, lossyAfterS(seed, 12, 0.0001), "a healthy network")
	}
}

func TestAVerdictOfLossOutlastsItsEvidenceAndThenEnds(t *testing.T) {
	var node reach.Losses[int]
	node.Note(0, reach.Losing)
	node.Note(1, reach.Losing)
	node.Tick(1)
	node.Tick(10)
	assert.True(t, node.Shared())
	node.Tick(10)
	assert.False(t, node.Shared())
}

// When a host stalls, TCP sends packets again that were only late. Word that they were needless comes a little after their acknowledgements.
func TestAStallIsNotTakenForLoss(t *testing.T) {
	var links [12]reach.Resends
	var gate reach.Losses[int]
	for tick := range 600 {
		for i := range links {
			resent := map[int]int{0: 1, 1 + i%4: -1}[tick%20]
			gate.Note(i, links[i].Tick(2, resent))
		}
		gate.Tick(reach.LinkTickS)
		require.False(t, gate.Shared(), "at tick %d", tick)
	}
}
