//go:build long

package virtual_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

func TestTenantsOnOneKeyAreToldApartByWhatTheirRequestsShow(t *testing.T) {
	t.Parallel()
	// With a key each they are firm for about 115 kW, and when all are taken for alike, for about 44.
	// By their prompts alone the mean is 66 and seeds differ by 8, so that bound needs 16 seeds to be three standard errors away.
	for knownBy, c := range map[string]struct{ leastKW, seeds float64 }{scenario.KnownByUser: {90, 6}, scenario.KnownByNothing: {60, 16}} {
		t.Run(knownBy, func(t *testing.T) {
			t.Parallel()
			var meanKW float64
			for seed := range uint64(c.seeds) {
				s := commanded(t, "production", 300, 500)
				s.Seed, s.Traffic.Clients.KnownBy, s.Resold = seed+1, knownBy, true
				report := play(t, s)
				cut := report.Commands[0]
				if seed == 0 {
					assert.True(t, report.CompareBaseline(spreading(t, s)), report.Summary())
				}
				assert.Zero(t, report.Requests.Late+report.Requests.Refused)
				assert.Greater(t, cut.SupportedKW, cut.AvailableKW)
				meanKW += cut.SupportedKW / c.seeds
			}
			assert.Greater(t, meanKW, c.leastKW)
		})
	}
}

func TestResoldTrafficKeepsTheAllowanceForTheSlowestAnswers(t *testing.T) {
	t.Parallel()
	s := commanded(t, "fleet/site/resold", 200, 50)
	held, misses := keepsTheAllowance(t, s)
	assert.True(t, held, misses)

	s = commanded(t, "fleet/site/resold", 200, 50)
	s.Seed = 91002 // this seed shows the bug, and the bounds on its size must hold
	keepsTheAllowance(t, s)
	knownbug.Sometimes(t, "T6", knownbug.Rate{Missed: 11, Of: 24}, func(seed uint64) bool {
		s.Seed = seed
		return !play(t, s).CompareBaseline(spreading(t, s))
	})
}

// keepsTheAllowance compares a drill with plain spreading, and fails if it is far slower.
func keepsTheAllowance(t *testing.T, s *scenario.Scenario) (held bool, misses string) {
	t.Helper()
	report, spread := play(t, s), spreading(t, s)
	assert.Empty(t, report.Violations)
	held = report.CompareBaseline(spread)
	for pool, tail := range report.Padding.PerTokenP99 {
		assert.Less(t, tail, 1.9, pool)
		assert.Less(t, report.Padding.PerTokenP50[pool], 1.15, pool)
		assert.Less(t, report.Padding.LongPerTokenP50[pool], 1.5, pool)
		assert.Less(t, report.Padding.Power[pool], 1.02, pool)
	}
	return held, fmt.Sprint(report.Misses)
}
