package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

func TestTenantsOnOneKeyAreToldApartByWhatTheirRequestsShow(t *testing.T) {
	t.Parallel()
	// With a key each they are firm for about 115 kW, and when all are taken for alike, for about 44. Seeds differ by about 5 kW.
	for knownBy, leastKW := range map[string]float64{scenario.KnownByUser: 90, scenario.KnownByNothing: 60} {
		t.Run(knownBy, func(t *testing.T) {
			t.Parallel()
			const seeds = 6
			var meanKW float64
			for seed := range uint64(seeds) {
				s := commanded(t, "production", 300, 500)
				s.Seed, s.Traffic.Clients.KnownBy, s.Resold = seed+1, knownBy, true
				report := play(t, s)
				cut := report.Commands[0]
				if seed == 0 {
					assert.True(t, report.CompareBaseline(spreading(t, s)), report.Summary())
				}
				assert.Zero(t, report.Requests.Late+report.Requests.Refused)
				assert.Greater(t, cut.SupportedKW, cut.AvailableKW)
				meanKW += cut.SupportedKW / seeds
			}
			assert.Greater(t, meanKW, leastKW)
		})
	}
}

func TestResoldTrafficKeepsTheAllowanceForTheSlowestAnswers(t *testing.T) {
	t.Parallel()
	s := commanded(t, "fleet/site/resold", 200, 50)
	report, spread := play(t, s), spreading(t, s)
	assert.Zero(t, report.Requests.Late)
	knownbug.Sometimes(t, "T6", func(t knownbug.T) { assert.True(t, report.CompareBaseline(spread), "%v", report.Misses) })
}
