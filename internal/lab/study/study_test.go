//go:build long

package study_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/study"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

func load(t *testing.T) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/conditions/random-faults.yaml")
	require.NoError(t, err)
	s, err = s.Scaled(0.04)
	require.NoError(t, err)
	return s
}

func TestTheFirmSearchBracketsItsAnswer(t *testing.T) {
	t.Parallel()
	firm, err := study.New(2).Firm(t.Context(), load(t), "", 1)
	require.NoError(t, err)
	assert.InDelta(t, 0.04*1600, firm.KW, 0.04*400)
	assert.LessOrEqual(t, float64(firm.T90S), 10.0)
	justAbove := 0
	for _, trial := range firm.Trials {
		if trial.CutKW == firm.KW {
			assert.Equal(t, firm.KW, trial.Reports[0].FirmKW)
		} else if trial.CutKW > firm.KW && trial.CutKW < 1.011*firm.KW && trial.Why != "" {
			justAbove++
		}
	}
	assert.Positive(t, justAbove)
}

func TestAPolicyThatRefusesIsFirmForNothing(t *testing.T) {
	t.Parallel()
	s, err := load(t).Scaled(0.25)
	require.NoError(t, err)
	firm, err := study.New(2).Firm(t.Context(), s, "floor", 1)
	require.NoError(t, err)
	assert.Zero(t, firm.KW)
	assert.Positive(t, firm.DeepestKW)

	_, err = study.New(2).Firm(t.Context(), s.WithoutCommands(), "", 1)
	assert.ErrorContains(t, err, "no curtail event")
}

func TestACheckSeesWhatPackingBeforehandCosts(t *testing.T) {
	t.Parallel()
	report, err := study.New(2).Check(t.Context(), load(t), "share-packed")
	require.NoError(t, err)
	assert.Greater(t, report.Padding.PerTokenP50[larkspur.Large], 1.3)
	assert.Less(t, report.Padding.Power[larkspur.Large], 0.8)
	assert.NotNil(t, report.Commands[0].Floor)
	assert.NotNil(t, report.Commands[0].ReleaseOverShare)
}

func TestRandomFaultsBreakNoPromise(t *testing.T) {
	t.Parallel()
	schedules, err := study.FaultSchedules(load(t), 10)
	require.NoError(t, err)
	reports, err := study.New(2).CheckAll(t.Context(), schedules, "", true)
	require.NoError(t, err)
	var findings strings.Builder
	study.WriteFindings(&findings, reports, false)
	assert.Empty(t, findings.String())
	recovered := 0
	for _, report := range reports {
		recovered += report.Requests.Recovered
	}
	assert.Greater(t, recovered, 100)
}

// misquoter multiplies its offer, and takes no notice of a command under deafUnderKW.
type misquoter struct {
	virtual.Planner
	factor, deafUnderKW float64
}

func (m misquoter) Step(nowS float64, order *plan.Order) planner.Decision {
	if order != nil && order.CutKW < m.deafUnderKW {
		order = nil
	}
	decision := m.Planner.Step(nowS, order)
	decision.Status.AvailableKW *= m.factor
	return decision
}

func TestTheStudyOfOffersCallsSmallOffersAndPartsOfOffers(t *testing.T) {
	t.Parallel()
	s, err := load(t).Scaled(0.25)
	require.NoError(t, err)
	for name, planted := range map[string]misquoter{"a tiny offer": {factor: 0.01, deafUnderKW: 1}, "no offer": {}} {
		lab := study.New(2)
		lab.Resolve = func(string) (virtual.Options, error) {
			return virtual.Options{Policy: virtual.Policy{NewPlanner: func(settings planner.Settings) virtual.Planner {
				return misquoter{planner.New(settings), planted.factor, planted.deafUnderKW}
			}}}, nil
		}
		offers, err := lab.Offers(t.Context(), []*scenario.Scenario{s}, "", 2)
		require.NoError(t, err)
		assert.NotEmpty(t, offers[0].Why, name)
		assert.NotEmpty(t, offers[1].Why, name)
		assert.Equal(t, offers[0].OfferedKW, offers[0].AskedKW)
		assert.True(t, offers[1].AskedKW < offers[1].OfferedKW || planted.factor == 0)
	}
}

func TestACheckSeesAShortfallThatIsShallowerThanARivals(t *testing.T) {
	t.Parallel()
	s, err := load(t).Scaled(0.5)
	require.NoError(t, err)
	report, err := study.New(2).Check(t.Context(), s, "share-only")
	require.NoError(t, err)
	assert.True(t, report.Missed(score.ShallowCut), report.Summary())
}
