package config

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAPriceThatIsGivenIsNeverReplacedByTheDefault(t *testing.T) {
	check := func(price *EnergyPrice) error {
		var found problems
		price.validate(&found)
		return errors.Join(found...)
	}
	assert.NoError(t, check(nil))
	assert.NoError(t, check(&EnergyPrice{PerMWh: 120}))
	assert.ErrorContains(t, check(&EnergyPrice{}), "energy_price.per_mwh")
	assert.ErrorContains(t, check(&EnergyPrice{PerMWh: 120, Currency: "€"}), "energy_price.currency")
}
