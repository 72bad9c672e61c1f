package gate

import (
	"context"
	"errors"
	"slices"

	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// tokenize has the engine tokenize a PrefillBody, while the worker reads it. It returns a function that waits for the result.
func (r *run) tokenize(ctx context.Context, body []byte) func() chat.PromptIDs {
	var ids chat.PromptIDs
	done := make(chan struct{})
	go func() {
		defer close(done)
		asked := chat.TokenizeBody(body)
		if asked == nil {
			ids = chat.GivenIDs(body)
			return
		}
		reply, _ := r.engine.Reply(ctx, upstream.Call{Path: "/tokenize", Body: asked}) // a failure gives no ids
		ids = chat.TokenizedIDs(reply)
	}()
	return func() chat.PromptIDs {
		<-done
		return ids
	}
}

// promptIgnoresChoice reports whether the engine is shown to make the same prompt whether or not a request forces a call.
// Some renderers add to it, and /tokenize does not show that. Each process of an engine is asked once.
func (r *run) promptIgnoresChoice() bool {
	proof := r.in.connector.Load()
	ctx, cancel := r.in.gate.Strain.WithTimeout(r.in.gate.life, core.FetchS)
	defer cancel()
	proof.mu.Lock()
	defer proof.mu.Unlock()
	if proof.choiceKnown {
		return proof.ignoresChoice
	}
	var counts []int
	for _, body := range chat.ChoiceTestBodies(r.model.Name) {
		count, err := r.countPrompt(ctx, body)
		if told, answered := errors.AsType[*chat.Error](err); err != nil && (!answered || !told.ClientFault()) {
			return false
		}
		counts = append(counts, count)
	}
	proof.choiceKnown, proof.ignoresChoice = true, counts[0] > 0 && slices.Min(counts) == slices.Max(counts)
	return proof.ignoresChoice
}

func (r *run) countPrompt(ctx context.Context, body []byte) (tokens int, err error) {
	stream, err := r.engine.Start(ctx, upstream.Call{Rank: r.rank, Body: body})
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	for tokens == 0 && err == nil {
		var event []byte
		event, err = stream.Next()
		tokens = chat.PromptTokensIn(event)
	}
	return tokens, err
}
