package upstream

import (
	"cmp"
	"context"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// usualWords fill several chunks of an offload tier, which LMCache and SGLang set at 256 tokens.
const usualWords = 1000

// A sound engine gets about so many requests, and reads so many tokens, before it can be sent a client's chat.
const (
	ChatProofRequests = float64(len(fingerprintPrompts) + 5)
	ChatProofTokens   = 4 * usualWords
)

// IsolationProof finds, for each of an engine's APIs, the first Method that is seen to keep two senders apart.
// It also takes the fingerprint of the weights, since no client's call may be sent before that is known either.
// It is not safe for concurrent use.
type IsolationProof struct {
	engine *Engine
	model  string
	found  Isolations
	// trials are kept, so that a slow engine's proof can go on over several tries.
	trials map[trialKey]*saltTrial
	// logprobs has the likeliest tokens after each of the fingerprintPrompts so far.
	logprobs   [][]fleet.TokenLogprob
	noLogprobs bool
}

type trialKey struct {
	api       chat.Endpoint
	isolation Isolation
}

// Shape is what a proof must know of its engine.
type Shape struct {
	// ContextTokens is the longest context that the engine's profile allows.
	ContextTokens int
	// Ranks counts its data-parallel ranks, each of which has a cache of its own. SoundRank is set if a call can choose one that works.
	Ranks     int
	SoundRank *int
	// Noted, if set, is called whenever Engine.Proved has news.
	Noted func()
}

// IsolationProof returns a proof that has asked nothing yet. From now on, clients' calls wait for its result.
func (e *Engine) IsolationProof(model string) *IsolationProof {
	proof := &IsolationProof{engine: e, model: model, found: Isolations{}, trials: map[trialKey]*saltTrial{}}
	e.isolations.reset(proof)
	e.process.reset()
	return proof
}

// Try goes on with the proof. It returns nil once what the engine has Proved is whole. After an error, a later try may tell more.
func (p *IsolationProof) Try(ctx context.Context, shape Shape) error {
	fingerprint, err := p.readFingerprint(ctx, shape.SoundRank)
	switch {
	case err != nil:
	case p.engine.madeBy(llamaCpp):
		err = p.tryLlamaCpp(ctx, shape)
	default:
		err = p.trySalts(ctx, shape, fingerprint)
	}
	if err == nil {
		p.engine.isolations.publish(p, Proved{Isolations: p.found, Whole: true, Fingerprint: fingerprint}, shape.Noted)
	}
	return err
}

// tryLlamaCpp has no salts to try. But llama.cpp's embeddings ignore cache_prompt, so they can have a second sender only if they show no cache.
func (p *IsolationProof) tryLlamaCpp(ctx context.Context, shape Shape) (err error) {
	if p.found, err = p.engine.llamaIsolations(ctx); err != nil || p.found[chat.Embeddings].Method == Closed {
		return err
	}
	settings, err := p.readSettings(ctx, shape)
	if err != nil {
		return err
	}
	embeddings, err := p.find(ctx, chat.Embeddings, settings)
	if embeddings.Method == Closed {
		p.found[chat.Embeddings] = embeddings
	}
	return err
}

func (p *IsolationProof) trySalts(ctx context.Context, shape Shape, fingerprint fleet.Fingerprint) error {
	settings, err := p.readSettings(ctx, shape)
	if err != nil {
		return err
	}
	for _, api := range APIs {
		if _, known := p.found[api]; known {
			continue
		}
		isolation, err := p.find(ctx, api, settings)
		if err != nil {
			return err
		}
		if p.found[api] = isolation; api == chat.Chat && isolation.Rejection == nil { // a request may be waiting, as in a cut
			p.engine.isolations.publish(p, Proved{Isolations: Isolations{api: isolation}, Fingerprint: fingerprint}, shape.Noted)
		}
	}
	return p.checkRejections(ctx, shape)
}

// checkRejections keeps an engine that fails every request for a while from being taken to lack its APIs.
func (p *IsolationProof) checkRejections(ctx context.Context, shape Shape) error {
	chats := p.found[chat.Chat]
	takesNone := chats.Rejection != nil && p.found[chat.Embeddings].Rejection != nil
	failed := func(api chat.Endpoint) bool {
		return p.found[api].Rejection != nil && unlessRejected(p.found[api].Rejection) != nil
	}
	if !takesNone && !slices.ContainsFunc(APIs[:], failed) {
		return nil
	}
	err := p.engine.Canary(ctx, Canary{Model: p.model, Rank: shape.SoundRank})
	if unlessRejected(err) != nil {
		clear(p.found)
		clear(p.trials)
		p.logprobs, p.noLogprobs = nil, false
		return err
	}
	if takesNone { // A model that turns down the gate's prompts may still take a client's, and a mark needs no trial.
		p.found[chat.Chat] = Isolation{Method: ByMark, dropsSalt: chats.dropsSalt, tookNoPrompt: err != nil}
	}
	return nil
}

func (p *IsolationProof) readSettings(ctx context.Context, shape Shape) (settings trialSettings, err error) {
	const mostTokensPerWord = 5
	process, _ := p.engine.Process(ctx) // an engine with no metrics still shows its hits in its counts or its time
	contextTokens := min(shape.ContextTokens, cmp.Or(int(p.engine.contextTokens.Load()), shape.ContextTokens))
	settings.words = max(min(max(usualWords, 3*process.BlockTokens), contextTokens/mostTokensPerWord), 1)
	settings.claimsCache, settings.caches = process.CachesPrompts, max(shape.Ranks, 1)
	if shape.SoundRank != nil {
		settings.rank, settings.caches = shape.SoundRank, 1
	}
	if p.engine.madeBy(sgLang) {
		err = p.engine.readSGLangSettings(ctx)
		settings.hidesTier = p.engine.sgLangSettings().hidesTier
	}
	if p.engine.madeBy(llamaCpp) {
		settings.slots, err = p.engine.slotCount(ctx)
	}
	return settings, err
}

// methodsFor lists those that could work on an API, from the least costly.
func (p *IsolationProof) methodsFor(api chat.Endpoint) []Method {
	methods := []Method{BySalt}
	if p.engine.madeBy(sgLang) {
		methods = append(methods, ByExtraKey)
	}
	if api == chat.Embeddings && p.engine.madeBy(vLLM) {
		methods = append(methods, AsMessages)
	}
	if api == chat.Chat { // a mark would change a completion's text, and an input's vector
		methods = append(methods, ByMark)
	}
	return methods
}

func (p *IsolationProof) find(ctx context.Context, api chat.Endpoint, settings trialSettings) (Isolation, error) {
	var dropsSalt bool
	var plainTokens int
	for _, method := range p.methodsFor(api) {
		isolation := Isolation{Method: method, dropsSalt: dropsSalt}
		trial, err := p.try(ctx, api, isolation, settings)
		if err == nil && method == BySalt && trial.rejection != nil && trial.rejection.RejectsSalt() {
			dropsSalt, isolation.dropsSalt = true, true
			trial, err = p.try(ctx, api, isolation, settings)
		}
		if err != nil {
			return Isolation{}, err
		}
		if method == BySalt {
			if plainTokens = trial.promptTokens; trial.rejection != nil {
				return Isolation{Rejection: trial.rejection, dropsSalt: dropsSalt}, nil //nolint:nilerr // the rejection is the result
			}
		}
		switch finding := trial.finding(); {
		case method == AsMessages && trial.promptTokens != plainTokens: // the model would not get the client's input
		case finding == keptApart, method == ByMark && finding != shared: // Only a cache that matches the middle of a prompt defeats a mark.
			return isolation, nil
		}
	}
	return Isolation{Method: Closed}, nil
}

// try returns a trial that has its finding, unless there is an error.
func (p *IsolationProof) try(ctx context.Context, api chat.Endpoint, isolation Isolation, settings trialSettings) (*saltTrial, error) {
	key := trialKey{api, isolation}
	if p.trials[key] == nil {
		p.trials[key] = &saltTrial{trialKey: key, trialSettings: settings, engine: p.engine, model: p.model}
	}
	return p.trials[key], p.trials[key].run(ctx)
}
