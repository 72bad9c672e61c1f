//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

func TestSkippingABacklogChangesNoFigureOfPower(t *testing.T) {
	t.Parallel()
	const jobs = `extra_traffic:
  - name: batch
    rate: 30
    classes: {large: 1, small: 0, flex: 0}
    prompt_tokens: {mean: 500, sigma: 0.5}
    output_tokens: {mean: 100, sigma: 0.5}
    may_wait_s: 200
`
	whole := playFleet(t, fleetOf(t, busySite+jobs, busyCall), "", virtual.Options{})
	short := playFleet(t, fleetOf(t, busySite+jobs, busyCall), "", virtual.Options{SkipBacklog: true})
	assert.Equal(t, whole.Areas, short.Areas)
	assert.Equal(t, whole.Violations, short.Violations)
	assert.Zero(t, whole.Requests.Unfinished)
	assert.Positive(t, short.Requests.Unfinished)
	assert.LessOrEqual(t, short.Requests.Unfinished, short.Requests.Waited)
}
