package gate

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/ebbgate/ebbgate/internal/core/health"
	"github.com/ebbgate/ebbgate/internal/core/lengths"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// observeS is short enough that few requests end on one engine in it, so that their lengths come out nearly exact.
const observeS = 1.0

const mostUnpaired = 64

// observe logs a row for each request that the engine finishes for someone else, until ctx ends.
func (in *instance) observe(ctx context.Context) {
	g := in.gate
	var last struct {
		prompts, answers lengths.Tally
		atS              float64
	}
	// A request can end between the reading of one tally and the other, so a length may wait for its partner.
	var promptTokens, outputTokens []int
	g.Clock.Every(ctx, observeS, func() {
		scraping, cancel := g.Strain.WithTimeout(ctx, health.CheckTimeoutS)
		defer cancel()
		prompts, answers, err := in.engine.Finished(scraping)
		classes := *g.classes.Load()
		in.mu.Lock()
		in.symptoms.uncounted = errors.Is(err, upstream.ErrNoTallies)
		row := requestlog.Row{
			KeyName: requestlog.ObservedKey, Class: classes[classes.DefaultFor(in.spec.Pool)].Name,
			Model: in.spec.Model, Revision: in.spec.Revision, Outcome: requestlog.Completed,
		}
		in.mu.Unlock()
		if err != nil {
			return // the next reading covers this time too
		}
		nowS, now := g.Clock.NowS(), g.Clock.UTC()
		if last.atS != 0 {
			promptTokens = append(promptTokens, prompts.Since(last.prompts)...)
			outputTokens = append(outputTokens, answers.Since(last.answers)...)
			ended := min(len(promptTokens), len(outputTokens))
			// Nothing says which prompt had which answer, or when in the interval it ended.
			for i, j := range rand.Perm(ended) {
				agoS := rand.Float64() * (nowS - last.atS)
				row.Time, row.AtS = now.Add(-g.Clock.Real(agoS)), nowS-agoS
				row.RequestID = fmt.Sprintf("o%016x", rand.Uint64()) // so that a copy of the row can be told from one like it
				row.PromptTokens = max(promptTokens[j], 1)
				row.OutputTokens = max(outputTokens[i], 1)
				g.Observed(row)
			}
			promptTokens = promptTokens[ended:min(len(promptTokens), ended+mostUnpaired)]
			outputTokens = outputTokens[ended:min(len(outputTokens), ended+mostUnpaired)]
		}
		last.prompts, last.answers, last.atS = prompts, answers, nowS
	})
}
