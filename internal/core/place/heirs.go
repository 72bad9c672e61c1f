package place

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A gate keeps room for its share of a lost machine's answers. An answer's heirs are the instances that could take it
// over: those at work, with its model, revision and adapter, and a context that is long enough. The rest are no room for it.

// heirs has a pool's shares, each worked out at first use.
type heirs struct {
	// absent lists the instances that are down or cordoned, by position in the pool.
	absent []int32
	shares map[needs]float32
	// contexts lists the context lengths that the pool has.
	contexts []int
}

// needs is what an answer asks of an heir.
type needs struct {
	model, revision, adapter string
	contextTokens            int
}

func (n *needs) metBy(spec *plan.Instance) bool {
	return spec.Model == n.model && fleet.Continues(n.revision, spec.RevisionFor(n.adapter)) && spec.Profile.ContextTokens >= n.contextTokens &&
		(n.adapter == "" || slices.Contains(spec.Adapters, n.adapter))
}

func (h *heirs) addContext(tokens int) {
	if at, found := slices.BinarySearch(h.contexts, tokens); !found {
		h.contexts = slices.Insert(h.contexts, at, tokens)
	}
}

func (h *heirs) setAbsent(absent []int32) {
	if !slices.Equal(h.absent, absent) {
		h.absent, h.shares = absent, nil
	}
}

// inheritShare is how much of an instance's work each heir gets when their largest machine fails, for a request that
// runs on an instance of spec. It is 0 if none would be left.
func (p *pool) inheritShare(spec *plan.Instance, request *Request) float32 {
	h := &p.heirs
	wanted := needs{spec.Model, spec.RevisionFor(request.Adapter), request.Adapter, spec.Profile.ContextTokens}
	if at, _ := slices.BinarySearch(h.contexts, request.PromptTokens+1); at < len(h.contexts) {
		wanted.contextTokens = h.contexts[at]
	}
	share, known := h.shares[wanted]
	if known {
		return share
	}
	if all, mostOnAGate := p.countHeirs(&wanted); all > mostOnAGate {
		share = float32(mostOnAGate) / float32(all-mostOnAGate)
	}
	if h.shares == nil {
		h.shares = map[needs]float32{}
	}
	h.shares[wanted] = share
	return share
}

func (p *pool) countHeirs(wanted *needs) (all, mostOnAGate int) {
	onGate := map[*gate]int{}
	for at, i := range p.instances {
		if _, absent := slices.BinarySearch(p.heirs.absent, int32(at)); !absent && wanted.metBy(i.spec) {
			all++
			onGate[i.gate]++
			mostOnAGate = max(mostOnAGate, onGate[i.gate])
		}
	}
	return all, mostOnAGate
}

// Brace says that one of a pool's engines or machines may have hung. An engine's gate says so again with each reply, until it knows.
func (p *Placer) Brace(nowS float64, name fleet.Pool) {
	const bracedS = 0.5
	p.poolNamed(name).bracedUntilS = nowS + bracedS
}

// LostShare is how many of a pool's instances are at gates that have just failed.
func (p *Placer) LostShare(nowS float64, name fleet.Pool) float64 {
	lost, all := 0, p.poolNamed(name).instances
	for _, i := range all {
		if nowS < i.gate.avoidUntilS {
			lost++
		}
	}
	return float64(lost) / float64(max(len(all), 1))
}
