//go:build long

package virtual_test

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/rival"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// commanded is a scenario at a tenth of its size, with its command moved.
func commanded(t *testing.T, name string, atS, cutKW float64) *scenario.Scenario {
	t.Helper()
	s := load(t, name, 0.1)
	s.Events, s.DurationS = []scenario.Event{{AtS: atS, Curtail: &scenario.Command{CutKW: cutKW, ForS: 40}}}, atS+40
	return s
}

func spreading(t *testing.T, s *scenario.Scenario) *score.Report {
	t.Helper()
	policy, err := rival.Named(rival.Spread)
	require.NoError(t, err)
	report, err := virtual.Run(t.Context(), s, virtual.Options{Policy: policy})
	require.NoError(t, err)
	return report
}

func TestRealTenantsLeaveAMegawattWithinTheAllowances(t *testing.T) {
	t.Parallel()
	s := commanded(t, "production", 150, 95)
	ours, spread := play(t, s), spreading(t, s)
	assert.True(t, ours.CompareBaseline(spread), ours.Summary())
	assert.True(t, ours.Passed && ours.Commands[0].Firm, ours.Summary())
	assert.Zero(t, ours.Requests.Refused)
	assert.Greater(t, ours.Commands[0].AvailableKW, 95.0)
	assert.Less(t, spread.Commands[0].At10KW, 40.0)
}

func TestTheOfferIsTrueTenSecondsAfterABusyKeyTurnsLong(t *testing.T) {
	t.Parallel()
	s := commanded(t, "predictions/longer-key", 80, 500)
	s.Traffic.Clients.Lengthen.AtS = 70
	report := play(t, s)
	assert.Zero(t, report.Requests.Late+report.Requests.Failed)
	assert.LessOrEqual(t, report.Commands[0].AvailableKW, report.Commands[0].SupportedKW)
}

func TestACommitmentIsFirmOnLessPower(t *testing.T) {
	t.Parallel()
	s := commanded(t, "commitment", 90, 120)
	ours, spread := play(t, s), spreading(t, s)
	assert.True(t, ours.Passed && ours.Commands[0].Firm, ours.Summary())
	// The offer is kept 2.5 standard deviations over the commitment, and never under it.
	assert.InDelta(t, 120*1.06, ours.Commands[0].AvailableKW, 120*0.06)
	savedKW := spread.Commands[0].BaselineKW - ours.Commands[0].BaselineKW
	assert.Greater(t, savedKW, 27.0) // 30.2 on 49 other seeds, of which 4 are under this bound
	knownbug.Sometimes(t, "X8504", knownbug.Rate{Missed: 14, Of: 24}, func(seed uint64) bool {
		s.Seed = seed
		return spreading(t, s).Commands[0].BaselineKW-play(t, s).Commands[0].BaselineKW <= 30
	})
}

// preparedGains has each seed's firm cut over spreading's, and that ratio for all seeds together.
func preparedGains(t *testing.T, name string, seeds int) (each []float64, overall float64) {
	t.Helper()
	oursKW, spreadKW := make([]float64, seeds), make([]float64, seeds)
	t.Run(name, func(t *testing.T) {
		for seed := range seeds {
			t.Run(strconv.Itoa(seed), func(t *testing.T) {
				t.Parallel()
				s := commanded(t, name, 90, 900)
				s.Seed += uint64(seed)
				ours, spread := play(t, s), spreading(t, s)
				assert.True(t, ours.CompareBaseline(spread), ours.Summary())
				oursKW[seed], spreadKW[seed] = ours.Commands[0].SupportedKW, spread.Commands[0].SupportedKW
			})
		}
	})
	var allOursKW, allSpreadKW float64
	for seed := range seeds {
		each = append(each, oursKW[seed]/spreadKW[seed])
		allOursKW, allSpreadKW = allOursKW+oursKW[seed], allSpreadKW+spreadKW[seed]
	}
	t.Logf("by seed: %.3f, and together %.3f", each, allOursKW/allSpreadKW)
	return each, allOursKW / allSpreadKW
}

func TestPreparingPaysOnConversations(t *testing.T) {
	t.Parallel()
	each, overall := preparedGains(t, "workloads/chats", 3)
	assert.Greater(t, slices.Min(each), 1.1)
	assert.Greater(t, overall, 1.2)
}

// At this size one seed's firm cut varies by 6%, and the gain is only 4% over its limit.
func TestPreparingPaysOnHeavyTails(t *testing.T) {
	t.Parallel()
	each, overall := preparedGains(t, "workloads/heavy-tail", 16)
	assert.Greater(t, slices.Min(each), 1.1)
	assert.Greater(t, overall, 1.2)
	_, firstThree := preparedGains(t, "workloads/heavy-tail", 3)
	assert.Greater(t, firstThree, 1.2)
}
