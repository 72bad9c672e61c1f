// Package smoke_test does the main job once on real processes, quickly enough for every `go test ./...`.
//
// Compilers and other tests share its cores, so it judges nothing that a busy host can spoil. With the tag long, package e2e judges the rest.
package smoke_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/cli"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

const asEbbgate = "EBBGATE_E2E_AS_EBBGATE"

// TestMain lets the test binary stand in for ebbgate, so that nothing is linked twice.
func TestMain(m *testing.M) {
	if os.Getenv(asEbbgate) != "" {
		os.Exit(cli.Run(os.Args[1:]))
	}
	m.Run()
}

const scenario = `
fleet: {large: 8, small: 2, routers: 2, machines: 2}
duration_s: 30
between_cuts: ready
traffic:
  rate: 5
  classes: {large: 0.8, small: 0.1, flex: 0.1}
  prompt_tokens: {mean: 300, sigma: 0.5, max: 2000}
  output_tokens: {mean: 150, sigma: 0.3, max: 250}
events:
  - {at_s: 15, curtail: {cut_kw: 3, for_s: 600}}
  - {at_s: 20, kill: router/0}
`

func TestASiteCutsItsPowerAndLosesNoAnswerWithARouter(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "scenario.yaml")
	require.NoError(t, os.WriteFile(path, []byte(scenario), 0o600))
	self, err := os.Executable()
	require.NoError(t, err)
	drill := exec.CommandContext(t.Context(), self, "drill", path, "--out", dir, "--stream-interval-ms", "100")
	drill.Env = append(os.Environ(), asEbbgate+"=1")
	text, _ := drill.CombinedOutput() // it exits with an error for lateness too
	output := string(text)

	report, err := score.Read(dir)
	require.NoError(t, err, output)
	for _, found := range report.Violations {
		assert.NotContains(t, []score.Kind{score.Lost, score.Misrouted, score.OutOfPlace, score.RefusedButRun, score.CommandLost}, found.Kind, output)
	}
	assert.Greater(t, report.Requests.Completed, report.Requests.Sent/2, output)
	require.Len(t, report.Faults, 1, output)
	require.Len(t, report.Commands, 1, output)
	assert.Greater(t, report.Commands[0].MeanKW, report.Commands[0].CutKW/2, output)
}
