package gate

import (
	"fmt"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// SetClasses replaces the classes for new requests. Those already admitted keep their targets. Calls must not overlap.
func (g *Gate) SetClasses(next fleet.Classes) error {
	for _, engine := range g.Machine.Engines {
		if next.DefaultFor(engine.Pool) == fleet.NoClass {
			return fmt.Errorf("no class lists the pool %s, in which this gate has engines", engine.Pool)
		}
	}
	table, err := g.classes.Load().Succeed(next, func(id fleet.ClassID) bool {
		return slices.ContainsFunc(g.instances, func(in *instance) bool {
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
