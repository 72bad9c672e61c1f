// Package observe makes a request log from engines' own counters, for a trial in which another balancer still sends them their work.
package observe

import (
	"fmt"
	"math/rand/v2"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/lengths"
	"github.com/ebbgate/ebbgate/internal/serve/requestlog"
)

// PeriodS is short enough that few requests end on one engine in it, so that their lengths come out nearly exact.
const PeriodS = 1.0

const mostUnpaired = 64

// Counters remembers the last reading of one engine's counters. The zero value has had none.
type Counters struct {
	prompts, answers lengths.Tally
	atS              float64
	// A request can end between the reading of one tally and the other, so a length may wait for its partner.
	promptTokens, outputTokens []int
}

// Read logs a copy of row for each request that has ended since the last reading.
func (c *Counters) Read(site clock.Clock, prompts, answers lengths.Tally, row requestlog.Row, log func(requestlog.Row)) {
	nowS, now := site.NowS(), site.UTC()
	row.KeyName, row.Outcome = requestlog.ObservedKey, requestlog.Completed
	if c.atS != 0 {
		c.promptTokens = append(c.promptTokens, prompts.Since(c.prompts)...)
		c.outputTokens = append(c.outputTokens, answers.Since(c.answers)...)
		ended := min(len(c.promptTokens), len(c.outputTokens))
		// Nothing says which prompt had which answer, or when in the interval it ended.
		for i, j := range rand.Perm(ended) {
			agoS := rand.Float64() * (nowS - c.atS)
			row.Time, row.AtS = now.Add(-site.Real(agoS)), nowS-agoS
			row.RequestID = fmt.Sprintf("o%016x", rand.Uint64()) // so that a copy of the row can be told from one like it
			row.PromptTokens = max(c.promptTokens[j], 1)
			row.OutputTokens = max(c.outputTokens[i], 1)
			log(row)
		}
		c.promptTokens = c.promptTokens[ended:min(len(c.promptTokens), ended+mostUnpaired)]
		c.outputTokens = c.outputTokens[ended:min(len(c.outputTokens), ended+mostUnpaired)]
	}
	c.prompts, c.answers, c.atS = prompts, answers, nowS
}
