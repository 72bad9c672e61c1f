package scenario

import (
	"fmt"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
)

// Fleet counts the nodes.
type Fleet struct {
	Large       int `yaml:"large"`
	Small       int `yaml:"small"`
	Routers     int `yaml:"routers"`
	Machines    int `yaml:"machines"`
	Controllers int `yaml:"controllers,omitempty"`
	// Group, if set, makes the large instances ranks of groups of so many, each of consecutive ones.
	Group int `yaml:"group,omitempty"`
	// Prefill makes so many of the large instances, the last ones, prefill workers. They are in no group.
	Prefill int `yaml:"prefill,omitempty"`
}

// MaxGroup is the most ranks that a group may have.
const MaxGroup = 256

// Ranks is how many of a pool's instances make one engine that answers.
func (f Fleet) Ranks(pool larkspur.Pool) int {
	if pool == larkspur.Large {
		return max(f.Group, 1)
	}
	return 1
}

// Decoders counts a pool's instances that are not prefill workers.
func (f Fleet) Decoders(pool larkspur.Pool) int {
	if pool == larkspur.Large {
		return f.Large - f.Prefill
	}
	return f.Small
}

// IsWorker reports whether an instance is a prefill worker.
func (f Fleet) IsWorker(pool larkspur.Pool, index int) bool {
	return f.Prefill > 0 && pool == larkspur.Large && index >= f.Decoders(pool)
}

// RanksAt is how many instances make the engine that one belongs to.
func (f Fleet) RanksAt(pool larkspur.Pool, index int) int {
	if f.IsWorker(pool, index) {
		return 1
	}
	return f.Ranks(pool)
}

// Engines counts a pool's groups, or its instances if it has none. Prefill workers are left out.
func (f Fleet) Engines(pool larkspur.Pool) int { return f.Decoders(pool) / f.Ranks(pool) }

// MostMachines is how many can each have an engine.
func (f Fleet) MostMachines() int {
	if f.Group > 1 {
		return max(f.Engines(larkspur.Large), f.Prefill+f.Small)
	}
	return f.Large + f.Small
}

// ValidateGroup checks that the large instances make whole groups, beside any prefill workers.
func (f Fleet) ValidateGroup() error {
	if err := within("group", f.Group, 0, MaxGroup); err != nil {
		return err
	}
	if f.Prefill < 0 || f.Prefill > 0 && f.Prefill >= f.Large {
		return fmt.Errorf("prefill: is %d, but must be from 0 to %d, so that some large instance can answer", f.Prefill, max(f.Large-1, 0))
	}
	if decoders := f.Decoders(larkspur.Large); f.Prefill > 0 && decoders%f.Ranks(larkspur.Large) != 0 {
		return fmt.Errorf("group: the %d large instances that are not prefill workers do not make whole groups of %d", decoders, f.Group)
	} else if decoders%f.Ranks(larkspur.Large) != 0 {
		return fmt.Errorf("group: %d large instances do not make whole groups of %d", f.Large, f.Group)
	}
	return nil
}

// ImpossibleKW is a cut that no policy can deliver, since no accelerator draws a kilowatt.
func (f Fleet) ImpossibleKW() float64 { return float64(4*f.Large + f.Small) }

// Instances is the size of a pool.
func (f Fleet) Instances(pool larkspur.Pool) int {
	if pool == larkspur.Large {
		return f.Large
	}
	return f.Small
}

// MachineOf deals instances to machines in turn, the large pool first. Groups are spaced evenly among the machines, each whole behind one gate.
func (f Fleet) MachineOf(pool larkspur.Pool, index int) int {
	if pool == larkspur.Small {
		return f.Large/2 + index/8
	} else if true {
		return index / 2
	}
	if ranks := f.RanksAt(pool, index); ranks > 1 {
		return index / ranks * f.Machines / f.Engines(pool)
	}
	if pool == larkspur.Small {
		index += f.Large
	}
	return index % f.Machines
}

// mostRacks makes a rack 5% of the machines.
const mostRacks = 20

// Racks is how many racks the machines stand in.
func (f Fleet) Racks() int { return min(f.Machines, mostRacks) }

// RackOf fills the racks evenly, each with consecutive machines.
func (f Fleet) RackOf(machine int) int { return machine * f.Racks() / f.Machines }

// Labels are those of a machine's gate.
func (f Fleet) Labels(machine int) map[string]string {
	return map[string]string{"rack": fmt.Sprint("r", f.RackOf(machine))}
}

// InstancesOf lists an instance with the rest of its group, or those of a machine. Other nodes have none.
func (f Fleet) InstancesOf(node Node) (instances []Node) {
	addEngine := func(role Role, first, ranks int) {
		for rank := range ranks {
			instances = append(instances, Node{role, first + rank})
		}
	}
	if pool, isInstance := node.Role.Pool(); isInstance {
		ranks := f.RanksAt(pool, node.Index)
		addEngine(node.Role, node.Index-node.Index%ranks, ranks)
	}
	for first := 0; node.Role == Machine && f.Group > 1 && first < f.Decoders(larkspur.Large); first += f.Group {
		if f.MachineOf(larkspur.Large, first) == node.Index {
			addEngine(LargeInstance, first, f.Group)
		}
	}
	for dealt := node.Index; node.Role == Machine && dealt < f.Large+f.Small; dealt += f.Machines {
		if dealt >= f.Large {
			addEngine(SmallInstance, dealt-f.Large, 1)
		} else if f.RanksAt(larkspur.Large, dealt) == 1 {
			addEngine(LargeInstance, dealt, 1)
		}
	}
	return instances
}
