package place

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func opened(opening uint64) Request {
	return Request{Class: large, PromptTokens: 3000, Opening: opening}
}

func TestAnOpeningGoesToMoreInstancesTheMorePopularItIs(t *testing.T) {
	for _, c := range []struct{ oneIn, least, most int }{{200, 2, 8}, {50, 10, 22}, {4, 50, 50}} {
		used := map[plan.Slot]bool{}
		for router := range uint64(3) {
			placer, _ := cachingSite(plan.Open)
			placer.random = New(router).random
			for n := 1; n <= 4000; n++ {
				if n%c.oneIn == 0 {
					used[first(t, placer, opened(7)).Slot] = true
				} else {
					placer.Begin(nowS, opened(mix(uint64(n))))
				}
			}
			assert.LessOrEqual(t, len(placer.pools[0].popularity.counts), countedOpenings)
		}
		assert.GreaterOrEqual(t, len(used), c.least, "one in %d", c.oneIn)
		assert.LessOrEqual(t, len(used), c.most, "one in %d", c.oneIn)
	}
}

func TestAnOpeningSpillsFromACrowdedGroup(t *testing.T) {
	placer, _ := cachingSite(plan.Open)
	search := placer.Begin(nowS, opened(7))
	for range leastGroup {
		candidate, _ := search.Next(nowS)
		assert.True(t, candidate.Grouped)
		placer.bySlot[candidate.Slot].heard = plan.FullLoad
	}
	for n := range uint64(countedOpenings) { // so that its group does not grow
		placer.Begin(nowS, opened(mix(n)))
	}
	again := placer.Begin(nowS, opened(7))
	candidate, _ := again.Next(nowS)
	assert.False(t, candidate.Grouped)
}
