package router

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// relay passes a run's events to the client, until the answer is whole or the run fails.
func (c *call) relay(a *action.Relay) event.Event {
	to := &delivery{call: c, stream: c.attached, gate: a.Source.Gate, hold: a.Hold}
	if c.attached = nil; a.Commit {
		to.stream = c.proposals.remove(a.Reserved).Stream()
	}
	defer to.stream.Close()
	defer c.charge.piece.Set(0) // the link may break inside one
	defer context.AfterFunc(c.ctx, to.stream.Close)()
	if a.Commit {
		commit := c.commit(a.Silences)
		commit.Owner = c.apiKey.Name
		// The commit may have arrived even if sending fails. Either way Follow finds out.
		_ = to.stream.Commit(commit)
	} else {
		c.rt.metrics.attaches.Inc()
	}
	var prefill *prefillRelay
	if a.Worker != nil {
		prefill = c.relayPrefill(to.stream, c.proposals.remove(a.WorkerReserved).Stream())
		defer prefill.worker.Close()
	}
	c.beginRelay(a)
	if c.request.Stream {
		need := a.Need
		to.stream.SetNeed(func(silentS float64) float64 { return need.S(c.rt.Clock.NowS()-silentS, int(to.contextTokens.Load())) })
		if prefill != nil {
			prefill.worker.SetNeed(func(silentS float64) float64 { return need.S(c.rt.Clock.NowS()-silentS, 0) })
		}
		defer c.rt.Clock.Repeat(reach.PromptS, to.leaveIfUnheard)()
	}
	failure := to.follow()
	switch {
	case to.dropped:
		return nil
	case failure == nil && to.delivered:
		return event.Finished{}
	case failure == nil || c.ctx.Err() != nil || c.to.gone():
		c.leaveWithRun(to.gate)
		return event.Cancelled{}
	}
	atWorker := false
	if prefill != nil {
		failure, atWorker = prefill.blame(failure, len(c.mark) > 0 || c.request.RequiresCall())
	}
	if counter, known := c.rt.metrics.failures[failure.Cause]; known && failure.Cause != fleet.CauseRejected { // a later gate may have more
		counter.Inc()
	}
	c.noteOutgrown(failure)
	c.reason = cmp.Or(failure.Rejection, failure.Reason)
	progress := c.progress()
	failed := event.Failure{Cause: failure.Cause, Unstarted: failure.Unstarted, AtWorker: atWorker}
	if c.reason != nil {
		failed.Explained, failed.Worked = !c.reason.Unexplained, c.reason.Worked
		failed.PastContext = c.reason.Code == chat.CodePastContext
	}
	return event.Failed{Failure: failed, Progress: progress}
}

// beginRelay is the same for a run of this site and for a peer's.
func (c *call) beginRelay(a *action.Relay) {
	c.keepRecord(a.Renewal)
	c.source, c.model, c.ranAt = a.Source, a.Source.Model, a.Source.Site
	c.enter(0)
}

func (c *call) commit(silences int) *gatelink.Commit {
	return &gatelink.Commit{
		RequestID: c.id, Endpoint: c.request.Endpoint, Trace: c.spans.Pass(c.trace), Body: c.request.Body, Mark: string(c.mark), Text: c.text,
		StreamUnsafe: c.apiKey.StreamUnsafe, Silences: silences, Summary: c.request.Summary, EventIDs: c.eventIDs, Namespace: c.charge.namespace,
		WantsUsage: true,
	}
}

// delivery takes one stream's events for a call.
type delivery struct {
	*call
	stream *gatelink.Stream
	gate   reach.Gate
	hold   action.Hold
	// delivered is set once the final piece has been passed on, and dropped once the key table has not accepted the run.
	delivered, dropped bool
	// uncopied is that of the action which has resumed the relay.
	uncopied bool
	// far is set if the stream is from another site.
	far bool
	// counted is set once the run's engine has given its count of the prompt.
	counted bool
	// contextTokens is 0 until the first token.
	contextTokens atomic.Int64
}

// follow is its stream's Follow.
func (d *delivery) follow() *gatelink.Failure {
	failure := d.stream.Follow(d)
	if failure != nil {
		d.meter(failure.Usage)
	}
	d.countEnergy()
	return failure
}

func (d *delivery) leaveIfUnheard() (againS float64) {
	if d.contextTokens.Load() > 0 {
		return 0
	}
	var beyond bool
	d.rt.decide(func(float64) { beyond = d.rt.core.Reach.Beyond(d.gate) })
	if beyond {
		d.stream.Close()
	}
	return reach.TickS
}

func (d *delivery) AwaitRoom(bytes int) bool {
	if !d.charge.awaitScores(d.ctx, bytes) { // first, so that it holds no piece's room while it waits
		return false
	}
	fits := d.charge.awaitPiece(d.ctx, bytes*d.to.copies())
	if d.far || !d.request.Stream { // Nothing follows a whole answer, so the wider window cannot fill with more than was charged.
		d.stream.Widen()
	}
	return fits
}

func (d *delivery) Take(events *gatelink.Events) bool {
	defer d.charge.endPiece()
	d.meter(events.Usage)
	if !d.charge.awaitScores(d.ctx, len(events.Bytes)) {
		return false
	}
	if d.hold.Holds(d.ends(events)) {
		if events.Final && !d.far { // a stopping gate waits for its readers, and need not wait for the table too
			d.stream.Close()
		}
		if !d.confirm() {
			return false
		}
	}
	d.note(events)
	if events.Final {
		d.leave() // first, so that the client's next request finds the place free
	}
	if d.client != nil && len(events.Bytes) > 0 {
		d.client.nameRevision(d.model.Revision)
	}
	beganS := d.rt.Clock.NowS()
	passed := d.to.pass(events)
	nowS := d.rt.Clock.NowS()
	d.Step(nowS, event.ClientWaited{ForS: nowS - beganS}) // it needs no lock
	d.delivered = passed && events.Final
	return passed
}

// confirm reports whether the client may be sent the rest of the run. If not, the request has gone on to another action.
func (d *delivery) confirm() bool {
	d.holding = true
	for d.step(event.ReachedHold{Progress: d.progress()}); d.holding; {
		d.advance()
	}
	resume, accepted := d.awaited.(*action.ResumeRelay)
	if d.dropped = !accepted; accepted {
		d.hold, d.uncopied = action.HoldNothing, resume.Uncopied
	}
	return accepted
}

func (d *delivery) TakeNow(events *gatelink.Events) bool {
	usage := events.Usage // which a guest clears
	taken := !d.hold.Holds(d.ends(events)) && d.to.passNow(events)
	if taken {
		d.meter(usage)
		d.note(events)
	}
	return taken
}

// ends reports whether events make the answer whole. Its finish can come before the final piece if the run was started with
// stream_unsafe, which this reader need not have.
func (d *delivery) ends(events *gatelink.Events) bool {
	stage := chat.StageOf(events.Mark)
	return events.Final || stage == chat.StageFinished || stage == chat.StageCounted
}

// note keeps what a continuation would need.
func (d *delivery) note(events *gatelink.Events) {
	before, from := len(d.text), d.mark
	if events.WholeText {
		d.text, from = d.text[:0], nil
	}
	d.text = chat.AppendText(d.text, from, chat.Output{Bytes: events.Bytes, Text: events.Text, Mark: events.Mark})
	d.charge.keepText(cap(d.text))
	if len(events.Mark) > 0 {
		d.mark = append(d.mark[:0], events.Mark...)
	}
	if events.PromptTokens > 0 && !d.counted {
		d.counted = true
		d.take(d.Step(d.rt.Clock.NowS(), event.PromptRead{Tokens: events.PromptTokens})) // it needs no lock
	}
	d.enginePromptTokens = max(d.enginePromptTokens, events.PromptTokens)
	if len(d.text) > before {
		d.textTokens = events.Tokens
	}
	d.tokens = events.Tokens
	if len(d.text) > before || events.Final {
		nowS := d.rt.Clock.NowS()
		d.Step(nowS, event.Advanced{}) // neither event needs the router's lock, or has any action
		d.Step(nowS, event.Delivered{
			Tokens: d.tokens, PromptTokens: cmp.Or(d.enginePromptTokens, d.PromptTokens),
			QueueS: d.rt.path.queueS(d.from), Held: d.request.MayPause || !d.request.Stream,
		})
		d.contextTokens.Store(int64(cmp.Or(d.enginePromptTokens, d.PromptTokens, 1) + d.vouched(d.tokens)))
	}
}
