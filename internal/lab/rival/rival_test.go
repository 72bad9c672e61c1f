//go:build long

package rival_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/rival"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// A tenth of Larkspur, with a command at 45 s.
const site = `
fleet: {large: 100, small: 400, routers: 8, machines: 100}
duration_s: 115
traffic:
  rate: 250
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 45, curtail: {cut_kw: 120, for_s: 70}}
`

func play(t *testing.T, policyName, text string) *score.Report {
	t.Helper()
	s, err := scenario.Read(strings.NewReader(text), ".")
	require.NoError(t, err)
	policy, err := rival.Named(policyName)
	require.NoError(t, err)
	report, err := virtual.Run(t.Context(), s, virtual.Options{Policy: policy})
	require.NoError(t, err)
	return report
}

func TestTheHerdMakesRequestsLateUnlessAGateStopsIt(t *testing.T) {
	t.Parallel()
	fullest := play(t, "fullest", site).Requests
	assert.Greater(t, fullest.Late, fullest.Sent/50)
	assert.Zero(t, play(t, "fullest-gated", site).Requests.Late)
}

func TestFeedbackOnTheMeterSwings(t *testing.T) {
	t.Parallel()
	cut := play(t, "pid", site).Commands[0]
	assert.False(t, cut.Steady)
	assert.Greater(t, cut.PeakKW, 1.08*cut.CutKW)
}

func TestStaleRoutersLeaveTheCutShortUnlessGatesEnforceThePlan(t *testing.T) {
	t.Parallel()
	const stale = site + "  - {at_s: 40, isolate: router/0-3, from: controllers}\n"
	assert.Less(t, play(t, "slices", stale).Commands[0].MeanKW, 0.75*play(t, "slices", site).Commands[0].MeanKW)

	ours := play(t, "", stale)
	assert.True(t, ours.Passed, ours.Summary())
	assert.Less(t, float64(ours.Commands[0].T90S), 10.0)
	assert.Greater(t, ours.Commands[0].LeastKW, 0.9*120)
}

func TestEbbgateHasNeitherHerdNorSwingAndLiesBetweenFloorAndSpreading(t *testing.T) {
	t.Parallel()
	ours, floor, spread := play(t, "", site), play(t, rival.Floor, site), play(t, rival.Spread, site)
	assert.True(t, ours.Passed, ours.Summary())
	assert.True(t, ours.Commands[0].Steady, ours.Summary())
	assert.Less(t, floor.Commands[0].T90S, ours.Commands[0].T90S)
	assert.Less(t, ours.Commands[0].T90S+3, spread.Commands[0].T90S)
	assert.InEpsilon(t, 70*250, floor.Requests.Refused, 0.03, "the floor admits nothing during the command")
}

func TestMovingFlexibleWorkAloneSavesLittle(t *testing.T) {
	t.Parallel()
	spread, packed := play(t, "share-only", site).Commands[0], play(t, "share-packed", site).Commands[0]
	assert.Greater(t, spread.FlexMovedShare, 0.9)
	assert.Negative(t, spread.MeanKW, "waking small instances costs power")
	assert.InDelta(t, 35, packed.MeanKW, 15)
}

func TestFixedCohortsBeatSpreadingButOverDeliver(t *testing.T) {
	t.Parallel()
	cut := play(t, "fixed-cohorts", site).Commands[0]
	assert.Less(t, float64(cut.T90S), 8.0)
	assert.Greater(t, cut.MeanKW, 1.3*cut.CutKW)
}

func TestAnUnknownPolicyListsTheKnown(t *testing.T) {
	_, err := rival.Named("fastest")
	assert.ErrorContains(t, err, `unknown policy "fastest": use one of ebbgate, floor, spread`)
}
