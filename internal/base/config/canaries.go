package config

import (
	"fmt"
	"maps"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// Every plan carries the weights, so they are few and their names short.
const maxCanaries, maxCanaryNameBytes = 16, 255

// Canaries has weights by pool and revision.
type Canaries map[fleet.Pool]map[string]float64

// UnmarshalYAML refuses a name with no weight. YAML reads {v2:0.05} as one such name, which would leave v2's share unbounded.
func (c *Canaries) UnmarshalYAML(decode func(any) error) error {
	var given map[fleet.Pool]map[string]*float64
	if err := decode(&given); err != nil {
		return err
	}
	for pool, weights := range given {
		for name, weight := range weights {
			if weight == nil {
				return fmt.Errorf("canaries.%s: %q has no weight: write it as in {v2: 0.05}, with a space after the colon", pool, name)
			}
		}
	}
	return decode((*map[fleet.Pool]map[string]float64)(c))
}

func (c *Config) validateCanaries(found *problems) {
	const rounding = 1e-9
	for _, pool := range slices.Sorted(maps.Keys(c.Canaries)) {
		field, shares, sum := fmt.Sprint("canaries.", pool), c.Canaries[pool], 0.0
		found.check(c.Models[pool] != nil, field, "is not a pool under models")
		found.check(len(shares) <= maxCanaries, field, "has more than %d revisions", maxCanaries)
		for _, name := range slices.Sorted(maps.Keys(shares)) {
			found.check(name != "" && len(name) <= maxCanaryNameBytes, field, "has a revision whose name is not 1 to %d bytes", maxCanaryNameBytes)
			found.check(shares[name] >= 0 && shares[name] <= 1, field+"."+name, "is %g: give a share from 0 to 1, such as 0.05", shares[name])
			sum += min(shares[name], 1)
		}
		found.check(!(sum > 1+rounding), field, "has shares that sum to %g, which is over 1", sum)
	}
}
