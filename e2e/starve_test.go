package e2e_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

// The nodes run for a twentieth of each second and a half, as under a tight CPU quota.
// Nothing here is judged on time: an answer may be as late as it likes, but must come.
func TestStarvedNodesRefuseNewWorkAndFinishWhatTheyAccepted(t *testing.T) {
	for _, starved := range []string{"router/all", "machine/all"} {
		t.Run(starved, func(t *testing.T) {
			text := busySite + "duration_s: 16\nevents:\n"
			for atS := 3.0; atS < 14; atS += 0.4 {
				text += fmt.Sprintf("  - {at_s: %.2f, pause: %s, back_after_s: 0.38}\n", atS, starved)
			}
			report, output, _ := runDrill(t, text)
			for _, violation := range report.Violations {
				assert.Contains(t, []string{"late", "needless_refusal", "invalid_run"}, string(violation.Kind), output)
			}
			assert.Positive(t, report.Requests.Completed, output)
			assert.Positive(t, report.Requests.Refused, output)
			t.Log(output)
		})
	}
}
