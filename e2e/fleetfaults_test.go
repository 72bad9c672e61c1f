//go:build long

package e2e_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestACutRidesThroughLostLinksAndLostControllers(t *testing.T) {
	const cutKW, aloneKW = 17, 10.8 // the second is what virtual time gives
	takeFleetTurn(t)
	report, output := playFleetOf(t, `
fleet: {large: 16, small: 1, routers: 2, machines: 2}
duration_s: 60
traffic:
  rate: 22
  classes: {large: 1, small: 0, flex: 0}
  prompt_tokens: {mean: 1500, sigma: 0.5, max: 4000}
  output_tokens: {mean: 250, sigma: 0.3, max: 400}
  keys: {count: 20}
  may_run_in: {site: 0.1, area: 0.1, any: 0.8}
`, `
duration_s: 175
events:
  - {at_s: 40, site: south-1, curtail: {cut_kw: 17, for_s: 600}}
  - {at_s: 72, isolate: [site/south-1], from: [site/east-1], back_after_s: 10}
  - {at_s: 87, isolate: [site/south-1], from: sites, back_after_s: 40}
  - {at_s: 155, site: south-1, kill: controllers}
`)
	for _, site := range report.Sites {
		assert.Empty(t, unexplained(t, site.Report), output)
	}
	south := report.Sites[0]
	requests := south.Report.Requests
	assert.Equal(t, requests.Sent, requests.Completed+requests.Refused, output)
	assert.Len(t, report.Faults, 3, output)

	// Routers take two stalls of a ping for lost packets, and then keep work from that link for up to a minute.
	const pingStall, suspensionS = 120 * time.Millisecond, 64
	at := func(siteS int) time.Time { return south.Report.Run.Start.Add(time.Duration(siteS) * time.Second) }
	var unjudged []string
	keeps := func(leastKW float64, fromS, toS int, when string) {
		meanKW := 0.0
		for _, powerKW := range south.Report.PowerKW[fromS:toS] {
			meanKW += (south.BeforeKW - powerKW) / float64(toS-fromS)
		}
		stall := stallsIn(t, at(fromS-suspensionS), at(toS)).Longest
		t.Logf("%s the cut was %.1f kW, and the host's longest stall %v", when, meanKW, stall)
		if meanKW < leastKW && stall > pingStall {
			unjudged = append(unjudged, when)
		} else {
			assert.GreaterOrEqual(t, meanKW, leastKW, "%s\n%s", when, output)
		}
	}
	keeps(0.9*cutKW, 72, 87, "with one peer of two")
	keeps(0.85*aloneKW, 117, 127, "from 30 s after it lost both")
	keeps(0.97*cutKW, 145, 155, "once its links were back")
	keeps(0.95*cutKW, 160, 175, "with no controller")
	t.Log(requests.Sent, "sent,", requests.Recovered, "moved,", requests.Refused, "refused,", requests.Late, "late")
	if unjudged != nil {
		t.Skipf("the host's stalls leave the cut unjudged %q", unjudged)
	}
}
