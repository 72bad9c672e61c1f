package lease_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestRoutersInASurgeKeepToTheRateTogether(t *testing.T) {
	const perS, surge, plans = 10.0, 8, 300
	for _, routers := range []int{1, 3, 40} {
		var budget lease.Budget
		var unreported plan.Work
		sentS := 0.0
		for made := range plans {
			allowance := budget.Allow(plan.PeriodS, perS, 0, routers)
			budget.Charge(unreported) // a plan late
			unreported.NewS = min(allowance.NewS*float32(routers), surge*perS*plan.PeriodS)
			sentS += float64(unreported.NewS)
			assert.Less(t, sentS/perS, float64(made+1)*plan.PeriodS+2+surge*plan.PeriodS, "%d routers: the burst, and one plan of the surge", routers)
		}
		assert.Greater(t, sentS/perS, plans*plan.PeriodS, "%d routers can use all of it", routers)
	}
}

func TestLongTurnsAndMovedAnswersOutlastABurstOfNewWork(t *testing.T) {
	var budget lease.Budget
	budget.Charge(plan.Work{NewS: 3})
	assert.Equal(t, plan.Allowance{MovedS: 20, LongTurns: true}, budget.Allow(0, 1, 1, 1))
	budget.Charge(plan.Work{NewS: 4, MovedS: 20})
	assert.Zero(t, budget.Allow(0, 1, 1, 1))
	assert.Equal(t, plan.Allowance{NewS: 2, MovedS: 1, LongTurns: true}, budget.Allow(10, 1, 1, 1))
}

func TestAReserveAloneLetsNoNewWorkStart(t *testing.T) {
	assert.Equal(t, plan.Allowance{MovedS: 30}, new(lease.Budget).Allow(0, 0, 3, 2))
}
