//go:build long

package study_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/study"
)

func TestAFleetsReleaseIsJudgedAgainstTheSameFleetUncalled(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "site.yaml"), []byte(`fleet: {large: 10, small: 40, routers: 2, machines: 10}
duration_s: 1
traffic: {rate: 25, classes: {large: 0.25, small: 0.4, flex: 0.35}, prompt_tokens: {mean: 600, sigma: 0.8}, output_tokens: {mean: 300, sigma: 0.5}}
`), 0o600))
	m, err := scenario.ReadMultiSite(strings.NewReader(`name: pair
duration_s: 190
sites: [{name: a, area: south, scenario: site.yaml}, {name: b, area: east, scenario: site.yaml}]
events: [{at_s: 60, area: south, curtail: {cut_kw: 8, for_s: 40}}]`), dir)
	require.NoError(t, err)
	reports, err := study.New(1).CheckFleets(t.Context(), []*scenario.MultiSite{m}, "", false)
	require.NoError(t, err)
	assert.NotNil(t, reports[0].Sites[0].Report.Commands[0].ReleaseOverShare)
	var text strings.Builder
	study.WriteFleetChecks(&text, reports)
	assert.Regexp(t, `pair +1 +- +0 +0 +0 +0 +0 +- +- +south +\d+ +\d+ +8 +\d+ +1 of 1 +[-+][\d.]+%`, text.String())
}
