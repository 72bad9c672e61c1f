//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// One key's answers take about a minute alone, and the others' a quarter of that.
const savingSiteWithLongAnswers = `fleet: {large: 90, small: 4, routers: 3, machines: 48}
duration_s: 260
between_cuts: save
traffic:
  rate: 40
  classes: {large: 1, small: 0, flex: 0}
  prompt_tokens: {mean: 1500, sigma: 0.6, max: 8192}
  output_tokens: {mean: 900, sigma: 0.2, max: 1400}
  keys: {count: 20}
  may_run_in: {site: 0.1, area: 0.1, any: 0.8}
extra_traffic:
  - name: short
    rate: 60
    classes: {large: 1, small: 0, flex: 0}
    prompt_tokens: {mean: 400, sigma: 0.6, max: 8192}
    output_tokens: {mean: 60, sigma: 0.4, max: 200}
    keys: {count: 20}
    may_run_in: {site: 0.1, area: 0.1, any: 0.8}
  - name: long
    rate: 1
    classes: {large: 1, small: 0, flex: 0}
    prompt_tokens: {mean: 100, sigma: 0.3}
    output_tokens: {mean: 3500, sigma: 0.15}
    keys: {count: 1}
    may_run_in: {site: 0, area: 0, any: 1}
`

func TestASavingSiteWithAPeerGathersItsLongestAnswers(t *testing.T) {
	t.Parallel()
	report, sites := watchFleet(t, pairOf(t, savingSiteWithLongAnswers, 260))
	assert.Empty(t, report.Violations)
	longest, others := map[record.Instance]bool{}, map[record.Instance]bool{}
	for _, start := range sites["south-1"].starts {
		switch {
		case start.AtS < 200:
		case start.OutputTokens > 2000:
			longest[start.Instance] = true
		case start.OutputTokens > 600:
			others[start.Instance] = true
		}
	}
	assert.NotEmpty(t, longest)
	assert.Less(t, 3*len(longest), len(others), "each instance that has one stays awake for a minute of a cut")
}
