package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestInstancesThatAreSetAsideAndDrawTheSameSpoilNoForecast(t *testing.T) {
	for watts := 486.0; watts < 500; watts += 0.37 {
		var p pool
		var draws drawSums
		for range 3 {
			draws.add(watts)
		}
		p.addAside(&aside{}, draws, plan.PeriodS)
		require.InDelta(t, 0, p.AsideW.Mean, 1e-3, watts)
		require.GreaterOrEqual(t, p.AsideW.Variance, 0.0, watts)
	}
}
