package upstream

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// A prompt that is read from a cache is answered sooner, which tells its sender what others have sent. Engines accept a cache salt
// whether or not their caches heed it. So no client's prompt reaches an engine until an IsolationProof has found, for that API,
// a method that keeps senders apart. journal/trying-the-salts.md has the other designs.

const saltField = "cache_salt"

// Method is a way to keep each sender from the prompts that others have left in an engine's caches.
type Method uint8

// The methods, from the least costly.
const (
	// Closed is for an API on which no method works. It serves no client.
	Closed Method = iota
	// BySalt needs nothing more than the request's cache_salt. An engine that shows no cache has this method too.
	BySalt
	// ByExtraKey repeats the salt in SGLang's extra_key.
	ByExtraKey
	// AsMessages sends each input for embeddings as a conversation of its own, the only form in which vLLM 0.10 reads a salt.
	AsMessages
	// OneSender lets llama.cpp use its cache only while it has had one sender.
	OneSender
	// ByMark needs each chat prompt to begin with its sender's mark, which WithMark adds.
	ByMark
)

// APIs are the engine's that run the model.
var APIs = [...]chat.Endpoint{chat.Chat, chat.Completions, chat.Embeddings}

// Isolation is how an engine's senders are kept apart on one API.
type Isolation struct {
	Method Method
	// Rejection is the engine's own error, if the API is Closed only because the engine does not have it.
	Rejection *chat.Error
	// dropsSalt is set if the engine rejects any request that has a salt.
	dropsSalt bool
	// tookNoPrompt is set if the engine rejected every request of the gate's own. The proof is void once it accepts one.
	tookNoPrompt bool
	// namesSlot is set if llama.cpp would copy a matching prompt from its host's memory, unless it is told which slot to use.
	namesSlot bool
}

// Isolations has the Isolation of each API.
type Isolations map[chat.Endpoint]Isolation

// isolations holds what the last proof found.
type isolations struct {
	mu sync.Mutex
	// found is nil while no proof stands, and proved is closed when one does.
	found       Isolations
	proved      chan struct{}
	fingerprint fleet.Fingerprint
	// proof is the only one whose result counts.
	proof *IsolationProof
}

// Isolations returns nil until an IsolationProof has ended. The caller must not change the result.
func (e *Engine) Isolations() Isolations {
	e.isolations.mu.Lock()
	defer e.isolations.mu.Unlock()
	return e.isolations.found
}

// Fingerprint is that of the last IsolationProof to have ended.
func (e *Engine) Fingerprint() fleet.Fingerprint {
	e.isolations.mu.Lock()
	defer e.isolations.mu.Unlock()
	return e.isolations.fingerprint
}

// ProofsAreVoid reports whether the engine has changed since its IsolationProof, so that everything must be proved again.
func (e *Engine) ProofsAreVoid(ctx context.Context, model string) bool {
	return e.Restarted() || e.Isolations()[chat.Chat].tookNoPrompt && e.Canary(ctx, Canary{Model: model}) == nil
}

// IsolationRemedy says what an operator can do so that the engine needs neither marks nor a closed API.
func (e *Engine) IsolationRemedy() string {
	switch {
	case e.madeBy(llamaCpp):
		return "start it with --cache-ram 0"
	case e.madeBy(sgLang):
		return "upgrade it, or turn off its storage tier. A tier can be tried only if its policies are not write_back or best_effort"
	}
	return "upgrade it and its KV connector, or turn off that cache"
}

// reset makes clients' calls wait for the result of a new proof.
func (s *isolations) reset(proof *IsolationProof) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.found != nil {
		s.found, s.proved = nil, make(chan struct{})
	}
	s.proof = proof
}

func (s *isolations) publish(proof *IsolationProof, fingerprint fleet.Fingerprint) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.proof == proof && s.found == nil {
		s.found, s.fingerprint = proof.found, fingerprint
		close(s.proved)
	}
}

func (s *isolations) await(ctx context.Context) (Isolations, error) {
	for {
		s.mu.Lock()
		found, proved := s.found, s.proved
		s.mu.Unlock()
		if found != nil {
			return found, nil
		}
		select {
		case <-proved:
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", ErrUnconfirmed, context.Cause(ctx))
		}
	}
}

// isolationFor returns the Isolation that a client's call must have, or an error if the call must not be sent.
func (e *Engine) isolationFor(ctx context.Context, call *Call, api chat.Endpoint) (Isolation, error) {
	found, err := e.isolations.await(ctx)
	if err != nil {
		return Isolation{}, err
	}
	isolation, marks := found[api], found[chat.Chat].Method == ByMark
	switch {
	case e.wanted != nil && !e.wanted.Fingerprint.Matches(e.Fingerprint()):
		return isolation, fmt.Errorf("%w: its weights are not those that the request was accepted for", ErrUnconfirmed)
	case call.Marked && marks: // A chat answer may go on as a completion of its marked prompt.
		return found[chat.Chat], nil
	case isolation.Method == ByMark:
		return isolation, fmt.Errorf("%w: its prompts now need a mark", ErrUnconfirmed)
	case isolation.Rejection != nil:
		return isolation, fmt.Errorf("status %d: %w", isolation.Rejection.Status, new(*isolation.Rejection))
	case isolation.Method == Closed && e.madeBy(llamaCpp) && e.cache.claim(gjson.GetBytes(call.Body, saltField).Str):
		return Isolation{Method: BySalt}, nil // Every other prompt that the engine holds is marked.
	case isolation.Method == Closed:
		return isolation, chat.Errorf(http.StatusNotImplemented, chat.CodeFailed,
			"this model's engine cannot keep API keys' cached prompts apart on %s, so it does not serve that API", api.Path())
	}
	return isolation, nil
}

// startIsolated starts a call whose body has a salt, and a mark if the method needs one.
func (e *Engine) startIsolated(ctx context.Context, call Call, isolation Isolation) (*Stream, error) {
	if isolation.Method == BySalt && !isolation.dropsSalt { // the usual case reads nothing of a long body
		return e.start(ctx, call)
	}
	salt := gjson.GetBytes(call.Body, saltField).Str
	if isolation.dropsSalt {
		call.Body = chat.WithoutField(call.Body, saltField)
	}
	switch isolation.Method {
	case ByExtraKey:
		key := salt + gjson.GetBytes(call.Body, "extra_key").Str
		call.Body, _ = sjson.SetBytes(chat.WithoutField(call.Body, "extra_key"), "extra_key", key) // the path is well formed
	case AsMessages:
		return e.embedAsMessages(ctx, call)
	case OneSender:
		if !e.cache.admit(salt) {
			return e.startUncached(ctx, call, isolation.namesSlot)
		}
	case Closed, BySalt, ByMark:
	}
	return e.start(ctx, call)
}
