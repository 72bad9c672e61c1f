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
	given *reservation
	// closedS is when the request named it for the last time, or 0.
	sentS, closedS float64
}

func (c *call) propose(a *action.Propose) {
	r, router := c.client, c.router
	p := &proposal{Propose: *a, sentS: r.world.nowS}
	c.proposals = append(c.proposals, p)
	router.ask(a.Gate, reach.Wait{LeastS: math.Inf(1)}, func(m *machine) {
		in := m.instances[p.Proposal.Index]
		p.given, p.reply = in.propose(r, &p.Proposal)
		in.tellRoom(router, &p.reply)
		p.reply.Loss = m.packets.report(router)
		if p.closedS > 0 { // the close follows it down the same stream
			router.release(p.given, p.closedS-p.sentS)
		}
	}, func(ok bool, found reach.Symptom) {
		switch {
		case p.closedS > 0: // and the call may have been reused
		case ok:
			c.step(event.Replied{Proposal: p.ID, Reply: p.reply})
		default:
			c.step(event.Unanswered{Proposal: p.ID, Symptom: found})
		}
	})
}

// endProposal returns a proposal that the request has named for the last time.
func (c *call) endProposal(id action.ProposalID) *proposal {
	at := slices.IndexFunc(c.proposals, func(p *proposal) bool { return p.ID == id })
	p := c.proposals[at]
	p.closedS, c.proposals = max(c.client.world.nowS, math.SmallestNonzeroFloat64), slices.Delete(c.proposals, at, at+1)
	return p
}

func (c *call) closeProposal(id action.ProposalID) {
	if given, r := c.endProposal(id).given, c.router; given != nil {
		r.release(given, r.world.delayS(&r.node, &given.machine().node))
	}
}

// release gives up a reservation, which may be nil. It holds its room until the close has crossed the network, after delayS.
func (r *router) release(given *reservation, delayS float64) {
	if given != nil {
		given.released = true
		r.world.after(delayS, func() { r.tell(given.machine(), given.revoke) })
	}
}

// awaitReplies wakes the request, unless it has taken a step by then.
func (c *call) awaitReplies(forS float64) {
	w := c.client.world
	if w.run.PlannedFaults == 0 && len(w.faults) == 0 && forS > 2*hopS { // every reply is sure to come first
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
