package upstream

import (
	"context"
	"encoding/json"
	"errors"
	"regexp"
	"strconv"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

var namedCap = regexp.MustCompile(`min_tokens must be less than or equal to max_tokens\W+(\d+)`)

// OwnCap returns the cap that the engine puts on an answer which has none, or 0. Only vLLM's is needed, since it may close a
// tool call that it has cut there and call it finished. It names the cap when it rejects a larger minimum, and so runs nothing.
func (e *Engine) OwnCap(ctx context.Context, model string) (tokens int, err error) {
	const pastAnyContext = 1 << 24
	if !e.madeBy(vLLM) {
		return 0, nil
	}
	body, _ := json.Marshal(fields{"model": model, "messages": []fields{ping}, "min_tokens": pastAnyContext, "stream": true}) // these types always can be
	stream, err := retryBroken(ctx, func() (*Stream, error) { return e.Start(ctx, Call{Body: body}) })
	if err == nil {
		stream.Close()
		return 0, nil
	}
	told, answered := errors.AsType[*chat.Error](err)
	if !answered || told.Refusal() {
		return 0, err
	}
	if named := namedCap.FindStringSubmatch(told.Message); named != nil {
		tokens, _ = strconv.Atoi(named[1]) // one that is too large is never reached
	}
	return tokens, nil
}
