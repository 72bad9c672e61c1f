//go:build long

package e2e_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// First the routers and then the machines run for only a twentieth of the time, as under a
// tight CPU quota. Nothing is judged on time: an answer may be as late as it likes, but must come.
func TestStarvedNodesRefuseNewWorkAndFinishWhatTheyAccepted(t *testing.T) {
	var text strings.Builder
	text.WriteString(busySite + "duration_s: 13\nevents:\n")
	for phase, starved := range []string{"router/all", "machine/all"} {
		for cycle := range 12 {
			fmt.Fprintf(&text, "  - {at_s: %.2f, pause: %s, back_after_s: 0.38}\n", 2+6*float64(phase)+0.4*float64(cycle), starved)
		}
	}
	report, output, _ := runDrill(t, text.String())
	report.Violations = slices.DeleteFunc(report.Violations, func(f score.Finding) bool { return f.Kind == score.Late || f.Kind == score.NeedlessRefusal })
	assert.Empty(t, unexplained(t, report), output)
	assert.Positive(t, report.Requests.Completed, output)
	assert.Positive(t, report.Requests.Refused, output)
}
