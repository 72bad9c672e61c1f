package upstream

import (
	"context"
	"slices"

	"github.com/ebbgate/ebbgate/internal/base/promtext"
)

// Process is what vLLM's metrics say of its whole life so far.
type Process struct {
	// StartedUnix is 0 if the engine does not say, as one with several API servers does not.
	StartedUnix int64
	// ReadAllPrompts is set if every prompt that it has begun to read or fetch has had its first token, so that none was aborted midway.
	ReadAllPrompts bool
}

// Process scrapes the engine's metrics.
func (e *Engine) Process(ctx context.Context) (process Process, err error) {
	page, err := e.get(ctx, "/metrics")
	if err != nil {
		return process, err
	}
	// vLLM counts a prompt's tokens as queries before it gives them memory, and as read with its first token.
	begun, begunErr := combine(page, spelled("vllm:prefix_cache_queries_total"), e.lists.model(), "")
	read, readErr := combine(page, slices.Concat(promptNames, generatedNames), e.lists.model(), "")
	process.ReadAllPrompts = begunErr == nil && readErr == nil && read.found && read.sum == begun.sum
	started, err := promtext.Samples(page, "process_start_time_seconds")
	if len(started) > 0 {
		process.StartedUnix = int64(started[0].Value)
	}
	return process, err
}
