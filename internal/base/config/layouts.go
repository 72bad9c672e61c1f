package config

import (
	"fmt"
	"maps"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
)

// Role says which part of a request an engine serves.
type Role string

// The roles. An engine that names none decodes.
const (
	// RoleDecode writes answers, and reads the prompts that no worker does.
	RoleDecode Role = "decode"
	// RolePrefill only reads prompts, for the other engines of its pool.
	RolePrefill Role = "prefill"
)

// Prefills reports whether the engine is a prefill worker.
func (e Engine) Prefills() bool { return e.Role == RolePrefill }

// DeclaredPool is the pool under which the engine's gate declares it, and status shows it.
func (e Engine) DeclaredPool() fleet.Pool {
	if e.Prefills() {
		return e.Pool.Workers()
	}
	return e.Pool
}

// checkRanks finds a group that no engine could be.
func checkRanks(found *problems, field string, profile *model.Profile) {
	if profile.Ranks <= 1 {
		return
	}
	found.check(profile.Ranks <= profile.Accelerators, field,
		"%q has %d ranks on %d accelerators, but each rank needs its own: accelerators counts those of the whole group",
		profile.Name, profile.Ranks, profile.Accelerators)
	found.check(profile.KVTokens/profile.Ranks >= profile.ContextTokens, field,
		"%q leaves each of its %d ranks %d tokens of KV memory, less than one context of %d: kv_tokens is the sum over all the ranks",
		profile.Name, profile.Ranks, profile.KVTokens/profile.Ranks, profile.ContextTokens)
}

// engines has every engine of the config, by the path of its field.
func (c *Config) engines() map[string]Engine {
	engines := map[string]Engine{}
	list := func(field string, machine Machine) {
		for i, engine := range machine.Engines {
			engines[fmt.Sprintf("%s.engines[%d]", field, i)] = engine
		}
	}
	for name, machine := range c.MachineTypes {
		list("machine_types."+name, machine)
	}
	for name, gate := range c.Gates {
		list("gates."+name, gate.Machine)
	}
	return engines
}

// PoolsWithWorkers says which pools have prefill workers.
func (c *Config) PoolsWithWorkers() map[fleet.Pool]bool {
	pools := map[fleet.Pool]bool{}
	for _, engine := range c.engines() {
		pools[engine.Pool] = pools[engine.Pool] || engine.Prefills()
	}
	return pools
}

// validateWorkers checks that each prefill worker has some engine to hand its contexts to.
func (c *Config) validateWorkers(found *problems) {
	engines := c.engines()
	revisions := map[fleet.Pool][]string{}
	for _, engine := range engines {
		if !engine.Prefills() && !slices.Contains(revisions[engine.Pool], engine.Revision) {
			revisions[engine.Pool] = append(revisions[engine.Pool], engine.Revision)
		}
	}
	for _, field := range slices.Sorted(maps.Keys(engines)) {
		worker := engines[field]
		decoded := revisions[worker.Pool]
		switch {
		case !worker.Prefills():
			found.check(worker.Role == "" || worker.Role == RoleDecode, field+".role", "is %q, but must be %s or %s", worker.Role, RoleDecode, RolePrefill)
		case len(decoded) == 0:
			found.check(false, field+".role", "is prefill, but no engine of the %s pool decodes: a worker belongs in the same pool as its decoders", worker.Pool)
		default:
			found.check(slices.Contains(decoded, worker.Revision), field+".revision",
				"is %q, which no decoder of the %s pool has, so none could use this worker's contexts", worker.Revision, worker.Pool)
		}
	}
}
