package config

import (
	"cmp"
	"maps"
	"regexp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// Class is one entry under classes. All of it is optional.
type Class struct {
	// Name is what clients put in a request's model field, in place of the entry's key. They may also put any of Aliases or Adapters.
	Name     string   `yaml:"name,omitempty"`
	Aliases  []string `yaml:"aliases,omitempty,flow"`
	Adapters []string `yaml:"adapters,omitempty,flow"`
	// Pools may serve it, in order of preference.
	Pools []fleet.Pool `yaml:"pools,omitempty,flow"`

	FirstS           *float64 `yaml:"first_s,omitempty"`
	PerPromptTokenMs *float64 `yaml:"per_prompt_token_ms,omitempty"`
	PerTokenMs       *float64 `yaml:"per_token_ms,omitempty"`
	MaxGapS          *float64 `yaml:"max_gap_s,omitempty"`
	// MayWaitS is how long its requests may wait before they start.
	MayWaitS float64 `yaml:"may_wait_s,omitempty"`
}

// Classes holds what the file says of each class.
type Classes map[string]Class

func (cs Classes) answerTo(name string) bool {
	for _, class := range cs {
		if class.Name == name || slices.Contains(class.Aliases, name) {
			return true
		}
	}
	return false
}

// Models lists each pool's model names. A gate checks what each engine says
// it serves against these, so a mislabelled engine gets no work.
type Models map[fleet.Pool][]string

// PoolOf reports the pool of a model, and false if it is not listed.
func (m Models) PoolOf(model string) (fleet.Pool, bool) {
	for pool, listed := range m {
		if slices.Contains(listed, model) {
			return pool, true
		}
	}
	return "", false
}

// Pools lists the pools by name. A site with no pool but the default ones has both of those.
func (m Models) Pools() []fleet.Pool {
	pools := slices.Sorted(maps.Keys(m))
	usual := fleet.DefaultClasses().Pools()
	if slices.ContainsFunc(pools, func(pool fleet.Pool) bool { return !slices.Contains(usual, pool) }) {
		return pools
	}
	return usual
}

// ClassTable is the site's classes in full: the default ones whose pools it has, then by name those under classes
// and one for each pool whose name is free.
func (c *Config) ClassTable() fleet.Classes {
	pools := c.Models.Pools()
	table := slices.DeleteFunc(fleet.DefaultClasses(), func(class fleet.Class) bool {
		return slices.ContainsFunc(class.Pools, func(pool fleet.Pool) bool { return !slices.Contains(pools, pool) })
	})
	keys := slices.Collect(maps.Keys(c.Classes))
	for _, pool := range pools {
		if !c.Classes.answerTo(string(pool)) {
			keys = append(keys, string(pool))
		}
	}
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		if !slices.Contains(table.Names(), key) {
			table = append(table, fleet.Class{Name: key, Pools: []fleet.Pool{fleet.Pool(key)}})
		}
	}
	for id := range table {
		c.Classes[table[id].Name].applyTo(&table[id])
		c.Models.bound(&table[id])
	}
	return table
}

func (c Class) applyTo(class *fleet.Class) {
	class.Aliases, class.Adapters = []string{cmp.Or(c.Name, class.Name)}, c.Adapters
	for _, alias := range c.Aliases {
		if !slices.Contains(class.Aliases, alias) {
			class.Aliases = append(class.Aliases, alias)
		}
	}
	if len(c.Pools) > 0 {
		class.Pools = c.Pools
	}
	class.MayWaitS = c.MayWaitS
	defaults := fleet.DefaultClasses()
	usual := defaults[max(slices.Index(defaults.Pools(), class.Pools[0]), 0)].Target
	class.Target = fleet.Target{
		FirstS: *cmp.Or(c.FirstS, &usual.FirstS), PerPromptTokenMs: *cmp.Or(c.PerPromptTokenMs, &usual.PerPromptTokenMs),
		PerTokenMs: *cmp.Or(c.PerTokenMs, &usual.PerTokenMs), MaxGapS: *cmp.Or(c.MaxGapS, &usual.MaxGapS),
	}
}

// bound notes the models that a class is named after, and those that it must never reach.
func (m Models) bound(class *fleet.Class) {
	for _, pool := range m.Pools() {
		for _, model := range m[pool] {
			if !class.Allows(pool) {
				class.Never = append(class.Never, model)
			} else if slices.ContainsFunc(class.Aliases, func(alias string) bool { return names(alias, model) }) {
				class.Only = append(class.Only, model)
			}
		}
	}
}

// keyPattern keeps the names of pools and classes fit for labels, logs and event IDs.
var keyPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

const keyAdvice = "a name is up to 64 letters, digits, dots, dashes and underscores"

func (c *Config) validateModels(found *problems) {
	pools, poolOf := c.Models.Pools(), map[string]fleet.Pool{}
	found.check(len(pools) <= fleet.MaxPools, "models", "has %d pools, over the limit of %d", len(pools), fleet.MaxPools)
	for _, pool := range pools {
		field := "models." + string(pool)
		found.check(keyPattern.MatchString(string(pool)), field, keyAdvice)
		for _, model := range c.Models[pool] {
			found.check(model != "", field, "has an empty name")
			found.check(cmp.Or(poolOf[model], pool) == pool, "models", "%q is both %s and %s", model, poolOf[model], pool)
			poolOf[model] = pool
		}
	}
	found.check(len(poolOf) > 0, "models", "must list the model names that the engines serve, under the name of each pool")
}

func (c *Config) validateClasses(found *problems, table fleet.Classes) {
	pools, taken := c.Models.Pools(), map[string]bool{}
	found.check(len(table) <= fleet.MaxClasses, "classes",
		"has %d, with one for each pool, over the limit of %d", len(table), fleet.MaxClasses)
	for _, class := range table {
		field := "classes." + class.Name
		_, written := c.Classes[class.Name]
		found.check(!written || keyPattern.MatchString(class.Name), field, keyAdvice)
		for at, name := range slices.Concat(class.Aliases, class.Adapters) {
			found.check(name != "", nameField(&class, at), "has an empty name")
			found.check(!taken[name], nameField(&class, at), "%q names another class or adapter", name)
			taken[name] = true
		}
		for _, adapter := range class.Adapters {
			_, isModel := c.Models.PoolOf(adapter)
			found.check(!isModel, field+".adapters", "%q is listed under models, which is for base models", adapter)
		}
		found.check(len(class.Adapters) == 0 || !class.Flexible(), field+".adapters",
			"an adapter fits one model, so its class must list one pool")
		for at, pool := range class.Pools {
			found.check(slices.Contains(pools, pool), field+".pools", "%q is not under models: list some of %s", pool, pools)
			found.check(!slices.Contains(class.Pools[:at], pool), field+".pools", "has %q twice", pool)
		}
		found.within(field+".first_s", class.FirstS, 0.01, 3600)
		found.within(field+".per_prompt_token_ms", class.PerPromptTokenMs, 0, 1000)
		found.within(field+".per_token_ms", class.PerTokenMs, 1, 60000)
		found.within(field+".max_gap_s", class.MaxGapS, class.PerTokenS(), 3600)
		found.within(field+".may_wait_s", class.MayWaitS, 0, fleet.MaxWaitS)
	}
	for _, pool := range pools {
		found.check(slices.Contains(table.Pools(), pool), "models."+string(pool), "no class lists this pool")
		for _, served := range c.Models[pool] {
			c.checkNamesake(found, table, pool, served)
		}
	}
}

// nameField is the key that gave a class one of its aliases, or of the adapters after them.
func nameField(class *fleet.Class, at int) string {
	field := "classes." + class.Name
	switch {
	case at == 0:
		return field + ".name"
	case at < len(class.Aliases):
		return field + ".aliases"
	default:
		return field + ".adapters"
	}
}
