package gate

import (
	"errors"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// misconfiguredS is how long status names an engine that has shown it cannot hand over or fetch. A worker gets no prompts meanwhile.
const misconfiguredS = 60.0

// servePrefill has a worker read the prompt that its reservation was for, and waits to hear that the context has been fetched.
func (g *Gate) servePrefill(stream *gatelink.Stream, r *run) {
	asked := new(gatelink.Prefill)
	if stream.Expect(asked) != nil {
		r.revoke()
		return
	}
	r.mu.Lock()
	rd := r.addReader(stream, chat.Progress{})
	r.step(func(now core.Now) {
		r.origin.apiKey = asked.Owner
		r.in.state.Commit(now, &r.state, asked.Work)
	})
	if r.ended {
		r.deliver(rd, nil)
	} else {
		r.context = r.in.newContext(r.model, asked)
		if r.rank != nil {
			r.context.rank = *r.rank
		}
		go r.prefill(rd, asked)
	}
	r.mu.Unlock()
	if fetched := stream.Expect(new(gatelink.Fetched)) == nil; r.context != nil {
		r.endWait(fetched)
	}
	stream.Wait()
	r.detach(rd)
}

// prefill makes the worker's call. That outlasts the run, since an engine that is stopped just as it finishes keeps the context
// and never says where. Only the reply lets the gate have it freed.
func (r *run) prefill(rd *reader, asked *gatelink.Prefill) {
	var prefilled gatelink.Prefilled
	var err error
	prefilled.Handover, err = r.readPrompt(asked)
	r.context.stopCall()
	if err == nil {
		r.context.record(prefilled.Params)
	}
	switch {
	case err != nil:
		r.failPrefill(hideTransfer(err))
		r.in.tick()
	case r.hold(&prefilled, asked.Fence):
		r.tell(rd, &prefilled)
		return
	}
	r.in.update(func(core.Now) { r.in.offers.drop(r.context) })
}

var errNoTurnover = errors.New("the prompt could overwrite a context that a decoder is fetching")

func (r *run) readPrompt(asked *gatelink.Prefill) (chat.Handover, error) {
	tokenized := r.tokenize(r.context.call, asked.Body)
	// A token is at least a byte of text. Only if that is too rough does the call wait for the tokenizer, which does not count media.
	mostTokens := r.in.profile.ContextTokens
	if !asked.Work.Media {
		mostTokens = min(mostTokens, len(asked.Body)+templateTokens)
	}
	if !r.context.begin(mostTokens) && (asked.Work.Media || tokenized().Count == 0 || !r.context.begin(tokenized().Count)) {
		return chat.Handover{}, errNoTurnover
	}
	reply, err := r.engine.Reply(r.context.call, upstream.Call{
		Endpoint: asked.Endpoint, RequestID: asked.CallID, SharedID: true, Trace: asked.Trace, Rank: r.rank, Body: chat.AskingForIDs(asked.Body),
		ForClient: true, Marked: r.marked && asked.Endpoint == chat.Chat, // its decoder has its revision, and so marks as it does
	})
	if err != nil {
		return chat.Handover{}, err
	}
	handover, err := chat.ReadHandover(reply)
	handover.PromptDigest = tokenized().Digest
	return handover, err
}

func (r *run) failPrefill(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case errors.Is(err, chat.ErrNoConnector):
		r.in.update(func(now core.Now) { r.in.symptoms.noConnectorUntilS = now.AwakeS + misconfiguredS })
		r.end(fleet.CausePrefillFailed)
	case r.ended:
	case blamesPromptOnly(err), errors.Is(err, errNoTurnover):
		r.in.update(func(now core.Now) { r.in.state.End(now, &r.state, fleet.CausePrefillFailed) })
		r.close(&gatelink.Failure{Cause: fleet.CausePrefillFailed, OnlyThisPrompt: true})
	default:
		r.fail(1, 0, err)
	}
}

// blamesPromptOnly reports whether an engine may have rejected only what the gate made of a request. A decoder then gets the client's own.
func blamesPromptOnly(err error) bool {
	told, answered := errors.AsType[*chat.Error](err)
	return answered && told.BlamesPromptOnly()
}

// hold records that the engine keeps the context, and reports whether a decoder still waits for it.
func (r *run) hold(prefilled *gatelink.Prefilled, fence bool) (wanted bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	in := r.in
	r.context.Params = prefilled.Params
	if r.ended {
		in.gate.unfetched.add(in.gate.Clock.NowS(), r.context)
		return false
	}
	var stalls bool
	r.step(func(now core.Now) {
		if r.state.State() == core.Ended { // by a tick that has yet to close the run
			return
		}
		in.account.Counted(r.state.Ticket, prefilled.PromptTokens-r.generated)
		in.state.Heard(now.S, &r.state, 1)
		if prefilled.CachedTokens != nil {
			in.account.Cached(now.S, r.state.Ticket, *prefilled.CachedTokens)
		}
		r.context.noteReply(now, prefilled.PromptTokens)
		in.symptoms.ended(now.AwakeS, true)
		prefilled.ReadS, stalls = in.state.Hold(now, &r.state), in.transfersStall(now)
	})
	switch {
	case len(r.readers) == 0: // no decoder can learn of the context, so it may be freed at once
		r.end(fleet.CauseUnfetched)
	case stalls && !fence: // its decoder would wait too, and exit if the worker then died
		r.end(fleet.CausePrefillFailed)
	}
	return !r.ended
}

// endWait is told that the context has been fetched, or that its router has gone.
func (r *run) endWait(fetched bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.in.update(func(now core.Now) {
		r.in.transfersStall(now) // while the wait still shows
		if r.context.unwanted = true; fetched {
			r.in.offers.drop(r.context)
			r.in.endStall(now)
		}
	})
	if fetched && !r.ended {
		r.context.forget()
		r.in.update(func(now core.Now) { r.in.state.End(now, &r.state, "") })
		r.close(nil)
	}
}
