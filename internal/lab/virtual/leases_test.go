//go:build long

package virtual_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

func TestAReceiverTakesASurgeSteadilyAndKeepsRoomForItsOwn(t *testing.T) {
	t.Parallel()
	flexible := strings.NewReplacer("rate: 90", "rate: 120", "large: 0.8, small: 0.2, flex: 0", "large: 0.6, small: 0.2, flex: 0.2")
	m := pairOf(t, flexible.Replace(busySite), 75, "{at_s: 40, site: south-1, curtail: {cut_kw: 52, for_s: 90}}", "{at_s: 52, site: south-1, surge: 4}")
	report := playFleet(t, m, "", virtual.Options{})
	t.Log(report.Summary())
	assert.True(t, report.Sites[1].Passed)
	assert.Zero(t, report.Sites[1].Report.Requests.Refused+report.Requests.Late)
	assert.NotContains(t, report.Summary(), string(score.OverLease))
	assert.Less(t, report.Requests.Refused, 150, "a receiver that shuts guests out for seconds at a time leaves about 400")
}

func TestASiteWithWorkersSendsNoMoreThanThoseCanReadAgain(t *testing.T) {
	t.Parallel()
	longer := strings.NewReplacer("large: 48,", "large: 48, prefill: 16, group: 4,", "machines: 28", "machines: 24",
		"rate: 90", "rate: 20", "mean: 1500", "mean: 5000", "mean: 250", "mean: 1200", "max: 600", "max: 2000")
	m := pairOf(t, longer.Replace(busySite), 140, busyCall, "{at_s: 130, isolate: [site/south-1], from: sites}")
	report := playFleet(t, m, "", virtual.Options{})
	assert.Greater(t, report.Requests.Recovered, 30)
	assert.Zero(t, report.Requests.Late+report.Requests.Refused, report.Summary())
}

func TestASiteWithOnePeerSendsItNoMoreThanItCanTakeBack(t *testing.T) {
	t.Parallel()
	longer := strings.NewReplacer("rate: 90", "rate: 30", "mean: 1500", "mean: 5000", "mean: 250", "mean: 1200", "max: 600", "max: 2000")
	m := pairOf(t, longer.Replace(busySite), 140, busyCall, "{at_s: 130, isolate: [site/south-1], from: sites}")
	report := playFleet(t, m, "", virtual.Options{})
	assert.Greater(t, report.Requests.Recovered, 150)
	assert.Zero(t, report.Requests.Late, report.Summary())
}
