package router

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// proposals are those that a call has open. However many there are, they share the call's goroutine, one bell and one timer.
type proposals struct {
	open  []proposal
	bell  chan struct{}
	timer *time.Timer
	// reply is zero between two polls.
	reply wire.Reply
}

type proposal struct {
	*gatelink.Question
	id action.ProposalID
	// reported is set once the request has been told its outcome. replied and declined say what that was.
	reported, replied, declined bool
}

// remove returns a proposal that the request has named for the last time.
func (p *proposals) remove(id action.ProposalID) proposal {
	at := slices.IndexFunc(p.open, func(open proposal) bool { return open.id == id })
	named := p.open[at]
	p.open = slices.Delete(p.open, at, at+1)
	return named
}

func (c *call) propose(a *action.Propose) {
	a.Proposal.BodyBytes, a.Proposal.FirmBytes = c.gateBytes()
	a.Proposal.Notices = true
	a.Proposal.Unstreamed = a.Proposal.Workers && !c.request.Stream
	if c.Keyed() && c.apiKey.IsTenant() {
		_, alias, _ := c.apiKey.Entry()
		a.Proposal.Gateway = crc32.ChecksumIEEE([]byte(alias)) | 1
	}
	if a.Proposal.Prefill {
		a.Proposal.BodyBytes = len(c.request.Body) + len(c.text)
		a.Proposal.FirmBytes = a.Proposal.BodyBytes
	}
	p := &c.proposals
	if p.bell == nil {
		p.bell = make(chan struct{}, 1)
	}
	p.open = append(p.open, proposal{Question: c.rt.links.Ask(a.Gate, &a.Proposal, p.bell), id: a.ID})
}

func (c *call) closeProposal(id action.ProposalID) {
	closed := c.proposals.remove(id)
	closed.Close(closed.declined)
	if !closed.replied && c.ctx.Err() == nil {
		c.rt.metrics.unanswered.Inc()
	}
}

// awaitReplies looks for a reply once more when its time is up, so that a router which has stalled does not take its gates for silent.
func (c *call) awaitReplies(forS float64) event.Event {
	p := &c.proposals
	if e := c.nextReply(); e != nil {
		return e
	}
	if p.timer == nil {
		p.timer = time.NewTimer(c.rt.Clock.Real(forS))
	} else {
		p.timer.Reset(c.rt.Clock.Real(forS))
	}
	defer p.timer.Stop()
	for due := false; !due; {
		select {
		case <-p.bell:
		case <-p.timer.C:
			due = true
		case <-c.ctx.Done():
			return event.Cancelled{}
		}
		if e := c.nextReply(); e != nil {
			return e
		}
	}
	return event.Woke{}
}

// nextReply returns the outcome of the first proposal that has a new one, or nil.
func (c *call) nextReply() event.Event {
	p := &c.proposals
	for at := range p.open {
		open := &p.open[at]
		if open.reported {
			continue
		}
		done, err := open.Poll(&p.reply)
		switch open.reported = done; {
		case err != nil:
			p.reply = wire.Reply{}
			c.rt.Log.Debug("a proposal got no reply", "error", err)
			return event.Unanswered{Proposal: open.id, Symptom: symptomOf(err)}
		case done:
			replied := event.Replied{Proposal: open.id, Reply: p.reply}
			open.replied, open.declined, p.reply = true, p.reply.Refusal != fleet.Admitted, wire.Reply{}
			c.rt.metrics.proposals.Inc()
			return replied
		}
	}
	return nil
}

func (rt *Router) noticed(gate reach.Gate, index int, tokens plan.Rough) {
	rt.decide(func(nowS float64) { rt.placer.SetRoom(nowS, prefix.Place{Gate: gate.Name, Index: index}, tokens, true) })
}

// tellSearch is due once, as the request is accepted or refused, and before its client is sent anything.
func (c *call) tellSearch() {
	cost := c.Status().Search
	c.rt.metrics.searches.Inc()
	c.rt.metrics.rounds.Add(float64(cost.Rounds))
	if cost.Woke {
		c.rt.metrics.wakes.Inc()
	}
	if c.client.request.Header.Get(chat.HeaderSearch) != "" {
		c.client.w.Header().Set(chat.HeaderSearch, chat.Search(cost).String())
	}
}
