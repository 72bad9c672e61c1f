package router

import (
	"sync"

	"github.com/ebbgate/ebbgate/internal/core/attempt/local"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// prefillRelay passes the messages of separate prefill between a request's two gates.
// The worker's failure closes the decoder's stream, unless the decoder has already said that it has the context.
type prefillRelay struct {
	decoder, worker *gatelink.Stream

	mu      sync.Mutex
	fetched bool
	failure *gatelink.Failure
}

// relayPrefill starts to relay. The caller then follows the decoder's stream, and closes both at its end.
func (c *call) relayPrefill(decoder, worker *gatelink.Stream) *prefillRelay {
	p := &prefillRelay{decoder: decoder, worker: worker}
	p.decoder.RelayTo(func(message gatelink.Relayed) {
		p.fromDecoder(message)
		c.charge.piece.Set(0)
	})
	go p.followWorker()
	return p
}

func (p *prefillRelay) fromDecoder(message gatelink.Relayed) {
	fetched := message.IsFetched()
	p.mu.Lock()
	p.fetched = fetched
	p.mu.Unlock()
	_ = p.worker.SendRelayed(message) // followWorker finds a stream that has failed
	if fetched {
		p.worker.Close()
	}
}

func (p *prefillRelay) followWorker() {
	p.worker.RelayTo(func(message gatelink.Relayed) {
		_ = p.decoder.SendRelayed(message) // the decoder's follower finds a stream that has failed
	})
	failure := p.worker.Follow(noAnswer{})
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.fetched {
		p.failure = failure
		p.decoder.Close()
	}
}

// blame returns the failure that came first, given how the decoder's stream ended.
// rewritten says that the worker may have rejected something that the client did not ask for.
func (p *prefillRelay) blame(atDecoder *gatelink.Failure, rewritten bool) (failure *gatelink.Failure, atWorker bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.failure == nil:
		return atDecoder, false
	case p.failure.Cause == fleet.CausePrefillFailed, p.failure.Cause == fleet.CauseRejected && rewritten:
		// A decoder that reads the prompt itself has other ways to continue an answer, and keeps a tool_choice that requires a call.
		return &gatelink.Failure{Cause: fleet.CausePrefillFailed}, false
	}
	return p.failure, true
}

// noAnswer is the taker for a worker's stream, which has no events.
type noAnswer struct{}

func (noAnswer) Take(*gatelink.Events) bool    { return false }
func (noAnswer) TakeNow(*gatelink.Events) bool { return false }
func (noAnswer) AwaitRoom(int) bool            { return true }

// release has a decoder fetch a context that its worker wants to be rid of. It reports whether it has told the worker of an outcome.
func (rt *Router) release(worker *gatelink.Stream, release *gatelink.Release) bool {
	var decoders []local.Releaser
	rt.decide(func(nowS float64) {
		decoders = rt.core.Releasers(nowS, rt.core.Gates.Members(), &release.Model, release.Decoder)
	})
	for _, decoder := range decoders {
		var outcome gatelink.Fetched
		release.Index = decoder.Index
		stream, err := rt.ask(rt.life, decoder.Gate, reach.Wait{LeastS: reach.PromptS, MostS: run.FetchS}, release, &outcome)
		switch {
		case err == nil:
			stream.Close()
		case symptomOf(err) == reach.DialRefused:
			outcome.Declined = true
		case decoder.Own: // asking it again puts no other at risk
			return false
		default:
			outcome.Failed = true
		}
		if !outcome.Declined {
			return worker.Send(&outcome) == nil
		}
	}
	return false
}
