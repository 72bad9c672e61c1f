package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

func TestSkippingABacklogChangesNoFigureOfPower(t *testing.T) {
	t.Parallel()
	const jobs = "extra_traffic: [{name: batch, rate: 30, may_wait_s: 200}]\n"
	whole := playFleet(t, fleetOf(t, busySite+jobs, busyCall), "", virtual.Options{})
	short := playFleet(t, fleetOf(t, busySite+jobs, busyCall), "", virtual.Options{SkipBacklog: true})
	assert.Equal(t, whole.Areas, short.Areas)
	assert.Equal(t, whole.Violations, short.Violations)
	assert.Zero(t, whole.Requests.Unfinished)
	assert.Positive(t, short.Requests.Unfinished)
	assert.LessOrEqual(t, short.Requests.Unfinished, short.Requests.Waited)
}
