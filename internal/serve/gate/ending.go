package gate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// A call that gave no output proves nothing about its request: an engine that drains, or has lost its weights or an adapter, ends every
// call so. Such a run waits for a canary. If that fails too, the answer moves. Otherwise the error, or the empty answer, is the request's own.

// finish takes the end of the engine's stream, and reports whether the run must wait to learn whose fault that was.
func (r *run) finish(calls, events int, err error) (broke bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended {
		return false
	}
	if r.blank = !r.served && r.answer.Finished(); r.blank {
		r.reason = chat.Failed("the engine ended the answer with no output")
		r.doubt(core.Blank)
		return true
	}
	if r.complete() {
		return false
	}
	return r.fail(calls, events, cmp.Or(r.answer.FinalError(), err))
}

// fail is finish for a run that its engine has not completed. The caller holds mu.
func (r *run) fail(calls, events int, err error) (broke bool) {
	told, answered := errors.AsType[*chat.Error](err)
	how := core.Cut
	if !r.served || events == 0 {
		how = core.Blank
	}
	r.reason = told
	switch {
	case errors.Is(err, errOutgrown):
		r.in.gate.Log.Warn("an answer has to move, since the gate's memory is full", "tokens", r.tokens)
		r.end(fleet.CauseOutgrown)
		return false
	case errors.Is(err, upstream.ErrSlowListing):
		r.in.gate.Log.Warn("an answer has to move", "engine", r.in.name(), "reason", err)
		r.end(fleet.CauseEngineSlow)
		return false
	case answered && (told.ClientFault() && !told.InDoubt() && r.adapter == "" || told.Final && r.served): // a broken adapter can give a 400
		if !r.served && told.Code != chat.CodePastContext {
			r.in.rejected()
		}
		r.end(fleet.CauseRejected)
		return false
	case answered && events == 0 && told.Refusal():
		how = core.Full
	case answered && upstream.OutOfMemory(told) && r.in.ranOutOfMemory(r):
		how, r.begun = core.Full, true
	case calls == 1 && (errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, upstream.ErrUnconfirmed)):
		how = core.Unreached
	}
	if answered { // its message may quote the prompt
		err = fmt.Errorf("the engine answered with status %d", told.Status)
	} else {
		r.reason = chat.Failed("the engine closed the connection before the answer was whole, and gave no reason")
		r.reason.Unexplained = true
	}
	r.reason.Worked = r.tokens > 0
	r.in.gate.Log.Warn("an engine did not finish an answer", "engine", r.in.name(), "tokens", r.tokens, "error", err)
	r.doubt(how)
	return true
}

// doubt has the run wait to learn whose fault its end was.
func (r *run) doubt(how core.Break) {
	r.step(func(now core.Now) {
		if how == core.Blank {
			r.in.adapters.doubt(r.adapter)
			r.in.group.noteBlank(r.rank)
			r.in.symptoms.ended(now.AwakeS, false)
		}
		if r.state.State() == core.Awaiting { // the engine's tokenizer has failed
			r.in.state.End(now, &r.state, fleet.CausePrefillFailed)
		}
		r.in.state.Broke(now, &r.state, how)
	})
}

// complete closes the run if its answer is whole. An engine that gave every finish reason has given the answer, however its stream then ends.
func (r *run) complete() (whole bool) {
	out, incomplete := r.answer.End()
	if incomplete != nil {
		return false
	}
	for _, rd := range r.readers {
		rd.add(out)
	}
	if r.answer.CalledAfterText() {
		r.in.callsAfterText.Store(true)
	}
	cachedTokens, known := r.answer.CachedTokens()
	r.in.update(func(now core.Now) {
		if r.blank { // it has left the account
			return
		}
		r.in.account.Counted(r.state.Ticket, r.answer.EnginePromptTokens()) // llama.cpp counts only at the end
		if known && r.fetch == nil {
			r.in.account.Cached(now.S, r.state.Ticket, cachedTokens)
		}
		r.in.shortage.wholeAnswers++
		r.in.symptoms.ended(now.AwakeS, true)
		r.in.state.End(now, &r.state, "")
	})
	r.close(nil)
	return true
}

// step brings an event to the run's state machine, and closes the run if that has ended. The caller holds mu.
func (r *run) step(event func(core.Now)) {
	var failure *gatelink.Failure
	var rankFails bool
	r.in.update(func(now core.Now) {
		event(now)
		if r.ended || r.state.State() != core.Ended {
			return
		}
		failure = &gatelink.Failure{Cause: r.state.Cause(), Unstarted: r.state.Unstarted() && !r.begun}
		rankFails = r.in.noteFailure(r.rank, failure.Cause)
		if failure.Cause == fleet.CauseErrored && r.adapter != "" && !slices.Contains(r.in.spec.Adapters, r.adapter) {
			failure.Cause, failure.Unstarted = fleet.CauseEngineFailed, r.tokens == 0 // it has since been found to fail, or to be gone
		}
	})
	if failure == nil || failure.Cause == fleet.CauseErrored && r.blank && !rankFails && r.complete() {
		return
	}
	if failure.Cause == fleet.CauseErrored && (r.reason.ClientFault() || r.reason.Final) { // the engine has survived it
		failure.Cause = fleet.CauseRejected
	}
	switch failure.Cause {
	case fleet.CauseRejected:
		failure.Rejection = r.reason
	case fleet.CauseErrored:
		failure.Reason = r.reason
	case fleet.CauseOutgrown:
		failure.Withheld = r.withholds()
	case fleet.CauseStalled:
		r.in.gate.Log.Warn("an answer stalled on a working engine", "engine", r.in.name(), "tokens", r.tokens)
	case fleet.CauseEvicted:
		r.in.gate.Log.Warn("an answer has to move, since its engine is out of KV memory", "engine", r.in.name(), "tokens", r.tokens)
	default:
	}
	if r.stopEngine != nil {
		r.stopEngine()
	}
	r.close(failure)
}

// close tells the readers of the end, and keeps the answer for a repeat. failure is nil for a whole answer.
func (r *run) close(failure *gatelink.Failure) {
	r.ended, r.failure = true, failure
	r.in.update(func(now core.Now) { r.takeUsage(now.S) })
	r.releaseIfRead()
	var cause fleet.Cause
	if failure != nil {
		cause = failure.Cause
	}
	g := r.in.gate
	if r.answer != nil || r.context != nil {
		g.metrics.ended(cause, r.tokens)
	}
	if r.context != nil && failure != nil {
		r.context.abandon()
	}
	for _, rd := range r.readers {
		r.deliver(rd, nil)
	}
	switch {
	case r.keyed() && r.answer != nil:
		r.keptBytes = r.answer.Trim()
		g.answers.keep(g.Clock.NowS(), r)
	case r.keyed():
		g.answers.forget(r)
	}
}
