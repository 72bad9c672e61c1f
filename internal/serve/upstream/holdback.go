package upstream

import (
	"context"
	"strings"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// HoldsForStops reports whether the engine's text trails its count by the length of a stop string, as vLLM's does.
// A few tokens with a long stop string are then counted one by one, and their text comes with their finish.
func (e *Engine) HoldsForStops(ctx context.Context, model string) (bool, error) {
	const tokens, stopChars = 8, 256 // some models open with several tokens of markup
	if !e.madeBy(vLLM) {
		return false, nil
	}
	got, err := e.sample(ctx, chat.Chat, fields{
		"model": model, "messages": []fields{ping}, "max_tokens": tokens, "min_tokens": tokens, "stop": []string{strings.Repeat("~", stopChars)},
	})
	return got.unshown && got.output != "" && !got.early, err
}
