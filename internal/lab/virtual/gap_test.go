//go:build long

package virtual_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

func firstInCommand(seen *witness) record.Status {
	return seen.statuses[slices.IndexFunc(seen.statuses, func(status record.Status) bool { return status.CommandID != "" })]
}

// The leader's own history ends in a rise, 20 s before the command, and the others have led since.
func TestALeaderThatResumesTakesNoBaselineFromBeforeItsPause(t *testing.T) {
	t.Parallel()
	s := smallCut(t, 9000990, append(idleUntil(11.3),
		scenario.Event{AtS: 30.5, Pause: scenario.Targets{"controller/leader"}, BackAfterS: 18.4},
		scenario.Event{AtS: 38.5, Kill: scenario.Targets{"controller/2"}, BackAfterS: 11.6})...)
	seen := &witness{}
	report, err := virtual.Run(t.Context(), s, virtual.Options{Sink: seen})
	require.NoError(t, err)
	require.Equal(t, "controller-0", firstInCommand(seen).Leader, "the one that was paused leads again")
	assert.InEpsilon(t, report.Commands[0].BaselineKW, firstInCommand(seen).BaselineKW, 0.02)
}

func TestABaselineCountsTheTimeInWhichASiteWasDown(t *testing.T) {
	t.Parallel()
	for name, outage := range map[string]string{
		"the command waits for the site": "{at_s: 35, kill: site/south-1, back_after_s: 40}",
		"the site is just back":          "{at_s: 33, kill: site/south-1, back_after_s: 11}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := smallFleet(t, outage+", {at_s: 60, site: south-1, curtail: {cut_kw: 5, for_s: 30}}")
			m.DurationS = 110
			seen := &witness{}
			report, err := virtual.RunFleet(t.Context(), m, t.TempDir(), func(site string) (virtual.Options, error) {
				if site != "south-1" {
					return virtual.Options{NoHistory: true}, nil
				}
				return virtual.Options{NoHistory: true, Sink: seen}, nil
			})
			require.NoError(t, err)
			assert.InEpsilon(t, report.Sites[0].Report.Commands[0].BaselineKW, firstInCommand(seen).BaselineKW, 0.03)
		})
	}
}

// Clients wait 1.2 s for their silent site. A site that is packed for a cut must then read all of their prompts at once.
func TestAnswersOfASiteThatLosesPowerGoOnInTimeAtOneInACut(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "site.yaml"), []byte(`fleet: {large: 50, small: 200, routers: 6, machines: 50}
duration_s: 175
traffic:
  rate: 100
  classes: {large: 0.25, small: 0.4, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  keys: {count: 40}
  may_run_in: {site: 0.15, area: 0.1, any: 0.75}
`), 0o600))
	m, err := scenario.ReadMultiSite(strings.NewReader(`duration_s: 175
seed: 19
sites: [{name: s1, area: s, scenario: site.yaml}, {name: s2, area: s, scenario: site.yaml}]
round_trip_ms: {s: {s: 20}}
events: [{at_s: 90, area: s, curtail: {cut_kw: 90, for_s: 80}}, {at_s: 160, kill: site/s2}]`), dir)
	require.NoError(t, err)
	lost := playFleet(t, m, t.TempDir(), virtual.Options{NoHistory: true}).Sites[1].Report.Requests
	require.Positive(t, lost.Recovered)
	assert.Zero(t, lost.Late)
}
