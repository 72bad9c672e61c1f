//go:build long

package virtual_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

func TestWorkThatMovesToAnIdlePoolWakesOnlyWhatItNeeds(t *testing.T) {
	t.Parallel()
	s, err := scenario.Read(strings.NewReader(`
fleet: {large: 8, small: 16, routers: 1, machines: 2}
duration_s: 140
traffic:
  rate: 30
  classes: {flex: 1}
  prompt_tokens: {mean: 250, sigma: 0.05, max: 8192}
  output_tokens: {mean: 400, sigma: 0.12, max: 1024}
events:
  - {at_s: 80, curtail: {cut_kw: 5.6, for_s: 50}}
`), "")
	require.NoError(t, err)
	report := play(t, s)
	assert.True(t, report.Passed, report.Summary())
	assert.True(t, report.Commands[0].Firm, report.Summary())
}
