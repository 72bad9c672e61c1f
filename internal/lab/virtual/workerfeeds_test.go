//go:build long

package virtual_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// The feed has 6 of the 20 workers and 3 of the 10 groups. It idles at 30 kW, and its workers alone add about 5.
func TestAFeedsCeilingCapsItsPrefillWorkers(t *testing.T) {
	t.Parallel()
	const site = `fleet: {large: 60, prefill: 20, group: 4, routers: 3, machines: 20}
duration_s: 130
feeds: [{name: a, machines: 0-5}]
traffic:
  rate: 45
  classes: {large: 1}
  prompt_tokens: {mean: 2000, sigma: 0.8, max: 30000}
  output_tokens: {mean: 200, sigma: 0.4, max: 400}
events:
`
	for name, events := range map[string]string{
		"at once": "- {at_s: 60, curtail: {feed: a, limit_kw: 33, for_s: 65}}",
		"scheduled, with no controller": `- {at_s: 40, curtail: {feed: a, limit_kw: 33, start_in_s: 50, for_s: 35}}
- {at_s: 45, kill: [controller/0, controller/1, controller/2]}`,
	} {
		path := filepath.Join(t.TempDir(), "site.yaml")
		require.NoError(t, os.WriteFile(path, []byte(site+events), 0o600))
		s, err := scenario.Load(path)
		require.NoError(t, err)
		require.NoError(t, s.Complete())
		report, err := virtual.Run(t.Context(), s, virtual.Options{})
		require.NoError(t, err)
		assert.True(t, report.Passed, "%s: %s", name, report.Summary())
		assert.Empty(t, report.Misses, "%s: %s", name, report.Summary())
		assert.Zero(t, report.Requests.Refused, name)
	}
}
