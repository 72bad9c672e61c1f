package config

import (
	"cmp"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// StatedAllowances are the fleet.Allowances that a file gives. The default for each of the others depends on between_cuts.
type StatedAllowances struct {
	Median *float64 `yaml:"median,omitempty"`
	Long   *float64 `yaml:"long,omitempty"`
	Tail   *float64 `yaml:"tail,omitempty"`
}

// Stating returns allowances with all three stated.
func Stating(a fleet.Allowances) StatedAllowances {
	return StatedAllowances{Median: &a.Median, Long: &a.Long, Tail: &a.Tail}
}

// Allowances are those in force.
func (c *Config) Allowances() fleet.Allowances {
	stated, usual := c.LatencyAllowance, c.BetweenCuts.Allowances()
	return fleet.Allowances{
		Median: *cmp.Or(stated.Median, &usual.Median), Long: *cmp.Or(stated.Long, &usual.Long), Tail: *cmp.Or(stated.Tail, &usual.Tail),
	}
}

func (c *Config) validateBetweenCuts(found *problems) {
	between := cmp.Or(c.BetweenCuts, fleet.Ready)
	found.check(between == fleet.Ready || between == fleet.Save, "between_cuts", "is %q: use %s or %s", between, fleet.Ready, fleet.Save)
	found.check(between != fleet.Save || c.Placement != Spread, "between_cuts", "is %s, which packs work: leave out placement: %s", between, Spread)
	allowed := c.Allowances()
	for name, factor := range map[string]float64{"median": allowed.Median, "long": allowed.Long, "tail": allowed.Tail} {
		found.check(factor >= 1 && factor <= 10, "latency_allowance."+name,
			"is %g: give a multiple of plain spreading's time a token, from 1 to 10", factor)
	}
}
