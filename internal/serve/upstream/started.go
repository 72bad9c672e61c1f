package upstream

import (
	"context"

	"github.com/ebbgate/ebbgate/internal/base/promtext"
)

// StartedUnix returns when the engine's process started, or 0 if it does not say, as vLLM with several API servers does not.
func (e *Engine) StartedUnix(ctx context.Context) (int64, error) {
	page, err := e.get(ctx, "/metrics")
	if err != nil {
		return 0, err
	}
	samples, err := promtext.Samples(page, "process_start_time_seconds")
	if len(samples) == 0 {
		return 0, err
	}
	return int64(samples[0].Value), nil
}
