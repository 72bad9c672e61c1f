package planner

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTheOfferFallsAtOnceAndRisesSlowly(t *testing.T) {
	var o offer
	for second, firmKW := range []float64{100, 98, 96, 94, 50} {
		o.follow(float64(1+second), firmKW)
		assert.Equal(t, firmKW, o.availableKW)
	}
	o.follow(6, 100)
	assert.Less(t, o.availableKW, 70.0)
}
