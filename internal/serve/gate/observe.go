package gate

import (
	"context"
	"errors"

	"github.com/ebbgate/ebbgate/internal/core/health"
	"github.com/ebbgate/ebbgate/internal/serve/observe"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// observe logs a row for each request that the engine finishes for someone else, until ctx ends.
func (in *instance) observe(ctx context.Context) {
	g := in.gate
	var counters observe.Counters
	g.Clock.Every(ctx, observe.PeriodS, func() {
		scraping, cancel := g.Strain.WithTimeout(ctx, health.CheckTimeoutS)
		defer cancel()
		prompts, answers, err := in.engine.Finished(scraping)
		classes := *g.classes.Load()
		in.mu.Lock()
		in.symptoms.uncounted = errors.Is(err, upstream.ErrNoTallies)
		row := requestlog.Row{Class: classes[classes.DefaultFor(in.spec.Pool)].Name, Model: in.spec.Model, Revision: in.spec.Revision}
		in.mu.Unlock()
		if err == nil { // otherwise the next reading covers this time too
			counters.Read(g.Clock, prompts, answers, row, g.Observed)
		}
	})
}
