package virtual_test

import (
	"slices"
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
