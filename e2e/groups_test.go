//go:build long

package e2e_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAnswersSurviveTheFaultsOfOneRank(t *testing.T) {
	report, output, _ := runDrill(t, strings.Replace(busySite, "large: 6,", "large: 12, group: 4,", 1)+`
duration_s: 18
events:
  - {at_s: 5, kill: instance/large/6, back_after_s: 2}
  - {at_s: 11, pause: instance/large/1, back_after_s: 4}
`, "--policy", "spread")
	requireRightAnswers(t, report, output)
	assert.Positive(t, report.Requests.Recovered)
}
