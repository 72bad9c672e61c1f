package virtual

import (
	"github.com/cespare/xxhash/v2"

	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// call does for a request at one router what package attempt decides.
type call struct {
	attempt.Request
	client *request
	router *router
	// core is the router's when the call came.
	core *attempt.Router
	// reservation is the open stream of a proposal, and source the one that is being relayed.
	reservation, source *reservation
	worker              workerStream
	// ending is a whole run whose last token waits for the key table.
	ending *reservation
	// unsent is set while the commit has not reached its gate, blocked while tokens cannot reach the client, and flowing once any have.
	unsent, blocked, flowing bool
	need                     attempt.Need
	// watched is set while the client is timing the router's silence.
	watched bool
	// space is what it holds while it waits.
	space budget.Share
	away  forwarded
	// These are for the probe.
	rounds, asked, unanswered int
}

func (c *call) begin() {
	r, a := c.client, &c.client.arrival
	if r.call != c {
		return
	}
	c.Spec = attempt.Spec{
		Class: &r.world.classes[r.Class], PromptTokens: a.EstimatedTokens(), MaxTokens: a.MaxTokens, Choices: 1, Repeated: r.search.InDoubt,
		Traits: estimate.Traits{Key: a.Key, Effort: uint8(chat.EffortNamed(a.Effort)), Tools: a.ToolCallTokens > 0, MaxTokens: a.MaxTokens},
	}
	if c.Repeated || r.search.TurnedAway() {
		c.WaitedS = r.world.nowS - r.SentS - r.LastS
	}
	if a.SystemPrompt != "" {
		c.Traits.SystemHash = xxhash.Sum64String(a.SystemPrompt)
	}
	if a.User != "" {
		c.Traits.UserHash = xxhash.Sum64String(a.User)
	}
	c.Traits.HintTokens = a.ExpectedTokens
	if a.Key != "" { // so the site has several
		c.Tenant.ID, c.Tenant.Rank = uint32(xxhash.Sum64String(a.Key))|1, r.world.options.Ranks[a.Key]
	}
	c.MayRunIn = fleet.Residency(a.MayRunIn.String())
	c.describeText()
	c.describeWait()
	c.KeyAlias = a.Key
	c.Key, c.Try = r.key(), attempt.Try{Call: 1, Number: uint32(len(r.Retries) + 1)}
	if informed, ok := c.router.placer.(ArrivalPlacer); ok {
		c.Placer = informedPlacer{c.router.placer, informed, *a}
	}
	c.Begin(r.world.nowS, c.core, r.progress())
	c.act()
}

// act does what the request's state asks for.
func (c *call) act() {
	w := c.client.world
	c.sendAsks()
	if c.reservation != nil && !c.Reserved() {
		c.router.tell(c.reservation.machine(), c.reservation.revoke)
		c.reservation = nil
	}
	if !c.WorkerReserved() {
		c.closeWorker()
	}
	c.sendEntry()
	if c.Accepted() || c.State == attempt.Ended {
		c.endWait()
	}
	c.sendVerdict()
	if c.State != attempt.Streaming && !c.Finishing() {
		c.ending = nil
	}
	switch c.State {
	case attempt.Locating:
		c.locate()
	case attempt.Entering:
		c.Entered(w.nowS, true)
		c.act()
	case attempt.Proposing:
		if !c.InRounds() {
			c.propose()
		}
	case attempt.Forwarding:
		c.forward()
	case attempt.Copying:
		c.copyHome()
	case attempt.Consulting:
		c.consult()
	case attempt.Attaching:
		c.attach()
	case attempt.Streaming:
		c.stream()
	case attempt.Pausing:
		c.router.later(c.Wait.LeastS, func() {
			if c.State == attempt.Pausing {
				c.Woke(w.nowS)
				c.act()
			}
		})
	case attempt.Queued:
		c.keepWaiting()
	case attempt.Hailing: // clients reach every router
		c.Hailed(w.nowS, true)
		c.act()
	case attempt.Withdrawing:
		c.Withdrawn(w.nowS, true)
		c.act()
	case attempt.Ended:
		if farewell, due := c.Farewell(); due {
			c.router.tellTable(farewell)
		}
		c.client.answered(c.End)
	}
}

func (c *call) propose() {
	r, w := c.client, c.client.world
	var reply attempt.Reply
	var given *reservation
	gaveUp := false
	c.rounds++
	c.asked++
	w.probe.asking(c, c.Gate, c.Proposal.Index, c.CandidateSource())
	w.probe.messages += 2
	c.router.askBy(c.Gate, c.Wait, func(m *machine) {
		if !gaveUp { // the stream's close came with it
			given, reply = m.instances[c.Proposal.Index].propose(r, &c.Proposal)
			reply.Loss = m.packets.report(c.router)
		}
	}, func(ok bool, found reach.Symptom) {
		gaveUp = !ok || c.State == attempt.Ended
		if !ok {
			c.unanswered++
		}
		if gaveUp && given != nil {
			c.router.tell(given.machine(), given.revoke)
		}
		switch {
		case c.State == attempt.Ended:
			return
		case !ok:
			c.Unanswered(w.nowS, found)
		case c.Proposal.Prefill:
			c.worker = workerStream{reservation: given}
			c.Replied(w.nowS, &reply)
		default:
			c.reservation = given
			c.Replied(w.nowS, &reply)
		}
		c.act()
	})
}

func (c *call) attach() {
	r, gaveUp := c.client, false
	wanted := r.run(c.Source.Run)
	var fate attempt.Fate
	c.router.ask(c.Gate, c.Wait, func(*machine) {
		if !gaveUp {
			fate = wanted.attach()
		}
	}, func(ok bool, found reach.Symptom) {
		gaveUp = !ok || c.State == attempt.Ended
		if gaveUp && fate == attempt.Joined {
			c.router.tell(wanted.machine(), wanted.detach)
		}
		switch {
		case c.State == attempt.Ended:
			return
		case !ok:
			c.Unanswered(r.world.nowS, found)
		case wanted == nil:
			c.Attached(r.world.nowS, attempt.Attached{Fate: fate})
		default:
			c.Attached(r.world.nowS, attempt.Attached{Fate: fate, Model: wanted.model})
		}
		c.act()
	})
}

func (c *call) stream() {
	if c.Site() != "" {
		c.streamAway()
		return
	}
	if c.ending != nil {
		c.sendEnd()
		return
	}
	r := c.client
	source := r.run(c.Source.Run)
	c.source, c.reservation, c.need = source, nil, c.Need()
	if source.endHeld = c.MustFinish(true); source.endHeld {
		c.keepRecord()
	}
	c.router.advise() // in the response's headers
	c.unsent, c.blocked, c.flowing = c.Reserved(), true, false
	if !c.unsent {
		c.review()
		return
	}
	r.world.probe.committed(c, source.instance)
	r.world.probe.messages++
	r.world.after(r.world.delayS(&c.router.node, &source.machine().node), func() {
		if c.source == source {
			r.review()
		}
	})
}

// review acts on the state of the stream. It is called whenever that may have changed, while the router runs.
func (c *call) review() {
	if c.source == nil {
		return
	}
	r, m := c.client, c.source.machine()
	if c.unsent && c.router.reaches(m) && c.source.known() {
		c.unsent = false
		c.source.commitInRound(c.Silences)
	}
	if c.worker.reservation != nil && c.reviewWorker() {
		return
	}
	heard := c.router.hears(m)
	if heard && c.blocked {
		r.resumedS = r.world.nowS
	}
	c.blocked = !heard
	cause, unstarted, ended := c.source.end()
	switch {
	case !c.source.known():
		if r.world.passes(&m.node, &c.router.node) {
			c.fail(fleet.CauseLinkBroken, false)
		}
	case heard && ended && cause == "" && c.source.endHeld:
		c.finish()
	case heard && ended:
		c.fail(cause, unstarted)
	}
}

// fail ends the stream, which is no failure if the client has the whole answer.
func (c *call) fail(cause fleet.Cause, unstarted bool) { c.failAt(c.source, cause, unstarted) }

// failAt is fail for a failure of either leg.
func (c *call) failAt(leg *reservation, cause fleet.Cause, unstarted bool) {
	r := c.client
	failure := attempt.Failure{Cause: cause, Unstarted: unstarted, PastContext: cause == fleet.CauseRejected, AtWorker: leg != c.source}
	c.collect()
	c.closeSource()
	if r.Tokens == r.WantTokens {
		c.Finished()
	} else {
		c.Failed(r.world.nowS, failure, c.progress())
	}
	c.act()
}

// progress has the engine's count of the prompt once this router has relayed a token.
func (c *call) progress() attempt.Progress {
	progress := c.client.progress()
	if c.FirstS > 0 {
		progress.PromptTokens = c.client.PromptTokens
	}
	return progress
}

func (c *call) closeSource() {
	if source := c.source; source != nil && c.unsent {
		c.router.tell(source.machine(), source.revoke)
	} else if source != nil {
		c.router.tell(source.machine(), source.detach)
	}
	c.source = nil
	c.closeWorker()
}

// cancel is for a call whose client has left.
func (c *call) cancel() {
	c.closeSource()
	c.closeAway(true)
	c.Cancel()
	c.sendAsks()
	c.endWait()
	if c.reservation != nil {
		c.router.tell(c.reservation.machine(), c.reservation.revoke)
	}
}

// collect gives the client the tokens made so far, if they flow. It is called when a stream ends, and before a fault changes anything.
func (c *call) collect() {
	if c == nil || c.source == nil || c.blocked {
		return
	}
	r := c.client
	if r.take(c.source, hopS+c.router.queueS+r.world.delayS(&c.router.node, &c.source.machine().node)) {
		c.flowing = true
		c.Advanced(r.SentS + r.LastS)
		if r.guest != nil {
			r.deliver()
		}
	}
}

func (c *call) needS(silentS float64) float64 {
	c.collect()
	contextTokens := 0
	if c.flowing {
		contextTokens = c.client.PromptTokens + c.client.Tokens
	}
	return c.need.S(c.client.world.nowS-silentS, contextTokens)
}

func (c *call) leaveIfUnheard() {
	if c == nil || c.source == nil || c.flowing || !c.router.running() || !c.core.Reach.Beyond(c.Gate) {
		return
	}
	c.collect()
	if !c.flowing {
		c.router.later(0, func() {
			if c.source != nil {
				c.fail(fleet.CauseLinkBroken, false)
			}
		})
	}
}
