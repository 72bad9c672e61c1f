package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
)

// Role is a kind of node. Its value is its name in a target.
type Role string

// The roles.
const (
	Router        Role = "router"
	Machine       Role = "machine"
	Controller    Role = "controller"
	LargeInstance Role = "instance/large"
	SmallInstance Role = "instance/small"
	// rack is only a way to name machines.
	rack Role = "rack"
)

// Pool returns the pool of an instance role, and false for any other.
func (r Role) Pool() (larkspur.Pool, bool) {
	if r == SmallInstance {
		return larkspur.Small, true
	}
	return larkspur.Large, r == LargeInstance
}

// Node is one process, machine or engine.
type Node struct {
	Role  Role
	Index int
}

func (n Node) String() string { return fmt.Sprintf("%s/%d", n.Role, n.Index) }

// Count is the number of nodes that have the role.
func (f Fleet) Count(role Role) int {
	if pool, ok := role.Pool(); ok {
		return f.Instances(pool)
	}
	return map[Role]int{Router: f.Routers, Machine: f.Machines, Controller: f.Controllers, rack: f.Racks()}[role]
}

// AllNodes lists the routers, machines and controllers.
func (f Fleet) AllNodes() []Node { return Targets{"all"}.resolve(f, 0, rand.New(rand.NewPCG(0, 0))) }

// Targets names nodes: "router/3", "router/0-9", "machine/5%", "rack/2", "instance/large/all",
// "controller/leader", "controller/follower", "routers", "machines",
// "controllers" or "all". A file may give one name or a list.
type Targets []string

// UnmarshalYAML implements yaml.Unmarshaler.
func (t *Targets) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		*t = Targets{node.Value}
		return nil
	}
	return node.Decode((*[]string)(t))
}

// Nodes returns the nodes that event i strikes, given the index of the
// controller that leads now. Shares are drawn from the scenario's seed.
func (s *Scenario) Nodes(i, leader int) []Node {
	return s.Events[i].Targets().resolve(s.Fleet, leader, rand.New(rand.NewPCG(s.Seed, uint64(i)<<1)))
}

// Peers returns the nodes at the far end of the links that event i strikes.
// None of them is among its Nodes.
func (s *Scenario) Peers(i, leader int) []Node {
	from := s.Events[i].From
	if from == nil {
		from = Targets{"all"}
	}
	struck := s.Nodes(i, leader)
	peers := from.resolve(s.Fleet, leader, rand.New(rand.NewPCG(s.Seed, uint64(i)<<1|1)))
	return slices.DeleteFunc(peers, func(peer Node) bool {
		_, found := slices.BinarySearchFunc(struck, peer, CompareNodes)
		return found
	})
}

// CompareNodes is the order of the nodes that Nodes and Peers return.
func CompareNodes(a, b Node) int {
	return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Index, b.Index))
}

// selector is a parsed target: a share of a role, or a run of its indexes.
type selector struct {
	role        Role
	share       float64
	first, last int
	fromLeader  bool
}

func parseTarget(name string) ([]selector, error) {
	name = strings.ToLower(strings.TrimSpace(name))
	switch name {
	case "all":
		return []selector{{role: Router, share: 1}, {role: Machine, share: 1}, {role: Controller, share: 1}}, nil
	case "routers", "machines", "controllers":
		return []selector{{role: Role(strings.TrimSuffix(name, "s")), share: 1}}, nil
	case "controller/leader":
		return []selector{{role: Controller, fromLeader: true}}, nil
	case "controller/follower":
		return []selector{{role: Controller, fromLeader: true, first: 1, last: 1}}, nil
	}
	for _, role := range []Role{Router, Machine, Controller, LargeInstance, SmallInstance, rack} {
		if which, ok := strings.CutPrefix(name, string(role)+"/"); ok {
			if parsed, ok := parseWhich(role, which); ok {
				return []selector{parsed}, nil
			}
		}
	}
	return nil, fmt.Errorf("unknown target %q: write router/3, machine/0-9, machine/5%%, rack/2, instance/large/2, "+
		"controller/leader, routers, machines, controllers or all", name)
}

func parseWhich(role Role, which string) (selector, bool) {
	if which == "all" {
		return selector{role: role, share: 1}, true
	}
	if number, ok := strings.CutSuffix(which, "%"); ok {
		percent, err := strconv.ParseFloat(number, 64)
		return selector{role: role, share: percent / 100}, err == nil && percent > 0 && percent <= 100
	}
	first, last, ok := parseRange(which)
	return selector{role: role, first: first, last: last}, ok
}

func (t Targets) validate(s *Scenario, kind Kind) error {
	for _, name := range t {
		selectors, err := parseTarget(name)
		if err != nil {
			return err
		}
		for _, sel := range selectors {
			count := s.Fleet.Count(sel.role)
			if count == 0 || sel.last >= count && s.Scale >= 1 {
				return fmt.Errorf("%s: the fleet has %d of these, counted from 0", name, count)
			}
			if !kind.strikes(sel.role) {
				return fmt.Errorf("%s: this fault cannot strike a node of type %s", name, sel.role)
			}
		}
	}
	return nil
}

func (k Kind) strikes(role Role) bool {
	_, isInstance := role.Pool()
	switch k {
	case Wipe, Restore, SlowDisk:
		return role == Controller
	case Cap:
		return role == Router
	case Slow:
		return isInstance || role == Machine || role == rack
	case SlowTier, LoseTier:
		return role == Machine || role == rack
	case Kill, Pause:
		return true
	default:
		return !isInstance
	}
}

func (t Targets) resolve(f Fleet, leader int, random *rand.Rand) []Node {
	var nodes []Node
	for _, name := range t {
		selectors, _ := parseTarget(name) // checked by validate
		for _, sel := range selectors {
			for _, index := range sel.indexes(f.Count(sel.role), max(leader, 0), random) {
				nodes = append(nodes, f.expand(Node{sel.role, index})...)
			}
		}
	}
	slices.SortFunc(nodes, CompareNodes)
	return slices.Compact(nodes)
}

// expand returns a rack's machines, and any other node as it is.
func (f Fleet) expand(node Node) (nodes []Node) {
	if node.Role != rack {
		return []Node{node}
	}
	for machine := range f.Machines {
		if f.RackOf(machine) == node.Index {
			nodes = append(nodes, Node{Machine, machine})
		}
	}
	return nodes
}

func (s selector) indexes(count, leader int, random *rand.Rand) []int {
	if s.share > 0 {
		return random.Perm(count)[:max(1, int(math.Round(s.share*float64(count))))]
	}
	if !s.fromLeader {
		leader = 0
	}
	var indexes []int
	for index := s.first; index <= s.last && len(indexes) < count; index++ {
		indexes = append(indexes, (leader+index)%count)
	}
	return indexes
}
