package record

import (
	"strings"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// Fault is written when a scenario's fault fires, and again, with Over set, when it is undone.
type Fault struct {
	AtS float64 `json:"at_s"`
	// ID pairs the two records, and is unique among those of its Site. Each host that it strikes may write its own pair.
	ID   int  `json:"id"`
	Over bool `json:"over,omitempty"`
	// Kind and Target are the scenario's words, such as "kill" and "router/3".
	Kind   string `json:"kind"`
	Target string `json:"target"`

	// Routers and Instances list what failed, was slowed, or was cut off from the
	// request path; a machine stands for all its instances. Requests on these
	// are counted apart. A node cut off from the controllers alone is not listed.
	Routers   []int      `json:"routers,omitempty"`
	Instances []Instance `json:"instances,omitempty"`
	// Controllers lists those that failed, or whose links to the other controllers did.
	Controllers []int `json:"controllers,omitempty"`

	// Site is set if the fault was at another site of the fleet. Routers and Instances are then that site's.
	Site string `json:"site,omitempty"`
	// Links lists the other sites whose links to this one were struck.
	Links []string `json:"links,omitempty"`
	// Outage is set when the whole site lost power.
	Outage bool `json:"outage,omitempty"`

	// Silent is set for a kill that closed no connection.
	Silent bool `json:"silent,omitempty"`
	// SizeKW is the size of other load, or of a step in the meter. Factor is that of a wrong scale.
	SizeKW float64 `json:"size_kw,omitempty"`
	Factor float64 `json:"factor,omitempty"`
}

// DescribeFault returns the record of a scenario's event i, less its time, given the nodes that it strikes and the
// controller that leads. A graceful stop excuses no request, and a wrong clock or a slow disk excuses nothing.
func DescribeFault(s *scenario.Scenario, i int, struck []scenario.Node, leader int) Fault {
	event := &s.Events[i]
	kind := event.Kind()
	fault := Fault{
		ID: i + 1, Kind: string(kind), Target: describeTargets(event),
		SizeKW: event.ByKW + event.OtherLoadKW, Factor: event.Factor, Silent: event.Outside && kind == scenario.Kill,
	}
	if event.Outage {
		fault.Target, fault.Outage, fault.Silent = "site/"+s.Locations[s.Location].Name, true, true
	}
	if kind == scenario.Skew || kind == scenario.SlowDisk || kind.OnTier() {
		return fault
	}
	var peers []scenario.Node
	if kind.OnLinks() {
		peers = s.Peers(i, leader)
	}
	fault.Controllers = indexesOf(struck, scenario.Controller)
	if others := indexesOf(peers, scenario.Controller); kind.OnLinks() && len(others) < len(fault.Controllers) {
		fault.Controllers = others // the larger side can still form a quorum
	}
	if kind == scenario.Stop {
		return fault
	}
	if !kind.OnLinks() || len(indexesOf(peers, scenario.Machine)) > 0 {
		fault.Routers = indexesOf(struck, scenario.Router)
	}
	if !kind.OnLinks() || len(indexesOf(peers, scenario.Router)) > 0 {
		fault.Instances = InstancesOf(s.Fleet, struck...)
	}
	return fault
}

func describeTargets(e *scenario.Event) string { return strings.Join(e.Targets(), ", ") + e.Meter }

// InstancesOf lists the instances among nodes, and those of the machines among them.
func InstancesOf(fleet scenario.Fleet, nodes ...scenario.Node) (instances []Instance) {
	for _, node := range nodes {
		for _, instance := range fleet.InstancesOf(node) {
			pool, _ := instance.Role.Pool()
			instances = append(instances, Instance{Pool: pool, Index: instance.Index})
		}
	}
	return instances
}

func indexesOf(nodes []scenario.Node, role scenario.Role) (indexes []int) {
	for _, node := range nodes {
		if node.Role == role {
			indexes = append(indexes, node.Index)
		}
	}
	return indexes
}
