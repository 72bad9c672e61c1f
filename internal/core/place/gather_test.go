package place

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const vacantSlot, sharedSlot, fullSlot = 20, 22, 24

// gatheringSite is between cuts. The turn's home has one other answer, and of the rest one is vacant, one has a few and one has too many.
func gatheringSite(tier plan.Fetch, soloBelow float32) *Placer {
	placer, current := pricedSite(plan.Prices{}, map[plan.Slot]plan.Room{
		homeSlot:   {LeftTokens: 400, HeldShare: 0.1, SlackS: 20},
		vacantSlot: {},
		sharedSlot: {LeftTokens: 2000, HeldShare: 0.3, SlackS: 20},
		fullSlot:   {LeftTokens: 8000, HeldShare: 0.75, SlackS: 20},
	})
	current.Roles[vacantSlot] = plan.Solo
	current.Pools[fleet.Large] = plan.PoolPlan{
		Prices: &plan.Prices{ContextsOnly: true, GatheredStepS: 0.023, Near: tier, Far: tier},
		Lanes:  &plan.Lanes{TokenS: 0.017, RoomS: 1, SoloBelow: soloBelow},
	}
	return placer
}

func TestBetweenCutsATurnThatATierCanMoveRunsAloneOrGathers(t *testing.T) {
	for name, c := range map[string]struct {
		tier      plan.Fetch
		soloBelow float32
		want      plan.Slot
	}{
		"likely to end in time": {sharedTier, 1, vacantSlot},
		"likely to outlast":     {sharedTier, -1, sharedSlot},
		"to be read again":      {plan.Fetch{}, 1, homeSlot},
	} {
		search := gatheringSite(c.tier, c.soloBelow).Begin(nowS, knownTurn())
		search.job.Answer.Tokens, search.job.Answer.PastTokens = 400, 150
		candidate, _ := search.Next(nowS)
		assert.Equal(t, c.want, candidate.Slot, name)
		assert.Equal(t, c.want == vacantSlot, candidate.Solo, name)
	}
}
