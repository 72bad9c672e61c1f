//go:build long

package study_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/rival"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/study"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

func TestTheOfferStaysWellOverSpreadingsInHardHours(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"terse-peak", "long-reasoning", "longer-reasoning"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load("day/" + name)
			require.NoError(t, err)
			s, err = s.Scaled(0.03)
			require.NoError(t, err)
			s.Events[0].Curtail.CutKW = s.Fleet.ImpossibleKW()
			lab := study.New(1)
			own, err := lab.Watch(t.Context(), s, virtual.Options{})
			require.NoError(t, err)
			spread, err := lab.Run(t.Context(), s, rival.Spread)
			require.NoError(t, err)
			leastKW, spreadKW := study.Quantile(own.OffersKW, 0), study.SupportedKW(spread)
			t.Logf("least offer %.0f kW, median %.0f, truth %.0f, spreading %.0f", leastKW, study.Quantile(own.OffersKW, 0.5), study.SupportedKW(own.Report), spreadKW)
			assert.Greater(t, leastKW, 1.5*spreadKW)
		})
	}
}

func TestAHoldAsksForItsShareOfTheOfferAndKnowsTheDeepest(t *testing.T) {
	t.Parallel()
	s, err := load(t).Scaled(0.5)
	require.NoError(t, err)
	held, err := study.New(2).Hold(t.Context(), study.Call{Scenario: s, AtS: 50, Share: 0.8}, 40)
	require.NoError(t, err)
	c := held.Report.Commands[0]
	assert.InDelta(t, 0.8*c.AvailableKW, c.CutKW, 1e-6)
	assert.InDelta(t, 90, c.EndS, 1)
	assert.Greater(t, held.DeepestKW, c.CutKW)
}

func TestAComparisonCountsTheWorkThatMovedAhead(t *testing.T) {
	t.Parallel()
	s, err := load(t).Scaled(0.5)
	require.NoError(t, err)
	s.CommitmentKW, s.FlexAheadShare = new(s.Fleet.ImpossibleKW()), 0.2
	watched, err := study.New(2).Compare(t.Context(), s)
	require.NoError(t, err)
	assert.InDelta(t, 0.2, watched.MovedRequests, 0.08)
	assert.InDelta(t, watched.MovedRequests, watched.MovedTokens, 0.05, "these requests are all of one kind")
	assert.Greater(t, watched.TruthKW, watched.SpreadKW)
	assert.Positive(t, *watched.Report.ReadinessKW)
}
