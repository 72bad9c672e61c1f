package router

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// relay passes a run's events to the client, until the answer is whole or the run fails.
func (c *call) relay() func(nowS float64) {
	to := &delivery{call: c, stream: cmp.Or(c.attached, c.reservation), gate: c.Gate}
	c.attached = nil
	defer to.stream.Close()
	defer c.charge.piece.Set(0) // the link may break inside one
	defer context.AfterFunc(c.ctx, to.stream.Close)()
	if c.Reserved() {
		// The commit may have arrived even if sending fails. Either way Follow finds out.
		_ = to.stream.Commit(c.commit())
	}
	var prefill *prefillRelay
	if c.WorkerReserved() {
		prefill = c.relayPrefill()
		defer prefill.worker.Close()
	}
	c.keepRecord()
	c.model, c.ranAt = c.Source.Model, ""
	c.enter(0)
	if c.request.Stream {
		var need attempt.Need
		c.rt.decide(func(float64) { need = c.Need() })
		to.stream.SetNeed(func(silentS float64) float64 { return need.S(c.rt.Clock.NowS()-silentS, int(to.contextTokens.Load())) })
		if prefill != nil {
			prefill.worker.SetNeed(func(silentS float64) float64 { return need.S(c.rt.Clock.NowS()-silentS, 0) })
		}
		defer c.rt.Clock.Repeat(reach.PromptS, to.leaveIfUnheard)()
	}
	failure := to.stream.Follow(to)
	switch {
	case c.State != attempt.Streaming: // the table did not accept the run, and the request has gone on
		return func(float64) {}
	case failure == nil && to.delivered:
		return func(float64) { c.Finished() }
	case failure == nil || c.ctx.Err() != nil || c.to.gone():
		c.leaveWithRun(to.gate)
		return nil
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
	failed := attempt.Failure{Cause: failure.Cause, Unstarted: failure.Unstarted, AtWorker: atWorker}
	if c.reason != nil {
		failed.Explained, failed.Worked = !c.reason.Unexplained, c.reason.Worked
		failed.PastContext = c.reason.Code == chat.CodePastContext
	}
	return func(nowS float64) { c.Failed(nowS, failed, progress) }
}

func (c *call) commit() *gatelink.Commit {
	return &gatelink.Commit{
		RequestID: c.id, Endpoint: c.request.Endpoint, Trace: c.trace, Body: c.request.Body, Mark: string(c.mark), Text: c.text,
		StreamUnsafe: c.apiKey.StreamUnsafe, Silences: c.Silences, Summary: c.request.Summary, EventIDs: c.eventIDs, Namespace: c.charge.namespace,
	}
}

// delivery takes one stream's events for a call.
type delivery struct {
	*call
	stream *gatelink.Stream
	gate   reach.Gate
	// delivered is set once the final piece has been passed on.
	delivered bool
	// far is set if the stream is from another site.
	far bool
	// contextTokens is 0 until the first token.
	contextTokens atomic.Int64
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
	if !d.charge.awaitScores(d.ctx, len(events.Bytes)) {
		return false
	}
	if d.MustFinish(d.ends(events)) {
		if events.Final && !d.far { // a stopping gate waits for its readers, and need not wait for the table too
			d.stream.Close()
		}
		if !d.finish() {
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
	passed := d.to.pass(events)
	d.delivered = passed && events.Final
	return passed
}

func (d *delivery) TakeNow(events *gatelink.Events) bool {
	taken := !d.MustFinish(d.ends(events)) && d.to.passNow(events)
	if taken {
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
	d.enginePromptTokens = max(d.enginePromptTokens, events.PromptTokens)
	if len(d.text) > before {
		d.textTokens = events.Tokens
	}
	d.tokens = events.Tokens
	if len(d.text) > before || events.Final {
		nowS := d.rt.Clock.NowS()
		d.Advanced(nowS)
		d.Delivered(nowS, d.rt.path.queueS(d.from), d.tokens,
			cmp.Or(d.enginePromptTokens, d.PromptTokens), d.request.MayPause || !d.request.Stream)
		d.contextTokens.Store(int64(cmp.Or(d.enginePromptTokens, d.PromptTokens, 1) + d.vouched(d.tokens)))
	}
}
