package planner

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// SetRoster replaces the list of gates. What is known about the ones that stay is kept.
func (e *estimator) SetRoster(roster plan.Roster) {
	joinedS := e.joinTimes()
	e.followMachines(&roster, joinedS)
	known := e.byName
	if roster.Numbering != e.roster.Numbering {
		known = nil
	}
	e.roster, e.machines, e.byName = roster, nil, make(map[string]*machine, len(roster.Members))
	for _, pool := range e.pools {
		pool.all, pool.hardware, pool.adapters = nil, nil, map[plan.Slot][]string{}
	}
	e.racks = map[string]uint16{}
	classes := e.classes.Names()
	for _, member := range roster.Members {
		m := known[member.Name]
		if m == nil || m.firstSlot != member.FirstSlot {
			m = &machine{name: member.Name, firstSlot: member.FirstSlot, joinedAtS: joinedS(member.Name)}
			for index := range member.Instances {
				i := &instance{pool: e.poolNamed(member.Instances[index].Pool), machine: m}
				i.Slot, i.ChangedAtS = member.FirstSlot+plan.Slot(index), math.Inf(-1)
				m.instances = append(m.instances, i)
			}
		}
		m.classIDs = nil
		if !slices.Equal(member.Classes, classes) {
			for _, name := range member.Classes {
				m.classIDs = append(m.classIDs, e.classes.ID(name))
			}
		}
		rack := e.rackOf(member.Labels[plan.RackLabel])
		for index, i := range m.instances {
			i.Rack, i.serves = rack, e.servedBy(&member.Instances[index])
			i.pool.add(i, &member.Instances[index])
		}
		e.machines, e.byName[m.name] = append(e.machines, m), m
	}
	for _, pool := range e.pools {
		pool.adoptInstances()
		pool.revisions.find(pool.name, &roster)
	}
	e.serving = e.machines
	e.findWorkers()
	e.findShared()
	e.findFeeds()
	e.markCordons()
}

// rackOf numbers a rack from 1. Machines in none have 0.
func (e *estimator) rackOf(name string) uint16 {
	if name != "" && e.racks[name] == 0 && len(e.racks) < math.MaxUint16 {
		e.racks[name] = uint16(len(e.racks) + 1)
	}
	return e.racks[name]
}

func (e *estimator) poolNamed(name fleet.Pool) *pool {
	return e.pools[slices.IndexFunc(e.pools, func(known *pool) bool { return known.name == name || known.name == unlisted })]
}

// SetCordoned names the gates that must take no new work.
func (e *estimator) SetCordoned(names []string) {
	if !slices.Equal(names, e.cordoned) {
		e.cordoned = slices.Clone(names)
		e.markCordons()
	}
}

func (e *estimator) markCordons() {
	for _, p := range e.pools {
		for _, i := range p.all {
			i.cordoned = false
		}
	}
	for _, name := range e.cordoned {
		if m := e.byName[name]; m != nil {
			for _, i := range m.instances {
				i.cordoned = true
			}
		}
	}
}

// barUnusedSlots keeps work from the gates that have left, which a router with an older roster still lists.
func (e *estimator) barUnusedSlots(roles []plan.Role) {
	used := make([]bool, len(roles))
	for _, m := range e.machines {
		for index := range m.instances {
			used[int(m.firstSlot)+index] = true
		}
	}
	for slot := range roles {
		if !used[slot] {
			roles[slot] = plan.Barred
		}
	}
}
