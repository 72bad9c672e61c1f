package gate

import (
	"context"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// digestPrompt has the engine tokenize a PrefillBody, while the worker reads it. The result is 0 if the engine gives no ids.
// Only the counts of tokens can then be compared, after the fetch.
func (r *run) digestPrompt(ctx context.Context, body []byte) <-chan uint64 {
	digest := make(chan uint64, 1)
	go func() {
		defer close(digest)
		if asked := chat.TokenizeBody(body); asked != nil {
			if reply, err := r.engine.Reply(ctx, upstream.Call{Path: "/tokenize", Body: asked}); err == nil {
				digest <- chat.PromptDigest(reply)
			}
		}
	}()
	return digest
}
