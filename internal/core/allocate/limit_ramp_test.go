package allocate

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// draws makes the site's power seem to be kw now, whatever its work is heading for.
func (r *rig) draws(kw float64) { r.e.Site.NowKW = kw }

func TestARampHoldsNothingBackWhilePowerIsSteady(t *testing.T) {
	r := twoLevers()
	r.RampUpKWPerS = 0.01
	r.draws(r.e.Site.KW + 60) // the rig's one answer an instance draws less than its traffic will
	r.run(30, nil)
	assert.Equal(t, r.ready.Allocation, r.chosen.Allocation)
	assert.False(t, r.Limits[RampLimit].Binds)
}

func TestARampRisesAtItsRateAndDegradesNoAnswer(t *testing.T) {
	r := newRig(shedding("mild", 1, 0.1, Traits{}), shedding("harsh", 2, 0.5, Traits{Degrades: true}))
	r.RampUpKWPerS = 0.5
	r.draws(r.levelFor(Uses{"mild": 1, "harsh": 1}))
	r.run(1, nil)
	first := r.Limits[RampLimit]
	require.True(t, first.Binds)
	assert.Equal(t, Uses{"mild": 1}, r.chosen.uses)

	r.run(10, nil)
	assert.InDelta(t, first.FromKW+5, r.Limits[RampLimit].FromKW, 1e-9)
}

func TestARampKeepsALeverThatACutHasPulledUntilItsWorkFits(t *testing.T) {
	r := newRig(shedding("harsh", 1, 0.5, Traits{Degrades: true}))
	r.RampUpKWPerS = 0.5
	levelKW := r.levelFor(Uses{"harsh": 1})
	r.draws(r.ladder.deepest(firm).worstHeld().Mean - 10)
	r.run(5, r.ceiling("a", levelKW))
	require.Equal(t, Uses{"harsh": 1}, r.chosen.uses)
	r.run(3, nil)
	assert.Equal(t, Uses{"harsh": 1}, r.chosen.uses)
	r.draws(r.levelFor(nil) + 100)
	r.run(30, nil)
	assert.Empty(t, r.chosen.uses)
}
