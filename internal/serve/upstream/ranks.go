package upstream

import (
	"context"
	"errors"
	"strings"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// rankHeader tells vLLM which data-parallel rank must run a request. Release 0.10.2 ignores it.
const rankHeader = "X-Data-Parallel-Rank"

// NamesRanks reports whether a group of so many ranks runs a call on the Rank that it names. It asks for one past the last,
// which an engine that reads the header rejects by name. Any other makes one token.
func (e *Engine) NamesRanks(ctx context.Context, model string, ranks int) (bool, error) {
	if !e.madeBy(vLLM) {
		return false, nil
	}
	body := Canary{Model: model}.body(fields{"messages": []fields{ping}, "max_tokens": 1})
	stream, err := e.Start(ctx, Call{Body: body, Rank: &ranks})
	if err == nil {
		stream.Close()
		return false, nil
	}
	told, answered := errors.AsType[*chat.Error](err)
	if !answered || told.Refusal() {
		return false, err
	}
	return strings.Contains(told.Message, "data_parallel_rank"), nil
}
