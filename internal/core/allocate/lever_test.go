package allocate

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/forecast/forecasttest"
	"github.com/ebbgate/ebbgate/profiles"
)

func TestDowngradeMovesOnlyWhatAMilderLeverHasLeft(t *testing.T) {
	e := forecasttest.Site(profiles.Larkspur, 100, 400)
	flow := forecasttest.AddFlow(e, forecasttest.Flex, 9, 20, 2000, 3000)
	flow.FixedShare = 0.5
	moves := make(forecast.Moves, len(e.Flows))
	moves[flow.ID].Taken = 0.4 // as work that waits would be
	var downgrade flexible
	downgrade.pull(e, downgrade.weigh(e), &forecast.Allocation{Moves: moves})
	assert.InDelta(t, 0.3, e.Pools[forecasttest.Large].Share(flow, moves), 1e-6)
	assert.InDelta(t, 0.3, e.Pools[forecasttest.Small].Share(flow, moves), 1e-6)
}

func TestTheLeversHaveWhatTheLadderAssumes(t *testing.T) {
	names, harms := map[string]bool{}, map[int]bool{}
	fine, trimming, slow := 0, 0, false
	for _, l := range newLadder(nil, newLevers()).levers {
		assert.False(t, names[l.name] || harms[l.harm], "%s shares its name or its harm", l.name)
		names[l.name], harms[l.harm] = true, true
		assert.Positive(t, l.undoS, l.name)
		assert.Positive(t, l.next(0), l.name)
		assert.False(t, slow && l.actS < forecast.DeadlineS, "%s ranks after a lever that is too slow for the firm offer", l.name)
		slow = slow || l.actS >= forecast.DeadlineS
		if l.fine {
			fine++
		}
		if l.trims {
			trimming++
		}
	}
	assert.LessOrEqual(t, max(fine, trimming), 1)
}
