package planner

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/lengths"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/profiles"
)

// arrive sends requests at random for a time, and returns the rate that has then been learned.
func arrive(t *traffic, random *rand.Rand, perS, forS float64) float64 {
	pool := &forecast.Pool{Typical: profiles.Larkspur("large"), FirstS: 1}
	for range int(forS / plan.PeriodS) {
		for atS := random.ExpFloat64() / perS; atS < plan.PeriodS; atS += random.ExpFloat64() / perS {
			t.learnStart(&report.Started{PromptTokens: 600}, report.Context{}, 1, pool, plan.Open)
		}
		t.advance(plan.PeriodS, func() []float32 { return []float32{400} })
	}
	return t.Flows[0].Arrived.Requests / t.SpanS
}

func TestARiseInTrafficIsLearnedWithinSecondsAndIsNoBurst(t *testing.T) {
	for _, fromPerS := range []float64{1, 50} {
		learned, random := &traffic{Bursts: make([]bursts, 1)}, rand.New(rand.NewPCG(1, 1))
		arrive(learned, random, fromPerS, 100)
		assert.InEpsilon(t, 100, arrive(learned, random, 100, 10), 0.12, "from %g", fromPerS)
		assert.Less(t, learned.Bursts[0].Requests.Variance, 200.0, "from %g", fromPerS)
	}
}

func TestSteadyTrafficIsNotTakenForARise(t *testing.T) {
	learned, random := &traffic{Bursts: make([]bursts, 1)}, rand.New(rand.NewPCG(1, 1))
	for range 100 {
		arrive(learned, random, 20, 20)
		assert.Zero(t, learned.RisenForS)
	}
}

func TestAKindSpeaksForTheAnswersThatItLeftInAnotherTier(t *testing.T) {
	var capped lengths.LifeTable
	for range 100 {
		capped.End(0, 1000)
	}
	for _, tier := range []estimate.Tier{7, estimate.StrangerTier} {
		left, joined := &flow{ID: report.FlowOf(0, tier)}, &flow{ID: report.FlowOf(0, 6)}
		for range 20 {
			left.Lives.Grow(0, 400)
		}
		joined.kinds.Add(capped.Survival(nil), 1)
		joined.takeFrom(left, 1)
		joined.renew(1)
		left.renew(1)
		assert.Equal(t, tier == estimate.StrangerTier, left.described.Running.Beyond(1100) > 0.1, "tier %d", tier)
	}
}
