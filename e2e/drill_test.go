//go:build long

package e2e_test

import (
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// busySite keeps every engine busy on little CPU: few instances, and long answers.
const busySite = `
fleet: {large: 6, small: 6, routers: 3, machines: 3}
clock_scale: 0.5
traffic:
  rate: 6
  classes: {large: 0.5, small: 0.2, flex: 0.3}
  prompt_tokens: {mean: 300, sigma: 0.5, max: 2000}
  output_tokens: {mean: 150, sigma: 0.3, max: 250}
`

func requireRightAnswers(t *testing.T, report *score.Report, output string) {
	t.Helper()
	assert.Empty(t, unexplained(t, report), output)
	require.Greater(t, report.Requests.Completed, report.Requests.Sent*3/4, output)
	require.Len(t, report.Faults, report.Run.PlannedFaults, output)
}

func TestAnswersSurviveDyingRoutersAndMachines(t *testing.T) {
	report, output, _ := runDrill(t, busySite+`
duration_s: 24
events:
  - {at_s: 4, kill: router/0, back_after_s: 2}
  - {at_s: 8, kill: [router/1, machine/0], back_after_s: 2}
  - {at_s: 13, pause: machine/1, back_after_s: 4}
  - {at_s: 18, kill: instance/large/2, back_after_s: 2}
  - {at_s: 19, slow: machine/0, factor: 1.5, back_after_s: 2}
  - {at_s: 21, stop: router/2}
`, "--policy", "spread")
	requireRightAnswers(t, report, output)
	assert.Positive(t, report.Requests.Recovered)
}

func TestCommandsSurviveLostDisksAndPartitions(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("network faults need all of 127.0.0.0/8")
	}
	report, output, _ := runDrill(t, busySite+`
duration_s: 30
events:
  - {at_s: 1, skew: controller/follower, by_s: -300, back_after_s: 10}
  - {at_s: 2, delay: router/0, delay_ms: 20, back_after_s: 5}
  - {at_s: 3, loss: machine/0, percent: 1, back_after_s: 5}
  - {at_s: 4, curtail: {cut_kw: 1, for_s: 600}}
  - {at_s: 6, wipe: controller/leader, back_after_s: 1}
  - {at_s: 9, meter: frozen, back_after_s: 3}
  - {at_s: 12, isolate: controller/leader, one_way: out, back_after_s: 3}
  - {at_s: 13, curtail: {cut_kw: 2, for_s: 600}}
  - {at_s: 22, restore: controller/leader, disk_from_s: 2, back_after_s: 1}
`)
	requireRightAnswers(t, report, output)
	assert.Len(t, report.Commands, 2, output)
}

func TestShippedScenariosAreValid(t *testing.T) {
	paths, err := filepath.Glob("../scenarios/faults/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		_, err := scenario.Load(path)
		assert.NoError(t, err)
	}
}
