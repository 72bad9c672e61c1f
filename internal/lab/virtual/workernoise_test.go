//go:build long

package virtual_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// statusWarnings gathers all that status has warned of.
type statusWarnings struct {
	record.Tee
	seen map[string]bool
}

func (w *statusWarnings) Status(s record.Status) {
	for _, warning := range s.Warnings {
		w.seen[warning] = true
	}
}

// Bursts of prompts at the workers move this site's power by about 6 kW. With a margin for 4 kW, none of these seeds is firm.
func TestACutIsFirmThroughItsWorkersBursts(t *testing.T) {
	t.Parallel()
	const site = `fleet: {large: 120, prefill: 40, small: 8, routers: 3, machines: 48}
duration_s: 200
traffic:
  rate: 150
  classes: {large: 0.95, small: 0.05, flex: 0}
  prompt_tokens: {mean: 2000, sigma: 0.8, max: 30000}
  output_tokens: {mean: 250, sigma: 0.5, max: 900}
events: [{at_s: 90, curtail: {cut_kw: 60, for_s: 70}}]
`
	path := filepath.Join(t.TempDir(), "site.yaml")
	require.NoError(t, os.WriteFile(path, []byte(site), 0o600))
	notFirm := knownbug.AtRate(t, "X4902", knownbug.Rate{Missed: 1, Of: 100}) // none of 100 seeds missed, which shows no lower rate
	onSeed := func(seed uint64) *scenario.Scenario {
		s, err := scenario.Load(path)
		require.NoError(t, err)
		s.Seed = seed
		require.NoError(t, s.Complete())
		return s
	}
	knownbug.Sometimes(t, "X4902", knownbug.Rate{Missed: 23, Of: 24}, func(seed uint64) bool {
		return play(t, onSeed(seed)).Missed(score.TooDeep)
	})
	for _, seed := range []uint64{6, 13, 31, 35, 77} {
		warnings := &statusWarnings{seen: map[string]bool{}}
		report, err := virtual.Run(t.Context(), onSeed(seed), virtual.Options{Sink: warnings})
		require.NoError(t, err)
		assert.Empty(t, report.Violations)
		assert.NotContains(t, fmt.Sprint(warnings.seen), "power readings", "its sensors are sound")
		notFirm.Count(report.Missed(score.NotFirm), fmt.Sprint("seed ", seed))
		assert.Less(t, report.Commands[0].MeanKW, 1.5*report.Commands[0].CutKW)
	}
}
