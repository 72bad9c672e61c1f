package planner

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestALullInLongPromptsIsNotBelievedButTheirEndIs(t *testing.T) {
	p := &pool{traffic: &traffic{}}
	read := func(atOnce, forS float64) float64 {
		for range int(forS / plan.PeriodS) {
			p.traffic.AgeS += plan.PeriodS
			p.long.keptS = atOnce * plan.PeriodS
			p.followLongPrompts(plan.PeriodS)
		}
		return p.LongContexts
	}
	assert.InDelta(t, 0.2, read(0.2, 400), 0.01)
	assert.Greater(t, read(0.1, 90), 0.16)
	assert.Less(t, read(0, 200), 0.01)
	assert.Greater(t, read(0.4, 60), 0.25, "a rise is followed")
}
