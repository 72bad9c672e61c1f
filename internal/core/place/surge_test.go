package place

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestASurgeThatFillsThePoolLeavesItsLastingAnswersOnFewInstances(t *testing.T) {
	const routers, answers, places, lastingEach = 8, 3600, 4, 9 // so 900 instances are needed, and 100 for the lasting answers
	var placers []*Placer
	for seed := range uint64(routers) {
		placers = append(placers, inACut(seed))
	}
	taken, keptAwake := map[plan.Slot]int{}, map[plan.Slot]bool{}
	for answer := range answers {
		request, lasts := Request{Class: large, Recovery: &Recovery{Pool: fleet.Large, Model: "big", InSurge: true}}, answer%lastingEach == 0
		if request.Traits.MaxTokens = 200; lasts {
			request.Traits.MaxTokens = 8000
		}
		search := placers[answer%routers].Begin(nowS, request)
		for {
			candidate, found := search.Next(nowS)
			require.True(t, found)
			if taken[candidate.Slot] < places {
				taken[candidate.Slot]++
				if lasts {
					keptAwake[candidate.Slot] = true
				}
				break
			}
			require.True(t, candidate.EndsRound || candidate.LastResort, "spare reservations would scatter the others")
			search.Heard(nowS, candidate, fleet.RefusedPrefill, 100)
		}
	}
	assert.Less(t, len(keptAwake), 125)
}
