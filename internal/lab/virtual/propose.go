package virtual

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// proposal is the stream of one of a call's proposals.
type proposal struct {
	action.Propose
	reply wire.Reply
	// given is set once its gate has reserved room.
	given  *reservation
	closed bool
}

func (c *call) propose(a *action.Propose) {
	r, p := c.client, &proposal{Propose: *a}
	c.proposals = append(c.proposals, p)
	c.router.ask(a.Gate, reach.Wait{LeastS: math.Inf(1)}, func(m *machine) {
		if !p.closed { // or else the stream's close comes with it, or close behind
			p.given, p.reply = m.instances[p.Proposal.Index].propose(r, &p.Proposal)
			p.reply.Loss = m.packets.report(c.router)
		}
	}, func(ok bool, found reach.Symptom) {
		switch {
		case p.closed:
		case ok:
			c.step(event.Replied{Proposal: p.ID, Reply: p.reply})
		default:
			c.step(event.Unanswered{Proposal: p.ID, Symptom: found})
		}
	})
}

// endProposal returns the reservation, if any, of a proposal that the request has named for the last time.
func (c *call) endProposal(id action.ProposalID) *reservation {
	at := slices.IndexFunc(c.proposals, func(p *proposal) bool { return p.ID == id })
	p := c.proposals[at]
	p.closed, c.proposals = true, slices.Delete(c.proposals, at, at+1)
	return p.given
}

// closeProposal leaves a reservation its room until the close has crossed the network.
func (c *call) closeProposal(id action.ProposalID) {
	if given, r := c.endProposal(id), c.router; given != nil {
		r.world.after(r.world.delayS(&r.node, &given.machine().node), func() { r.tell(given.machine(), given.revoke) })
	}
}

// awaitReplies wakes the request, unless it has taken a step by then.
func (c *call) awaitReplies(forS float64) {
	w := c.client.world
	if w.run.PlannedFaults == 0 && forS > 2*hopS { // every reply is sure to come first
		return
	}
	c.waits++
	wait := c.waits
	c.router.later(forS, func() {
		if c.waits == wait && awaits[*action.AwaitReplies](c) {
			c.step(event.Woke{})
		}
	})
}
