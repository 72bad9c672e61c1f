package config

import (
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/textfile"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

func TestWeightsAreSharesOfAKnownPool(t *testing.T) {
	check := func(pool fleet.Pool, shares map[string]float64) error {
		var found problems
		site := Config{Models: Models{fleet.Large: {"big"}}, Canaries: map[fleet.Pool]map[string]float64{pool: shares}}
		site.validateCanaries(&found)
		return errors.Join(found...)
	}
	assert.NoError(t, check(fleet.Large, map[string]float64{"a": 0.1, "b": 0.2, "c": 0.7, "d": 0}))
	assert.EqualError(t, check(fleet.Large, map[string]float64{"v2": 5}), "canaries.large.v2: is 5: give a share from 0 to 1, such as 0.05")
	assert.ErrorContains(t, check(fleet.Large, map[string]float64{"v2": math.NaN()}), "is NaN")
	assert.ErrorContains(t, check(fleet.Large, map[string]float64{"a": 0.6, "b": 0.6}), "sum to 1.2")
	assert.ErrorContains(t, check(fleet.Large, map[string]float64{"": 0.5}), "whose name")
	assert.ErrorContains(t, check("larg", map[string]float64{"v2": 0.5}), "canaries.larg: is not a pool")
}

func TestARevisionWithNoWeightIsRefused(t *testing.T) {
	var site Config
	read := func(weights string) error {
		return textfile.DecodeYAML(strings.NewReader("canaries:\n  large: "+weights), &site)
	}
	for weights, name := range map[string]string{"{v2:0.05}": "v2:0.05", "{v2}": "v2", "{v2: 0,05}": "05"} {
		assert.ErrorContains(t, read(weights), `canaries.large: "`+name+`" has no weight`)
	}
	assert.NoError(t, read("{v2: 0, v3: 0.05}"))
	assert.Equal(t, map[string]float64{"v2": 0, "v3": 0.05}, site.Canaries[fleet.Large])
}
