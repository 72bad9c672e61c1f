package config

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// names reports whether a client that asks for name means this model, with or without its maker's prefix.
func names(name, model string) bool {
	return strings.EqualFold(name, model) || strings.EqualFold(name, path.Base(model))
}

// checkNamesake finds a class that is named after one model, and could be served by another, in pool.
func (c *Config) checkNamesake(found *problems, table fleet.Classes, pool fleet.Pool, served string) {
	listed := slices.Concat(slices.Collect(maps.Values(c.Models))...)
	for _, class := range table {
		if !class.Allows(pool) {
			continue
		}
		for at, name := range class.Aliases {
			isModel := slices.ContainsFunc(listed, func(model string) bool { return names(name, model) })
			found.check(!isModel || names(name, served), nameField(&class, at),
				"%q is a model's name, but its requests could be answered by %q in the %s pool: rename the class", name, served, pool)
		}
	}
}

// checkTargets finds the classes whose targets an engine of this profile and pool cannot keep.
func checkTargets(found *problems, table fleet.Classes, pool fleet.Pool, profile *model.Profile) {
	firstS, perTokenS := admit.LeastTarget(profile)
	for _, class := range table {
		if !class.Allows(pool) {
			continue
		}
		atLeast := func(key string, value, least, precision float64) {
			found.check(value >= least, "classes."+class.Name+"."+key,
				"is %v, but profile %q in the %s pool needs at least %v to run two requests at once, and more for a full batch",
				value, profile.Name, pool, math.Ceil(least*precision)/precision)
		}
		atLeast("first_s", class.FirstS, firstS, 100)
		atLeast("per_token_ms", class.PerTokenMs, 1000*perTokenS, 10)
	}
}

// CheckRoster says why the gates that have joined cannot serve a class as this config promises.
// Each gate declares its engines from its own copy of the config, which may differ.
func (c *Config) CheckRoster(roster plan.Roster) error {
	type kind struct {
		pool           fleet.Pool
		model, profile string
		stepMs         float64
	}
	var found problems
	table, joined := c.ClassTable(), map[fleet.Pool]bool{}
	seen := map[kind]bool{}
	for _, member := range roster.Members {
		for i := range member.Instances {
			in := &member.Instances[i]
			if k := (kind{in.Pool, in.Model, in.Profile.Name, in.Profile.StepMs}); !seen[k] {
				seen[k], joined[in.Pool] = true, true
				var own problems
				own.check(slices.Contains(table.Pools(), in.Pool.Served()), "models", "has no pool %q, so its instances are not steered", in.Pool)
				c.checkNamesake(&own, table, in.Pool, in.Model)
				checkTargets(&own, table, in.Pool, &in.Profile)
				for _, err := range own {
					found = append(found, fmt.Errorf("instance %s: %w", in.Name, err))
				}
			}
		}
	}
	for _, class := range table {
		pool := class.Pools[0]
		found.check(joined[pool] || class.Flexible() || len(seen) == 0 || len(c.Models[pool]) == 0, "models."+string(pool),
			"no gate has joined with an engine in this pool, so the class %q cannot be served", class.Aliases[0])
	}
	return errors.Join(found...)
}
