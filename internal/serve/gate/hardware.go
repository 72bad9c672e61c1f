package gate

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"hash/fnv"
	"sync"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

var bootID = sync.OnceValue(func() string {
	id, _ := clock.Boot()
	return id
})

// hardwareID is plan.Gate's Hardware. A new pod on the same host has another name and address, but the same kernel.
func hardwareID(bootID string, engines []config.Engine) uint64 {
	if bootID == "" {
		return 0
	}
	sum := fnv.New64a()
	_, _ = sum.Write([]byte(bootID)) // a hash never fails
	for _, engine := range engines {
		_, _ = sum.Write([]byte(" " + engine.URL))
	}
	return sum.Sum64()
}

// enginesID is plan.Gate's Engines. A URL means the same engine only within one network namespace.
func enginesID(bootID string, network uint64, engines []config.Engine) uint64 {
	if bootID == "" || network == 0 {
		return 0
	}
	return hardwareID(fmt.Sprint(bootID, "/", network), engines)
}

// vantage is where a gate runs, which decides what its engines' URLs lead to. Its bootID is empty, or its network 0, if that is not known.
type vantage struct {
	gate, bootID string
	network      uint64
}

// acceleratorIDs is plan.Instance's Accelerators, for an engine with count of them. They are named by the config, or else by the
// exporter's uuids, or else after the engine itself.
func (v vantage) acceleratorIDs(engine *config.Engine, uuids []string, count int) (ids []uint64) {
	names := engine.AcceleratorIDs
	if len(names) == 0 {
		names = uuids
	}
	if len(names) == 0 {
		return plan.NumberedAccelerators(v.engineName(engine), count)
	}
	for _, name := range names {
		ids = append(ids, plan.AcceleratorID(name))
	}
	return ids
}

// engineName is an engine's address, with as much of the gate's vantage as makes that unique in the site.
func (v vantage) engineName(engine *config.Engine) string {
	where, loopback := engine.Place()
	host := cmp.Or(v.bootID, v.gate)
	switch {
	case loopback && v.network == 0:
		return fmt.Sprint(v.gate, " ", where)
	case loopback:
		return fmt.Sprint(host, " ", v.network, " ", where)
	case engine.OfType:
		return fmt.Sprint(host, " ", where)
	default: // the config lets only one gate's entry have it
		return where
	}
}

// identify adds to a declaration the ids of the gate's hardware.
func (g *Gate) identify(declared *plan.Gate) {
	v := vantage{gate: declared.Name, bootID: bootID(), network: networkID()}
	declared.Hardware = hardwareID(v.bootID, g.Machine.Engines)
	declared.Engines = enginesID(v.bootID, v.network, g.Machine.Engines)
	declared.Identified = g.unnamedHost() == 0
	for index := range declared.Instances {
		spec := &declared.Instances[index]
		spec.Accelerators = v.acceleratorIDs(&g.Machine.Engines[index], g.uuidsOf(index), spec.Profile.Accelerators)
	}
}

func (g *Gate) uuidsOf(index int) []string {
	if g.UUIDs == nil {
		return nil
	}
	return g.UUIDs(g.Machine.Engines[index].GPUs)
}

// named reports whether the config or an exporter names an engine's accelerators.
func (g *Gate) named(index int) bool {
	return len(g.Machine.Engines[index].AcceleratorIDs) > 0 || len(g.uuidsOf(index)) > 0
}

// unnamedHost is report.Instance's Host.
func (g *Gate) unnamedHost() uint32 {
	for index := range g.Machine.Engines {
		if !g.named(index) {
			return max(crc32.ChecksumIEEE([]byte(cmp.Or(bootID(), g.Identity.Name))), 1)
		}
	}
	return 0
}

// Redeclare tells the controllers of a change in the ids of the gate's accelerators.
func (g *Gate) Redeclare() { g.declare() }
