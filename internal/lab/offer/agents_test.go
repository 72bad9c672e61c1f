//go:build long

package offer

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

func TestAFewAgentsCostABidLittle(t *testing.T) {
	bidKW := func(agents int, seed uint64) float64 {
		random := rand.New(rand.NewPCG(seed, 0))
		var arrivals []traffic.Arrival
		for atS := 0.0; atS < BlockS; atS += random.ExpFloat64() / 30 {
			chat := traffic.Arrival{AtS: atS, PromptTokens: 600, PromptBytes: 2400, OutputTokens: 100 + random.IntN(600)}
			arrivals = append(arrivals, chat)
		}
		for agent := range agents {
			for atS := 5.0 * float64(agent); atS < BlockS; atS += 6 {
				tokens := 40_000 + 300*int(atS)
				arrivals = append(arrivals, traffic.Arrival{
					AtS: atS, PromptTokens: tokens, PromptBytes: 4 * tokens, OutputTokens: 50, Key: "agents", Session: fmt.Sprint(agent),
				})
			}
		}
		slices.SortFunc(arrivals, func(a, b traffic.Arrival) int { return cmp.Compare(a.AtS, b.AtS) })
		source := kept(t, time.Time{}, func(yield func(traffic.Arrival, error) bool) {
			for _, a := range arrivals {
				if !yield(a, nil) {
					return
				}
			}
		})
		hours, err := pastHours(t, source, Part{Fleet: Completed(scenario.Fleet{Large: 40, Routers: 2})}.Whole(), Options{HoldS: 60})
		require.NoError(t, err)
		return hours[0].BidKW
	}
	for seed := uint64(1); seed <= 2; seed++ {
		alone, withAgents := bidKW(0, seed), bidKW(8, seed)
		assert.Positive(t, alone)
		assert.Greater(t, withAgents, 0.7*alone, "seed %d", seed)
	}
}
