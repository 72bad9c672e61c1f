package virtual

import (
	"github.com/cespare/xxhash/v2"

	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/attempt/gap"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// call does for a request at one router what package attempt decides.
type call struct {
	attempt.Request
	client *request
	router *router
	// awaited is the action that the request waits for. A reply or a timer that finds another is stale, as after the client has left.
	awaited action.Awaited
	// relay is the last one that was asked for.
	relay action.Relay
	// proposals are those that are open. waits counts the times that it has set a timer for their replies.
	proposals []*proposal
	waits     int
	// source is the run that is being relayed.
	source *reservation
	worker workerStream
	// ending is a whole run whose last token waits for the key table.
	ending *reservation
	// unsent is set while the commit has not reached its gate, blocked while tokens cannot reach the client, and flowing once any have.
	unsent, blocked, flowing bool
	need                     gap.Need
	// watched is set while the client is timing the router's silence.
	watched bool
	// space is what it holds while it waits.
	space budget.Share
	away  forwarded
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
	c.Key, c.Try = r.key(), wire.Try{Call: 1, Number: uint32(len(r.Retries) + 1)}
	if informed, ok := c.router.placer.(ArrivalPlacer); ok {
		c.Placer = informedPlacer{c.router.placer, informed, *a}
	}
	c.step(event.Arrived{Progress: r.progress()})
}

// step gives the request an event, and carries out the actions that it returns. Some notices ask for nothing here:
// renewals end with their stream, gates keep whole answers for as long as anyone asks, and a key's only client reads any run that it joins.
func (c *call) step(e event.Event) {
	w := c.client.world
	for _, a := range c.Step(w.nowS, e) {
		switch a := a.(type) {
		case action.Close:
			c.close(a)
		case action.CloseProposal:
			c.closeProposal(action.ProposalID(a))
		case *action.Propose:
			c.propose(a)
		case *action.TellDirectory:
			c.tellDirectory(a)
		case action.Accept:
			c.endWait()
		case *action.SendVerdict:
			c.sendVerdict(a.Verdict)
		case *action.CloseRecord:
			if a.Farewell != nil {
				c.router.tellTable(*a.Farewell)
			}
		case action.Awaited:
			c.awaited = a
			c.await()
		}
	}
}

// awaits reports whether the call is waiting for an action of a type.
func awaits[A action.Awaited](c *call) bool {
	_, is := c.awaited.(A)
	return is
}

func (c *call) close(stream action.Close) {
	switch stream {
	case action.CloseForward:
		c.closeAway(true)
	case action.CloseRelay:
		c.ending = nil
	}
}

// await starts the awaited action.
func (c *call) await() {
	switch a := c.awaited.(type) {
	case *action.Locate:
		c.locate(a)
	case *action.Enter:
		c.step(event.Entered{HasPlace: true})
	case *action.AwaitReplies:
		c.awaitReplies(a.ForS)
	case *action.Forward:
		c.forward(a)
	case *action.CopyHome:
		c.copyHome(a)
	case *action.Consult:
		c.consult(a)
	case *action.Attach:
		c.attach(a)
	case *action.Relay:
		c.stream(a)
	case *action.ResumeRelay:
		c.sendEnd()
	case *action.Pause:
		c.router.later(a.ForS, func() {
			if awaits[*action.Pause](c) {
				c.step(event.Woke{})
			}
		})
	case action.AwaitTurn:
		c.keepWaiting()
	case *action.CheckClient: // clients reach every router
		c.step(event.ClientChecked{Present: true})
	case action.Withdraw:
		c.step(event.Withdrawn{Unsent: true})
	case *action.Respond:
		end := a.End
		c.endWait()
		c.countSearch()
		c.step(event.Responded{})
		if end.Outcome != wire.Cancelled {
			c.client.answered(end)
		}
	}
}

func (c *call) attach(a *action.Attach) {
	r, gaveUp := c.client, false
	wanted := r.run(a.Attach.Run)
	var fate wire.Fate
	c.router.ask(a.Gate, a.Wait, func(*machine) {
		if !gaveUp {
			fate = wanted.attach()
		}
	}, func(ok bool, found reach.Symptom) {
		gaveUp = !ok || awaits[*action.Respond](c)
		if gaveUp && fate == wire.Joined {
			c.router.tell(wanted.machine(), wanted.detach)
		}
		switch {
		case awaits[*action.Respond](c):
		case !ok:
			c.step(event.Unanswered{Symptom: found})
		case wanted == nil:
			c.step(event.Attached{Reply: wire.Attached{Fate: fate}})
		default:
			c.step(event.Attached{Reply: wire.Attached{Fate: fate, Model: wanted.model}})
		}
	})
}

func (c *call) stream(a *action.Relay) {
	c.relay, c.need = *a, a.Need
	if a.Source.Site != "" {
		c.streamAway()
		return
	}
	r := c.client
	source := r.run(a.Source.Run)
	if a.Commit {
		source = c.endProposal(a.Reserved).given
	}
	if a.Worker != nil {
		c.worker = workerStream{reservation: c.endProposal(a.WorkerReserved).given}
	}
	c.source = source
	if source.endHeld = c.holdsEnd(); source.endHeld {
		c.keepRecord()
	}
	c.router.advise() // in the response's headers
	c.unsent, c.blocked, c.flowing = a.Commit, true, false
	if !c.unsent {
		c.review()
		return
	}
	c.countSearch()
	r.placed = true
	r.world.after(r.world.delayS(&c.router.node, &source.machine().node), func() {
		if c.source == source {
			r.review()
		}
	})
}

// holdsEnd reports whether the relay's last token waits for the key table.
func (c *call) holdsEnd() bool { return c.relay.Hold.Holds(true) }

// review acts on the state of the stream. It is called whenever that may have changed, while the router runs.
func (c *call) review() {
	if c.source == nil {
		return
	}
	r, m := c.client, c.source.machine()
	if c.unsent && c.router.reaches(m) && c.source.known() {
		c.unsent = false
		c.source.commitInRound(c.relay.Silences)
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
	failure := event.Failure{Cause: cause, Unstarted: unstarted, PastContext: cause == fleet.CauseRejected, AtWorker: leg != c.source}
	c.collect()
	c.closeSource()
	if r.Tokens == r.WantTokens {
		c.step(event.Finished{})
	} else {
		c.step(event.Failed{Failure: failure, Progress: c.progress()})
	}
}

// progress has the engine's count of the prompt once this router has relayed a token.
func (c *call) progress() event.Progress {
	progress := c.client.progress()
	if c.Status().FirstS > 0 {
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
	c.step(event.Cancelled{})
}

// collect gives the client the tokens made so far, if they flow. It is called when a stream ends, and before a fault changes anything.
func (c *call) collect() {
	if c == nil || c.source == nil || c.blocked {
		return
	}
	r := c.client
	if r.take(c.source, hopS+c.router.queueS+r.world.delayS(&c.router.node, &c.source.machine().node)) {
		c.flowing = true
		c.Step(r.SentS+r.LastS, event.Advanced{})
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
	if c == nil || c.source == nil || c.flowing || !c.router.running() || !c.Router.Reach.Beyond(c.relay.Source.Gate) {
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
