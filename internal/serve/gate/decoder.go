package gate

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// This is a decoder's part in separate prefill, and worker.go has the worker's.
//
// An engine that fetches too late gets another request's context and does not notice. So a gate uses no output until it has
// seen the fetch end in time. A stream shows that with its first event. Any other request first makes a call of one token,
// which leaves the context in the engine's prefix cache. So does one with several choices, since the first to fetch would free it under the rest.

// fetch is how a run gets its context from a prefill worker. Only the run's own goroutine uses it.
type fetch struct {
	run *run
	// router is the reader that committed the run, and so holds the worker's reservation.
	router *reader
	// work is for the worker. streamsOne is set if the request streams one choice.
	work       core.Work
	streamsOne bool
	// salt keeps the context from other requests' use, since a fetch that is given up may still fill the cache with a wrong one.
	// It is empty until the worker has been asked.
	salt     string
	handover chat.Handover
	// ownIDs gives the decoder's, to compare with the handover's.
	ownIDs func() chat.PromptIDs
	done   bool
}

// canFetch reports whether the engine could take a request's context from a worker. The caller holds mu.
func (in *instance) canFetch(proposal *wire.Proposal) bool {
	needsCache := proposal.Unstreamed || proposal.Choices > 1
	return in.engine.HandsOver() && !in.lacksConnector() && !in.connector.Load().uncounted.Load() && (!needsCache || !in.spec.Profile.NoPrefixCache) &&
		in.fetches.takesMore(in.gate.Strain.AwakeS())
}

// start is Engine.Start for a call that generates. first, unless it is nil, is an event that has been read from the stream.
func (f *fetch) start(ctx context.Context, call upstream.Call) (stream *upstream.Stream, first []byte, err error) {
	if f.salt != "" && !f.done { // the answer has given up its first call, and no room was reserved to read another prompt here
		return nil, nil, f.fail()
	}
	if !f.done && chat.ForcesCall(call.Body) && !f.run.promptIgnoresChoice() {
		return nil, nil, f.fail()
	}
	if !f.done {
		fetching := call
		fetching.RequestID, fetching.SharedID, f.salt = call.RequestID+"."+rand.Text(), true, rand.Text()
		if !f.askWorker(ctx, fetching) || !f.samePrompt() || ctx.Err() != nil {
			return nil, nil, f.fail()
		}
		if f.handover.ReadDigest != 0 {
			fetching.Body, f.streamsOne = chat.AskingForIDs(chat.PromptOnly(call.Body)), false
		} else if !f.streamsOne {
			fetching.Body = chat.PromptOnly(call.Body)
		}
		fetching.Body = chat.DecodeBody(fetching.Body, f.handover.Params, f.salt)
		if stream, first, err = f.open(ctx, fetching); f.streamsOne || err != nil {
			return stream, first, err
		}
		stream.Close()
	}
	call.Body = chat.DecodeBody(call.Body, nil, f.salt)
	stream, err = f.run.engine.Start(ctx, call)
	return stream, nil, err
}

// askWorker has the call's prompt read, and reports whether the run may now fetch it.
func (f *fetch) askWorker(ctx context.Context, call upstream.Call) bool {
	r := f.run
	endpoint, _ := chat.EndpointAt(call.Path) // only the tokenizer has another path
	var reply gatelink.Prefilled
	asked := &gatelink.Prefill{Endpoint: endpoint, CallID: call.RequestID, Trace: call.Trace, Body: chat.PrefillBody(call.Body), Work: f.work}
	asked.Owner = r.origin.apiKey
	asked.Decoder = wire.Decoder{Gate: r.in.gate.Identity.Name, Index: r.in.index}
	f.ownIDs = r.tokenize(ctx, asked.Body)
	if !r.tell(f.router, asked) || f.router.stream.Expect(&reply) != nil {
		return false
	}
	if !r.in.proveConnector(r.engine, r.model.Name, r.rank) { // only now is the pool's connector known to speak this protocol
		return false
	}
	f.handover = reply.Handover
	r.mu.Lock()
	defer r.mu.Unlock()
	r.step(func(now core.Now) { r.in.state.Prefilled(now, &r.state, reply.ReadS) })
	if !r.ended {
		r.answer.HandedOver(&f.handover)
	}
	return !r.ended
}

// samePrompt is false if the decoder makes other ids of the prompt than its worker did.
// If neither tokenizer gives ids, it leaves the handover its ReadDigest, by which the fetch itself is then judged.
func (f *fetch) samePrompt() bool {
	switch own, workers := f.ownIDs().Digest, f.handover.PromptDigest; {
	case own == 0 || workers == 0:
		return own == workers
	case own == workers:
		f.handover.ReadDigest = 0
		return true
	}
	in := f.run.in
	in.update(func(now core.Now) { in.symptoms.otherPromptUntilS = now.AwakeS + misconfiguredS })
	return false
}

// open makes the call that fetches the context, and returns once its first event has shown that the fetch is sound.
// A fetch that is late ends its run, so that the request is placed again, but open goes on waiting for it.
func (f *fetch) open(ctx context.Context, call upstream.Call) (*upstream.Stream, []byte, error) {
	stream, first, err := f.run.in.fetchContext(ctx, f.run.engine, call, &f.handover)
	if errors.Is(err, errNotFetched) {
		err = f.fail()
	}
	if err != nil {
		return nil, nil, err
	}
	if err := f.confirm(first); err != nil {
		stream.Close()
		return nil, nil, hideTransfer(err)
	}
	return stream, first, nil
}

// confirm judges the fetch by its call's first event, and tells the worker.
func (f *fetch) confirm(first []byte) error {
	r := f.run
	err := f.handover.CheckFetch(first)
	if err != nil && !errors.Is(err, chat.ErrOtherPrompt) {
		return err
	}
	r.in.update(func(now core.Now) {
		f.done = r.in.state.Fetched(now, &r.state) && err == nil
		if err != nil {
			r.in.symptoms.otherPromptUntilS = now.AwakeS + misconfiguredS
		}
	})
	f.handover.Params = nil
	r.tell(f.router, &gatelink.Fetched{}) // without this, the worker has it fetched once more
	if !f.done {
		return f.fail()
	}
	r.in.gate.metrics.fetched.Inc()
	return nil
}

// fail ends the run, so that its router places the request again.
func (f *fetch) fail() error {
	f.run.mu.Lock()
	defer f.run.mu.Unlock()
	f.run.end(fleet.CausePrefillFailed)
	return context.Canceled
}

func hideTransfer(err error) error {
	if told, answered := errors.AsType[*chat.Error](err); answered {
		told.HideTransfer()
	}
	return err
}

// tell sends a reader a message before any of the answer, and reports whether it did.
func (r *run) tell(rd *reader, message gatelink.Message) (sent bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if rd.busy { // the run has ended
		return false
	}
	rd.busy = true
	r.mu.Unlock()
	err := rd.stream.Send(message)
	r.mu.Lock()
	rd.busy = false
	r.deliver(rd, nil)
	return err == nil
}
