package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// Releaser is a decoder that fetches a context only so that its prefill worker frees it.
type Releaser struct {
	Gate  reach.Gate
	Index int
}

// Releaser draws one among the members' instances of a model. It prefers those that take work, since the fetch would wake an idle one.
func (rt *Router) Releaser(nowS float64, members []*plan.Member, model *Model) (drawn Releaser, found bool) {
	var open, closed []Releaser
	wanted := Proposal{Only: model}
	for _, member := range members {
		for index := range member.Instances {
			role := rt.held.Role(nowS, rt.numbering, member.FirstSlot+plan.Slot(index))
			switch {
			case !wanted.Suits(&member.Instances[index]) || rt.Reach.IsDown(GateOf(member)):
			case role == plan.Out || role == plan.Barred || role == plan.Closed || role == plan.Capped:
				closed = append(closed, Releaser{GateOf(member), index})
			default:
				open = append(open, Releaser{GateOf(member), index})
			}
		}
	}
	if len(open) == 0 {
		open = closed
	}
	if len(open) == 0 {
		return drawn, false
	}
	return open[rt.random.IntN(len(open))], true
}
