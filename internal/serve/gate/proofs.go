package gate

import (
	"context"
	"errors"

	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// proofs are what an engine has been seen to do with one model, on the path that serves clients.
type proofs struct {
	model    string
	seams    chat.Seams
	adapters chat.AdapterNaming
	// capTokens is the engine's own cap on an answer, or 0. It is found with the seams.
	capTokens int
	// holdsForStops and cachesPrompts are found with them too.
	holdsForStops, cachesPrompts bool
	// These are set once there is nothing more to find. The engine's client keeps what was found of its isolation.
	isolationKnown, seamsKnown, adaptersKnown bool
	// adaptersTried were listed at the last try that showed nothing. It ended at adaptersTriedS, and the next is adaptersWaitS later.
	adaptersTried                 []string
	adaptersTriedS, adaptersWaitS float64
	// failures counts the proofs of the seam that the engine has answered with an error other than a refusal.
	failures int
	// begunS is when they were first asked for, on the awake clock.
	begunS float64
}

const (
	// maxProofFailures are taken for an engine's last word. Some give a 500 for a message that their template cannot continue.
	maxProofFailures = 3
	// proofTryS ends one try, in case a request was lost. The next goes on from there.
	proofTryS = 30.0
	// proofWaitS is how long moved answers wait for a proof. It leaves a router time to use a last resort before it gives up.
	proofWaitS = 15.0
)

// pending reports whether it is not yet known if the engine continues a message, and asking again soon should tell.
func (p *proofs) pending() bool { return !p.seamsKnown && p.failures < maxProofFailures }

// awaited reports whether new requests had better go elsewhere for now. Until the seams are known, a run cannot mend what
// vLLM's parsers spoil, and a client would get a broken tool call.
func (p *proofs) awaited(nowS float64) bool {
	return p.pending() && (!p.isolationKnown || nowS-p.begunS < proofTryS)
}

// takesMoved reports whether the engine should get an answer that has begun. One that cannot continue it would
// have to write the same text again, or end in an error, so others are tried first. While that is unknown, the answer had better wait a little.
func (p *proofs) takesMoved(nowS float64, propose *wire.Proposal) bool {
	waits := p.pending() && (!p.isolationKnown || nowS-p.begunS < proofWaitS)
	return !waits && (propose.LastResort || p.seams.Continues() && (!propose.Reasoned || p.seams.KeepsReasoning()))
}

// cachesPrompts reports whether a run's next call would find its last prompt in the cache. One that may reach another rank would not.
func (in *instance) cachesPrompts() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.proved.Load().cachesPrompts && !in.spec.Profile.NoPrefixCache
}

// prover runs an engine's proofs beside its probes, since on a slow engine they outlast one. Only probe uses it.
type prover struct {
	isolation *upstream.IsolationProof
	seams     *upstream.SeamProof
	// result is that of the try under way, which stop ends. It is nil between tries.
	result chan proofs
	stop   context.CancelFunc
}

// forgetProofs has them found again, since an engine that has failed may come back with another template or build.
func (in *instance) forgetProofs(model string) {
	if in.prover.result != nil {
		in.prover.stop()
	}
	in.engine.ForgetChat()
	in.prover = prover{isolation: in.engine.IsolationProof(model), seams: in.engine.SeamProof(model)}
	in.callsAfterText.Store(false)
	in.connector.Store(new(connectorProof))
	// A run that was already accepted still needs its adapter's name.
	in.proved.Store(&proofs{model: model, adapters: in.proved.Load().adapters, begunS: in.gate.Strain.AwakeS()})
}

// proving reports whether the next probe has a proof to start or to collect.
func (in *instance) proving() bool { return in.proved.Load().pending() || in.prover.result != nil }

// prove finds out what is not yet known.
// It waits for a try that it starts, until ctx ends, so that a quick engine comes up with its proofs.
func (in *instance) prove(ctx context.Context, model string, adapters []string) {
	if in.proved.Load().model != model {
		in.forgetProofs(model)
	}
	select {
	case found := <-in.prover.result:
		in.adopt(found)
	default:
	}
	// Clients' calls wait for the isolation, so it has a try of its own, and the rest follow at once.
	for isolating := true; isolating && in.prover.result == nil; {
		known := in.proved.Load()
		due := adapters
		if !known.adaptersDue(in.gate.Strain.AwakeS(), adapters) {
			due = nil
		}
		if known.seamsKnown && len(due) == 0 {
			return
		}
		in.startTry(*known, due)
		select {
		case found := <-in.prover.result:
			in.adopt(found)
			isolating = found.isolationKnown && !known.isolationKnown
		case <-ctx.Done():
		}
	}
}

func (in *instance) adopt(found proofs) {
	in.prover.result = nil
	in.proved.Store(&found)
}

func (in *instance) startTry(known proofs, adapters []string) {
	ctx, stop := in.gate.Strain.WithTimeout(in.gate.life, proofTryS)
	isolation, seams, result := in.prover.isolation, in.prover.seams, make(chan proofs, 1)
	in.prover.result, in.prover.stop = result, stop
	in.tries.Add(1)
	go func() {
		defer stop()
		if known.isolationKnown {
			in.proveRest(ctx, &known, seams, adapters)
		} else if known.isolationKnown = in.proveIsolation(ctx, known.model, isolation); known.isolationKnown {
			known.begunS = in.gate.Strain.AwakeS() // moved answers' wait for the rest begins now
		}
		in.tries.Add(-1)
		result <- known
	}()
}

func (in *instance) proveRest(ctx context.Context, known *proofs, seams *upstream.SeamProof, adapters []string) {
	if !known.seamsKnown {
		in.proveSeams(ctx, known, seams)
	}
	if len(adapters) > 0 {
		in.proveAdapters(ctx, known, adapters)
	}
}

func (in *instance) proveSeams(ctx context.Context, known *proofs, proof *upstream.SeamProof) {
	var err error
	known.seams, err = proof.Try(ctx)
	if err == nil {
		known.capTokens, err = in.engine.OwnCap(ctx, known.model)
	}
	if err == nil {
		known.holdsForStops, err = in.engine.HoldsForStops(ctx, known.model)
	}
	if err == nil && known.seams.Tokenizer.Proved {
		process, _ := in.engine.Process(ctx) // with no metrics, it is taken to have no cache
		known.cachesPrompts = process.CachesPrompts
	}
	known.seamsKnown = err == nil
	if told, answered := errors.AsType[*chat.Error](err); answered && !told.Refusal() {
		known.failures++
	}
	if err == nil && !known.seams.Continues() {
		in.gate.Log.Warn("an engine is not seen to continue an answer, so answers that move to it start again", "engine", in.name())
	}
}
