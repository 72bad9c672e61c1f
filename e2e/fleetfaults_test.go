//go:build long

package e2e_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// A large instance is worth 1.4 kW. The site cuts 6.8 kW alone on three of them, so the call needs its peers.
func TestACutRidesThroughLostLinksAndLostControllers(t *testing.T) {
	const cutKW, aloneKW, instanceKW = 8, 6.8, 1.4
	report, output := runFleetDrill(t, "{site: 0.1, area: 0.1, any: 0.8}", `
duration_s: 175
events:
  - {at_s: 40, site: south-1, curtail: {cut_kw: 8, for_s: 600}}
  - {at_s: 72, isolate: [site/south-1], from: [site/east-1], back_after_s: 10}
  - {at_s: 87, isolate: [site/south-1], from: sites, back_after_s: 40}
  - {at_s: 155, site: south-1, kill: controllers}
`)
	south := report.Sites[0]
	meanCutKW := func(fromS, toS int) (kw float64) {
		for _, powerKW := range south.Report.PowerKW[fromS:toS] {
			kw += (south.BeforeKW - powerKW) / float64(toS-fromS)
		}
		t.Logf("the cut was %.1f kW from %d to %d s", kw, fromS, toS)
		return kw
	}
	assert.GreaterOrEqual(t, meanCutKW(72, 87), 0.9*cutKW, "with one peer of two")
	assert.GreaterOrEqual(t, meanCutKW(117, 127), aloneKW-instanceKW, "from 30 s after it lost both")
	assert.GreaterOrEqual(t, meanCutKW(145, 155), 0.97*cutKW, "once its links were back")
	assert.GreaterOrEqual(t, meanCutKW(160, 175), 0.95*cutKW, "with no controller")

	requests := south.Report.Requests
	assert.Positive(t, requests.Recovered, output)
	assert.Equal(t, requests.Sent, requests.Completed+requests.Refused, output)
	assert.Len(t, report.Faults, 3, output)
}
