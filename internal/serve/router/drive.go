package router

import (
	"fmt"

	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// drive carries out the request's actions, from its first event until it has ended.
func (c *call) drive(first event.Event) {
	c.NoHandover = !c.request.CanHandOver()
	for c.step(first); c.awaited != nil; {
		c.advance()
	}
}

// advance carries out the awaited action, and tells the request what came of it.
func (c *call) advance() {
	e := c.await()
	switch c.awaited.(type) {
	case *action.Relay, *action.ResumeRelay: // the client may have had the whole answer before it left
	default:
		if c.ctx.Err() != nil {
			e = event.Cancelled{}
		}
	}
	if e != nil {
		c.step(e)
	}
}

// step gives the request an event, and carries out the notices that it returns.
func (c *call) step(e event.Event) {
	var actions []action.Action
	c.rt.decide(func(nowS float64) { actions = c.Step(nowS, e) })
	c.spans.Follow(c.Trail())
	c.take(actions)
}

// responded is due once the client has been sent all that it will get.
func (c *call) responded() { c.take(c.Step(c.rt.Clock.NowS(), event.Responded{})) }

func (c *call) take(actions []action.Action) {
	for _, a := range actions {
		switch a := a.(type) {
		case action.Close:
			c.close(a)
		case action.CloseProposal:
			c.closeProposal(action.ProposalID(a))
		case *action.Propose:
			c.propose(a)
		case action.Accept:
			c.accept()
		case *action.TellDirectory:
			c.rt.tell(a.Gate, a.Entry)
		case *action.SendVerdict:
			c.sendVerdict(a.Verdict)
		case *action.ProlongText:
			c.rt.tell(a.Gate, &gatelink.Watch{Run: a.Run, Key: c.Key, Prolongs: true})
		case action.StopRenewals:
			c.stopRenewals()
		case *action.CloseRecord:
			c.rt.closeRecord(*a)
		case *action.Respond:
			c.awaited, c.end = nil, a.End
		case *action.ResumeRelay:
			c.awaited, c.holding = a, false
		case action.Awaited:
			c.awaited = a
		}
	}
}

func (c *call) close(stream action.Close) {
	switch stream {
	case action.CloseAttach:
		closeStream(&c.attached)
	case action.CloseForward:
		c.away.close()
	case action.CloseRelay: // the relay closes its streams as it returns
		c.holding = false
	}
}

func closeStream(stream **gatelink.Stream) {
	if *stream != nil {
		(*stream).Close()
		*stream = nil
	}
}

// accept does nothing for a request from another site, whose first router keeps the client waiting.
func (c *call) accept() {
	if c.client != nil {
		c.charge.endWait()
		c.client.accept()
		c.tellSearch()
		c.rt.heartbeats.start(c.client)
	}
}

// await returns the event that answers the awaited action. It returns nil from a relay that the request has already left.
func (c *call) await() event.Event {
	switch a := c.awaited.(type) {
	case *action.Enter:
		return event.Entered{HasPlace: c.enter(a.Limit)}
	case *action.Locate:
		return c.locate(a)
	case *action.AwaitReplies:
		return c.awaitReplies(a.ForS)
	case *action.Consult:
		return event.Consulted{Result: c.rt.askTable(c.ctx, a.Op, a.WaitS)}
	case *action.Attach:
		return c.attach(a)
	case *action.Pause:
		c.rt.Clock.Sleep(c.ctx, a.ForS)
		return event.Woke{}
	case action.AwaitTurn:
		return c.awaitTurn()
	case *action.CheckClient:
		return event.ClientChecked{Present: c.to.answersWithin(c.ctx, c.rt.Clock.Real(a.WaitS))}
	case action.Withdraw:
		return event.Withdrawn{Unsent: c.to.withdraw()}
	case *action.Forward:
		return c.forward(a)
	case *action.CopyHome:
		return c.copyHome(a)
	case *action.Relay:
		if a.Source.Site != "" {
			return c.relayAway(a)
		}
		return c.relay(a)
	}
	panic(fmt.Sprintf("router: no way to carry out %T", c.awaited))
}
