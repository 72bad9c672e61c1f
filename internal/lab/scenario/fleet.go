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

// MachineOf deals instances to machines in turn, the large pool first.
func (f Fleet) MachineOf(pool larkspur.Pool, index int) int {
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

// InstancesOf lists an instance, or those of a machine. Other nodes have none.
func (f Fleet) InstancesOf(node Node) (instances []Node) {
	if _, isInstance := node.Role.Pool(); isInstance {
		return []Node{node}
	}
	for dealt := node.Index; node.Role == Machine && dealt < f.Large+f.Small; dealt += f.Machines {
		if dealt < f.Large {
			instances = append(instances, Node{LargeInstance, dealt})
		} else {
			instances = append(instances, Node{SmallInstance, dealt - f.Large})
		}
	}
	return instances
}
