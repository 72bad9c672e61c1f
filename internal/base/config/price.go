package config

import (
	"cmp"
	"regexp"
)

// EnergyPrice is what the site pays for electricity. It only lets status give the cost of readiness in money.
type EnergyPrice struct {
	PerMWh   float64 `json:"per_mwh" yaml:"per_mwh"`
	Currency string  `json:"currency" yaml:"currency,omitempty"`
}

// OrDefault fills in what the file left out.
func (p EnergyPrice) OrDefault() EnergyPrice {
	return EnergyPrice{PerMWh: cmp.Or(p.PerMWh, 80), Currency: cmp.Or(p.Currency, "USD")}
}

var currencyPattern = regexp.MustCompile(`^[A-Z]{3}$`)

func (p EnergyPrice) validate(found *problems) {
	if p == (EnergyPrice{}) {
		return
	}
	found.check(p.PerMWh > 0 && p.PerMWh <= 1e12, "energy_price.per_mwh", "is %g: give the price of a megawatt-hour, above 0", p.PerMWh)
	found.check(currencyPattern.MatchString(p.OrDefault().Currency), "energy_price.currency",
		"is %.40q: give a code of three capital letters, such as USD or EUR", p.Currency)
}
