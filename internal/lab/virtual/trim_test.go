//go:build long

package virtual_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// The band is only four instances wide either way on a site this small. With no trim, about 20 seconds are outside it.
func TestACutThatSendsWorkAwayOffsetsUnevenPrompts(t *testing.T) {
	t.Parallel()
	uneven := strings.NewReplacer("sigma: 0.6, max: 8192", "sigma: 1.2, max: 24000", "170", "400").Replace(busySite)
	m := fleetOf(t, uneven, "{at_s: 70, site: south-1, curtail: {cut_kw: 35, for_s: 330}}")
	m.DurationS = 400
	report, _ := watchFleet(t, m)
	assert.Empty(t, report.Violations)
	assert.True(t, report.Sites[0].Report.Commands[0].Firm)
	assert.LessOrEqual(t, countOf(score.NotSteady, report.Misses), 6.0)
}
