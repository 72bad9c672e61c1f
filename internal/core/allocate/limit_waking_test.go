package allocate

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
)

func TestWorkIsKeptAwayUntilTheMachinesThatItNeedsAreBack(t *testing.T) {
	r := newRig(shedding("away", 1, 0.5, Traits{}), shedding("downgrade", 2, 0.3, Traits{Degrades: true}))
	p := r.e.Pools[large]
	p.Instances = p.Instances[:int(p.SteadyFewest(nil))]
	p.Rest = forecast.Rest{Out: 50, Lacking: 10}
	r.run(1, nil)
	assert.Equal(t, Uses{"away": 0.25}, r.chosen.uses)

	p.Rest.Lacking = 0
	r.run(1, nil)
	assert.Empty(t, r.chosen.uses)
}
