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

// OwnCap returns the cap that the engine puts on an answer which has none, or 0. A move must not start it again, and vLLM may close a
// tool call that it has cut there and call it finished. vLLM names the cap when it rejects a larger minimum, and so runs nothing.
func (e *Engine) OwnCap(ctx context.Context, model string) (tokens int, err error) {
	const pastAnyContext = 1 << 24
	if e.madeBy(llamaCpp) { // Only its own endpoint gives a run's settings. The grammar ends that run at once.
		reply, err := e.post(ctx, "/completion", fields{"prompt": word, "grammar": `root ::= "a"`})
		return max(int(reply.Get("generation_settings.n_predict").Int()), 0), err
	}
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

// LiftsOwnCap reports whether a request's cap replaces the engine's own, even if it is higher.
func (e *Engine) LiftsOwnCap() bool { return e.madeBy(llamaCpp) }
