package gate

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// SetClasses replaces the classes for new requests. Those already admitted keep their targets. Calls must not overlap.
func (g *Gate) SetClasses(next fleet.Classes) error {
	old := *g.classes.Load()
	table, err := old.Succeed(next, func(id fleet.ClassID) bool {
		return slices.ContainsFunc(g.instances, func(in *instance) bool {
			if pool := in.spec.Pool.Served(); next.DefaultFor(pool) == fleet.NoClass && old.DefaultFor(pool) == id {
				return true // The engines of a removed pool keep one class until the gate restarts.
			}
			in.mu.Lock()
			defer in.mu.Unlock()
			return in.account.Runs(id)
		})
	})
	if err != nil {
		return err
	}
	g.classes.Store(&table)
	for _, in := range g.instances {
		in.mu.Lock()
		in.account.SetClasses(table)
		in.state.SetClasses(table)
		in.mu.Unlock()
		in.classesChanged.Store(true)
	}
	g.declare()
	return nil
}
