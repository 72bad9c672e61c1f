package local

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// Releaser is a decoder that fetches a context only so that its prefill worker frees it.
type Releaser struct {
	Gate  reach.Gate
	Index int
	// Own is set if the context was made for it.
	Own bool
}

// Releasers lists the members' instances of a model, in the order in which to ask them until one tries. A fetch from a worker
// that fails can bring down its decoder, so the context's own comes first, and the rest in an order that is the same for all contexts.
// Among those it prefers any that take work, since the fetch would wake an idle one.
func (s *Site) Releasers(nowS float64, members []*plan.Member, model *wire.Model, madeFor wire.Decoder) []Releaser {
	var own, open, closed []Releaser
	wanted := wire.Proposal{Only: model}
	for _, member := range members {
		gate := wire.GateOf(member)
		for index := range member.Instances {
			role := s.held.Role(nowS, s.numbering, member.FirstSlot+plan.Slot(index))
			releaser := Releaser{Gate: gate, Index: index, Own: madeFor == wire.Decoder{Gate: gate.Name, Index: index}}
			switch {
			case !wanted.Suits(&member.Instances[index]) || s.Reach.IsDown(gate):
			case releaser.Own:
				own = append(own, releaser)
			case role == plan.Out || role == plan.Barred || role == plan.Closed || role == plan.Capped:
				closed = append(closed, releaser)
			default:
				open = append(open, releaser)
			}
		}
	}
	return slices.Concat(own, open, closed)
}
