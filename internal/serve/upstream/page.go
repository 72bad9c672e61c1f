package upstream

import "context"

// MetricsPage is the engine's /metrics, as it came.
func (e *Engine) MetricsPage(ctx context.Context) ([]byte, error) { return e.get(ctx, "/metrics") }
