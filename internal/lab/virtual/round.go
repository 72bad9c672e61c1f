package virtual

import (
	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// sendAsks sends a round's proposals, and closes the streams of those that the request has no more use for.
func (c *call) sendAsks() {
	w := c.client.world
	if taken := c.Taken; taken != nil {
		c.reservation, c.Taken = taken.Stream.(*reservation), nil
	}
	unsent, closed := c.TakeAsks()
	for _, ask := range closed {
		c.release(ask)
	}
	if len(unsent) == 0 {
		return
	}
	c.rounds++
	for _, ask := range unsent {
		c.sendAsk(ask)
	}
	endS := c.RoundEndS
	c.router.later(endS-w.nowS+1e-9, func() {
		if c.State == attempt.Proposing && c.RoundEndS == endS && c.InRounds() {
			c.RoundOver(w.nowS)
			c.act()
		}
	})
}

// release closes a proposal's stream. Its gate keeps the room until the close has crossed the network.
func (c *call) release(ask *attempt.Ask) {
	w, router := c.client.world, c.router
	if given, reserved := ask.Stream.(*reservation); reserved {
		ask.Stream = nil
		w.probe.pools[given.instance.Pool].released++
		w.probe.messages++
		w.after(w.delayS(&router.node, &given.machine().node), func() { router.tell(given.machine(), given.revoke) })
	}
}

func (c *call) sendAsk(ask *attempt.Ask) {
	r, w, core, sentS := c.client, c.client.world, c.core, c.client.world.nowS
	reply, gaveUp := new(attempt.Reply), false
	c.asked++
	w.probe.asking(c, ask.Gate, ask.Proposal.Index, ask.Source())
	w.probe.messages += 2
	c.router.askBy(ask.Gate, ask.Wait, func(m *machine) {
		if gaveUp || ask.Closed { // the stream's close came with it
			return
		}
		var given *reservation
		if given, *reply = m.instances[ask.Proposal.Index].propose(r, &ask.Proposal); given != nil {
			ask.Stream = given
		}
		reply.Loss = m.packets.report(c.router)
	}, func(ok bool, found reach.Symptom) {
		switch gaveUp = !ok; {
		case ask.Closed && ok: // a real router would ping a gate that has outlasted its round
			core.Reach.Answered(ask.Gate, w.nowS-sentS)
		case ask.Closed:
			core.Avoid(w.nowS, ask.Gate, found)
		case ok:
			c.RepliedTo(w.nowS, ask, reply)
			c.act()
		default:
			c.unanswered++
			c.release(ask)
			c.UnansweredBy(w.nowS, ask, found)
			c.act()
		}
	})
}
