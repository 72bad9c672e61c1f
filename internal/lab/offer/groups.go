package offer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/profiles"
)

// Sizing is what an operator says of the fleet, beyond the config.
type Sizing struct {
	// Machines counts, by type, the gates that join without an entry.
	Machines map[string]int
	// A count in Fleet, or a name in Profiles, replaces the config's for the large or the small pool.
	Fleet    scenario.Fleet
	Profiles [larkspur.PoolCount]string
}

// census counts each pool's instances by profile.
type census map[fleet.Pool]map[string]int

func (c census) add(machine config.Machine, times int) {
	for _, engine := range machine.Engines {
		if c[engine.Pool] == nil {
			c[engine.Pool] = map[string]int{}
		}
		c[engine.Pool][engine.Profile] += times
	}
}

// groups has each pool's groups, largest first, and the number of gates if that is known.
func (s Sizing) groups(c *config.Config) (groups map[fleet.Pool][]Group, gates int, err error) {
	machines, err := s.machines(c)
	if err != nil {
		return nil, 0, err
	}
	counted, gates, err := s.count(c, machines)
	if err != nil {
		return nil, 0, err
	}
	groups = map[fleet.Pool][]Group{}
	for pool, counts := range counted {
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			profile, err := profiles.Load(name)
			if err != nil {
				return nil, 0, fmt.Errorf("the %s pool: %w", pool, err)
			}
			groups[pool] = append(groups[pool], Group{pool, profile, counts[name], countRevisions(machines, pool, name)})
		}
		slices.SortStableFunc(groups[pool], func(a, b Group) int { return b.Count - a.Count })
	}
	if len(groups) == 0 {
		return nil, 0, errors.New(
			"the config lists no gates, so it does not give the size of the fleet: add --machines TYPE=COUNT, or --large and --small")
	}
	return groups, gates, nil
}

// alike is so many machines with the same entry in the config.
type alike struct {
	config.Machine
	count int
}

// machines lists the config's gates, and the machine types that are counted.
func (s Sizing) machines(c *config.Config) (machines []alike, err error) {
	for name := range c.Gates {
		machine, err := c.Gate(name, "")
		if err != nil {
			return nil, err
		}
		machines = append(machines, alike{machine, 1})
	}
	for name, count := range s.Machines {
		machine, known := c.MachineTypes[name]
		if !known || count < 1 || count > scenario.MaxInstances {
			return nil, fmt.Errorf("--machines %s=%d must give one of the config's machine_types, and a count from 1 to %d",
				name, count, scenario.MaxInstances)
		}
		machines = append(machines, alike{machine, count})
	}
	return machines, nil
}

func (s Sizing) count(c *config.Config, machines []alike) (counted census, gates int, err error) {
	counted = census{}
	for _, m := range machines {
		counted.add(m.Machine, m.count)
		gates += m.count
	}
	typed := census{}
	for _, machine := range c.MachineTypes {
		typed.add(machine, 1)
	}
	for _, pool := range larkspur.Pools {
		total, used := 0, map[string]int{}
		for name, count := range counted[pool.Name()] {
			total, used[name] = total+count, count
		}
		size := cmp.Or(s.Fleet.Instances(pool), total)
		if size == 0 || size == total && s.Profiles[pool] == "" {
			continue
		}
		if size != total {
			gates = 0
		}
		maps.Copy(used, typed[pool.Name()])
		names := slices.Sorted(maps.Keys(used))
		if s.Profiles[pool] != "" {
			names = []string{s.Profiles[pool]}
		}
		if len(names) != 1 {
			return nil, 0, fmt.Errorf("--%s does not say which of the pool's %d profiles [%.500s] its instances have: "+
				"give --machines TYPE=COUNT in its place, or --%[1]s-profile",
				pool, len(names), strings.Join(names, ", "))
		}
		counted[pool.Name()] = map[string]int{names[0]: size}
	}
	return counted, gates, nil
}
