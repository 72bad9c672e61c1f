//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

func playWithKeys(t *testing.T, s *scenario.Scenario, callersKeyShare float64) *score.Report {
	t.Helper()
	report, err := virtual.Run(t.Context(), s, virtual.Options{CallersKeyShare: callersKeyShare})
	require.NoError(t, err)
	return report
}

func TestCallersKeysKeepEveryPromiseWhileNodesFail(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"kill-routers", "kill-machines"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := playWithKeys(t, load(t, "faults/"+name, 0.1), 1)
			assert.True(t, report.Passed, report.Summary())
			assert.Greater(t, report.Requests.Recovered, 10)
			assert.Equal(t, report.Requests.Sent, report.Requests.Completed+report.Requests.Refused)
		})
	}
}

func TestOnlyCallersKeysNeedTheControllersQuorum(t *testing.T) {
	t.Parallel()
	s := load(t, "conditions/random-faults", 0.02)
	const outageS = 10.0
	s.DurationS = 50
	s.Events = []scenario.Event{{AtS: 20, Pause: scenario.Targets{"controller/0", "controller/1"}, BackAfterS: outageS}}
	private, half := playWithKeys(t, s, 0).Requests, playWithKeys(t, s, 0.5).Requests
	assert.Equal(t, private.Sent, private.Completed)
	assert.Equal(t, half.Sent, half.Completed+half.Refused, "an answer that was running ends once the quorum is back")
	assert.InDelta(t, 0.5*outageS/s.DurationS, float64(half.Refused)/float64(half.Sent), 0.03)
}
