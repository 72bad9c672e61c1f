// Package fleet holds the words that every other package shares: pools,
// classes, latency targets and the reasons for a refusal.
package fleet

import "slices"

// Pool names a group of instances that can stand in for each other.
type Pool string

const (
	// MaxPools leaves a schedule, which has a byte for an instance's group, two groups a pool and two to spare.
	MaxPools = 127
	// MaxClasses leaves one ClassID for NoClass.
	MaxClasses = 255
	// MaxWaitS is the longest may_wait_s.
	MaxWaitS = 24 * 3600
)

// Class is a kind of request: where it may be served, and how fast. It is never modified.
type Class struct {
	// Name is what nodes, metrics and logs call it.
	Name string
	// Aliases are what a client may put in a request's model field. So are Adapters, which name LoRA adapters.
	Aliases, Adapters []string
	// Pools may serve it, in order of preference. There is at least one.
	Pools []Pool
	// Only, if not empty, has the models that it is named after. Never has those of other pools.
	// They matter where an engine's gate has another config.
	Only, Never []string
	// Superseded is set on an entry that a gate keeps for requests accepted under an earlier config.
	Superseded bool `cbor:",omitempty"`
	// MayWaitS is how long its requests may wait before they start, unless their key says.
	MayWaitS float64 `cbor:",omitempty"`
	Target
}

// Allows reports whether the class lists a pool.
func (c *Class) Allows(pool Pool) bool { return slices.Contains(c.Pools, pool) }

// AllowsModel reports whether a model may serve the class, in a pool that it lists.
func (c *Class) AllowsModel(model string) bool {
	return (len(c.Only) == 0 || slices.Contains(c.Only, model)) && !slices.Contains(c.Never, model)
}

// Flexible reports whether more than one pool may serve the class.
func (c *Class) Flexible() bool { return len(c.Pools) > 1 }

// Classes is one node's table of classes. It is never modified.
type Classes []Class

// ClassID is a position in one node's Classes. It means nothing to another node without that table's names.
type ClassID uint8

// NoClass stands for a class that is not in the table.
const NoClass ClassID = MaxClasses

// ID finds a class by its name: a superseded one only if there is no other.
func (cs Classes) ID(name string) ClassID {
	found := NoClass
	for id := range cs {
		if cs[id].Name != name {
			continue
		}
		found = ClassID(id)
		if !cs[id].Superseded {
			break
		}
	}
	return found
}

// Named returns the class of a name, or nil.
func (cs Classes) Named(name string) *Class {
	if id := cs.ID(name); id != NoClass {
		return &cs[id]
	}
	return nil
}

// DefaultFor is the first class that prefers a pool, or else that lists it. A superseded class counts only if an edit has
// left the pool with no other, as when a model is removed while its engines still run.
func (cs Classes) DefaultFor(pool Pool) ClassID {
	listing, superseded := NoClass, NoClass
	for id := range cs {
		switch class := &cs[id]; {
		case !class.Allows(pool):
		case class.Superseded:
			superseded = min(superseded, ClassID(id))
		case class.Pools[0] == pool:
			return ClassID(id)
		default:
			listing = min(listing, ClassID(id))
		}
	}
	if listing == NoClass {
		return superseded
	}
	return listing
}

// Resolve returns the class that a request's model field asks for, or nil, and the adapter if it names one.
func (cs Classes) Resolve(asked string) (class *Class, adapter string) {
	for id := range cs {
		if slices.Contains(cs[id].Aliases, asked) {
			return &cs[id], ""
		}
		if slices.Contains(cs[id].Adapters, asked) {
			return &cs[id], asked
		}
	}
	return nil, ""
}

// Names has each class's name, by its ID.
func (cs Classes) Names() []string {
	names := make([]string, len(cs))
	for id := range cs {
		names[id] = cs[id].Name
	}
	return names
}

// Pools lists the pools that any class lists, in order of first mention.
func (cs Classes) Pools() (pools []Pool) {
	for id := range cs {
		for _, pool := range cs[id].Pools {
			if !slices.Contains(pools, pool) {
				pools = append(pools, pool)
			}
		}
	}
	return pools
}

// The pools of DefaultClasses.
const (
	Large Pool = "large"
	Small Pool = "small"
)

// DefaultClasses are Larkspur's. Flexible work has the large target in either pool.
func DefaultClasses() Classes {
	large := Target{FirstS: 1, PerPromptTokenMs: 0.15, PerTokenMs: 50, MaxGapS: 1}
	small := Target{FirstS: 0.5, PerPromptTokenMs: 0.06, PerTokenMs: 25, MaxGapS: 1}
	return Classes{
		{Name: "large", Aliases: []string{"large"}, Pools: []Pool{Large}, Target: large},
		{Name: "small", Aliases: []string{"small"}, Pools: []Pool{Small}, Target: small},
		{Name: "flex", Aliases: []string{"flex"}, Pools: []Pool{Large, Small}, Target: large},
	}
}
