package strain_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/serve/strain"
)

func TestTheLowestPriorityIsRefusedFirst(t *testing.T) {
	for name, c := range map[string]struct {
		share        float64
		costs, wants []float64
	}{
		"no shortage":               {0, []float64{1, 1}, []float64{0, 0}},
		"one priority":              {0.4, []float64{1}, []float64{0.4}},
		"the lowest is enough":      {0.25, []float64{1, 1, 1}, []float64{0, 0, 0.75}},
		"the lowest is not enough":  {0.5, []float64{1, 1, 1}, []float64{0, 0.5, 1}},
		"the lowest sends the bulk": {0.6, []float64{1, 9}, []float64{0, 0.67}},
		"no room at all":            {1, []float64{1, 1}, []float64{1, 1}},
	} {
		const rounds = 10_000
		var triage strain.Triage
		random, refused := rand.New(rand.NewPCG(1, 1)), make([]float64, len(c.costs))
		for range rounds {
			for rank, cost := range c.costs {
				if triage.Refuses(c.share, rank, cost, random.Float64()) {
					refused[rank] += 1.0 / rounds
				}
			}
		}
		assert.InDeltaSlice(t, c.wants, refused, 0.02, name)
	}
}
