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

// Proved is what an IsolationProof has found so far. It is never changed.
type Proved struct {
	// Isolations has chat's first, and the other APIs' once Whole is set. It is nil while no proof stands.
	Isolations  Isolations
	Whole       bool
	Fingerprint fleet.Fingerprint
}

// Marks reports whether chat prompts need a mark.
func (p Proved) Marks() bool { return p.Isolations[chat.Chat].Method == ByMark }

// TakesNewSalts reports whether another salt makes a chat prompt new to the engine's caches, and changes nothing else.
// A new mark would change what the model reads, and llama.cpp would take a second salt for a second sender.
func (p Proved) TakesNewSalts() bool {
	chats := p.Isolations[chat.Chat]
	return chats.Method == BySalt && !chats.dropsSalt || chats.Method == ByExtraKey
}

// isolations holds what the last proof has found.
type isolations struct {
	mu     sync.Mutex
	proved Proved
	// changed is closed when proved changes, and is nil while nobody waits for that.
	changed chan struct{}
	// proof is the only one whose results count.
	proof *IsolationProof
}

// Proved returns the zero value until an IsolationProof has a result.
func (e *Engine) Proved() Proved {
	e.isolations.mu.Lock()
	defer e.isolations.mu.Unlock()
	return e.isolations.proved
}

// ProofsAreVoid reports whether the engine has changed since its IsolationProof, so that everything must be proved again.
func (e *Engine) ProofsAreVoid(ctx context.Context, model string) bool {
	return e.Restarted() || e.Proved().Isolations[chat.Chat].tookNoPrompt && e.Canary(ctx, Canary{Model: model}) == nil
}

// IsolationRemedy says what an operator can do so that the engine needs neither marks nor a closed API.
func (e *Engine) IsolationRemedy() string {
	switch {
	case e.madeBy(llamaCpp) && e.Proved().Marks():
		return "start it with --cache-ram 0"
	case e.madeBy(llamaCpp):
		return "no flag turns that cache off, so restart it for a single API key, or serve these embeddings from another engine"
	case e.madeBy(sgLang):
		return "upgrade it, or turn off its storage tier. A tier can be tried only if its policies are not write_back or best_effort"
	}
	return "upgrade it and its KV connector, or turn off that cache"
}

// reset makes clients' calls wait for the results of a new proof.
func (s *isolations) reset(proof *IsolationProof) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.proved, s.proof = Proved{}, proof
}

// publish lets waiting calls go on once noted has returned, so that a call which fails for the news is not accepted in the same way again.
func (s *isolations) publish(proof *IsolationProof, proved Proved, noted func()) {
	s.mu.Lock()
	if s.proof != proof {
		s.mu.Unlock()
		return
	}
	changed := s.changed
	s.proved, s.changed = proved, nil
	s.mu.Unlock()
	if noted != nil {
		noted()
	}
	if changed != nil {
		close(changed)
	}
}

func (s *isolations) await(ctx context.Context, api chat.Endpoint) (Proved, error) {
	for {
		s.mu.Lock()
		proved := s.proved
		_, known := proved.Isolations[api]
		if !known && s.changed == nil {
			s.changed = make(chan struct{})
		}
		changed := s.changed
		s.mu.Unlock()
		if known {
			return proved, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return proved, fmt.Errorf("%w: %w", ErrUnconfirmed, context.Cause(ctx))
		}
	}
}

// isolationFor returns the Isolation that a client's call must have, or an error if the call must not be sent.
func (e *Engine) isolationFor(ctx context.Context, call *Call, api chat.Endpoint) (Isolation, error) {
	proved, err := e.isolations.await(ctx, api)
	if err != nil {
		return Isolation{}, err
	}
	isolation := proved.Isolations[api]
	switch {
	case e.wanted != nil && !e.wanted.Fingerprint.Matches(proved.Fingerprint):
		return isolation, fmt.Errorf("%w: its weights are not those that the request was accepted for", ErrUnconfirmed)
	case call.Marked && proved.Marks(): // A chat answer may go on as a completion of its marked prompt.
		return proved.Isolations[chat.Chat], nil
	case isolation.Method == ByMark:
		return isolation, fmt.Errorf("%w: its prompts now need a mark", ErrUnconfirmed)
	case isolation.Rejection != nil:
		return isolation, fmt.Errorf("status %d: %w", isolation.Rejection.Status, new(*isolation.Rejection))
	case isolation.Method == Closed && e.madeBy(llamaCpp) && e.cache.claim(gjson.GetBytes(call.Body, saltField).Str):
		return Isolation{Method: BySalt}, nil // The engine holds no other sender's prompt.
	case isolation.Method == Closed:
		return isolation, chat.Errorf(http.StatusNotImplemented, chat.CodeFailed,
			"this model's engine cannot keep API keys' cached prompts apart on %s, so it does not serve that API", api.Path())
	}
	return isolation, nil
}

// needsOneSender reports whether the cache may be used only while it has had one sender. llama.cpp needs that even with marks.
// It counts a match token by token, so a client that can put its own text first could spell out another's mark, and its
// n_cache_reuse matches past a mark. There, marks only keep its host's memory from matching a prompt that is sent uncached.
func (e *Engine) needsOneSender(isolation Isolation) bool {
	return isolation.Method == OneSender || isolation.Method == ByMark && e.madeBy(llamaCpp)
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
	switch {
	case isolation.Method == ByExtraKey:
		key := salt + gjson.GetBytes(call.Body, "extra_key").Str
		call.Body, _ = sjson.SetBytes(chat.WithoutField(call.Body, "extra_key"), "extra_key", key) // the path is well formed
	case isolation.Method == AsMessages:
		return e.embedAsMessages(ctx, call)
	case e.needsOneSender(isolation):
		if !e.cache.admit(salt) {
			return e.startUncached(ctx, call, isolation.namesSlot)
		}
	}
	return e.start(ctx, call)
}
