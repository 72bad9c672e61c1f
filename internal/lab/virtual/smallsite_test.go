//go:build long

package virtual_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// askForOffer asks for the whole offer at a moment. The report has no command if nothing was on offer.
func askForOffer(t *testing.T, s *scenario.Scenario, atS float64) *score.Report {
	t.Helper()
	const forS = 60
	s.DurationS, s.Events = atS+forS, []scenario.Event{{AtS: atS, Curtail: &scenario.Command{OfferShare: 1, ForS: forS}}}
	require.NoError(t, s.Complete())
	report, err := virtual.Run(t.Context(), s, virtual.Options{StopAtEnd: true})
	if err != nil {
		require.ErrorIs(t, err, scenario.ErrNoOffer)
		return &score.Report{}
	}
	return report
}

// notFirm returns the misses of the whole offer, if that was not firm.
func notFirm(t *testing.T, s *scenario.Scenario, atS float64) []score.Finding {
	t.Helper()
	report := askForOffer(t, s, atS)
	require.Len(t, report.Commands, 1, "nothing was on offer")
	if report.Commands[0].Firm {
		return nil
	}
	return report.Misses
}

// On 20 to 100 instances, one of them is a large part of the offer.
func TestTheWholeOfferOfASmallSiteIsFirm(t *testing.T) {
	t.Parallel()
	for name, scales := range map[string][]float64{"larkspur-azure": {0.008, 0.02}, "larkspur-peak": {0.004}} {
		for _, scale := range scales {
			for seed := uint64(1); seed <= 4; seed++ {
				t.Run(fmt.Sprintf("%s/%g/seed_%d", name, scale, seed), func(t *testing.T) {
					t.Parallel()
					assert.Empty(t, notFirm(t, seeded(t, name, scale, seed), 60))
				})
			}
		}
	}
}

// On 40 instances, a few long prompts together would undo the whole cut, so there is seldom an offer. On 100 there must be one.
func TestTheOfferOfASmallSiteWithRealTenantsIsFirm(t *testing.T) {
	t.Parallel()
	for seed := uint64(601); seed <= 612; seed++ {
		for _, c := range askForOffer(t, seeded(t, "production", 0.008, seed), 420).Commands {
			assert.True(t, c.Firm, "seed %d", seed)
		}
		assert.Empty(t, notFirm(t, seeded(t, "production", 0.02, seed), 420), "seed %d", seed)
	}
}
