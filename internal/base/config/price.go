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

// OrDefault fills in what the file left out. p is nil if it gives no price.
func (p *EnergyPrice) OrDefault() EnergyPrice {
	given := cmp.Or(p, &EnergyPrice{PerMWh: 80})
	return EnergyPrice{PerMWh: given.PerMWh, Currency: cmp.Or(given.Currency, "USD")}
}

var currencyPattern = regexp.MustCompile(`^[A-Z]{3}$`)

func (p *EnergyPrice) validate(found *problems) {
	price := p.OrDefault()
	found.check(price.PerMWh > 0 && price.PerMWh <= 1e12, "energy_price.per_mwh",
		"is %g: give the price of a megawatt-hour, above 0", price.PerMWh)
	found.check(currencyPattern.MatchString(price.Currency), "energy_price.currency",
		"is %.40q: give a code of three capital letters, such as USD or EUR", price.Currency)
}
