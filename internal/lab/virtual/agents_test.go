//go:build long

package virtual_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/rival"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// isAgents reports whether a shipped scenario is one of the agents', whose cut no release has yet delivered. They have the tests below.
func isAgents(name string) bool { return strings.HasPrefix(name, "agents") }

// playAgents lets every answer end, since a turn that still waits for its home when a run stops would count as lost.
func playAgents(t *testing.T, s *scenario.Scenario) *score.Report {
	t.Helper()
	clients := new(repeatedText)
	report, err := virtual.Run(t.Context(), s, virtual.Options{SkipBacklog: true, Sink: clients})
	require.NoError(t, err)
	assert.Zero(t, clients.count, "clients got text twice")
	return report
}

// agentsViolations bounds what a small run of a scenario may show. Any other kind of violation fails.
// Status can misstate a cut that is short. A queue on a link has no bound, and a small site is slow to notice that its tier has slowed.
func agentsViolations(name string) tolerated {
	late := 4
	switch name {
	case "agents/no-tier":
		late = 0
	case "agents/slow-links", "agents/tier-fails":
		late = 15
	}
	return tolerated{score.Dishonest: 6, score.Late: late}
}

func TestNoScenarioOfAgentsLosesOrSpoilsAnAnswer(t *testing.T) {
	t.Parallel()
	paths, err := scenario.Find("../../../scenarios/agents")
	require.NoError(t, err)
	for _, path := range paths {
		name := "agents/" + strings.TrimSuffix(filepath.Base(path), ".yaml")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report, allowed := playAgents(t, load(t, name, 0.01)), agentsViolations(name)
			if name == "agents/rack-lost" && report.Moves != nil {
				// A context whose only copy dies with the rack takes over 3 s to read. Its answer may wait hardly longer than that.
				allowed[score.UnavoidableGap] = report.Moves.Answers
				assert.Less(t, report.Moves.WorstOverS, 0.5)
			}
			allowed.check(t, report.Violations)
		})
	}
}

func TestASiteOfAgentsOffersAndHoldsItsCut(t *testing.T) {
	t.Parallel()
	s := load(t, "agents", 0.05)
	s.DurationS = 750
	report := playAgents(t, s)
	assert.Greater(t, report.Cache.Before.LoadedShare, 0.02)
	agentsViolations("agents").check(t, report.Violations)
	knownbug.Expect(t, "AG1", func(t knownbug.T) {
		assert.GreaterOrEqual(t, report.Commands[0].AvailableKW, report.Commands[0].CutKW)
		assert.True(t, report.Commands[0].Firm)
	})
}

func TestTheWholeOfferOfASiteOfAgentsIsFirmAndKeepsItsHits(t *testing.T) {
	t.Parallel()
	s := load(t, "agents", 0.05)
	report := called(t, s, 400, scenario.Command{OfferShare: 1, ForS: 90})
	cut := report.Commands[0]
	assert.Empty(t, report.Violations)
	assert.True(t, cut.Firm)
	assert.Greater(t, cut.CutKW, 0.05*cut.BaselineKW)
	assert.Greater(t, report.Cache.During.LongHitShare, report.Cache.Before.LongHitShare-0.05)
}

// Tied turns wake their homes, so it is the other work that packs, onto those instances.
func TestASiteOfAgentsWithNoTierCutsWithoutLosingItsHits(t *testing.T) {
	t.Parallel()
	s := load(t, "agents/no-tier", 0.05)
	report := called(t, s, 400, scenario.Command{CutKW: 100, ForS: 120})
	cut := report.Commands[0]
	agentsViolations("agents/no-tier").check(t, report.Violations)
	assert.Zero(t, report.Requests.Refused)
	assert.Greater(t, cut.MeanKW, 0.07*cut.BaselineKW)
	assert.Greater(t, report.Cache.During.LongHitShare, report.Cache.Before.LongHitShare-0.05)
}

// The command is beyond reach, so each seed gives its deepest cut. Their mean is 31 kW in release 0.7.0, and one seed is out by about 2.
func TestASmallSiteWithAgentsBesideChatCutsDeeply(t *testing.T) {
	t.Parallel()
	const seeds = 8
	whole, err := scenario.Load("../golden/testdata/scenarios/busy-site.yaml")
	require.NoError(t, err)
	meanKW := 0.0
	for seed := range uint64(seeds) {
		s, err := whole.Scaled(0.02)
		require.NoError(t, err)
		s.Seed = seed + 1
		meanKW += playAgents(t, s).Commands[0].MeanKW / seeds
	}
	assert.Greater(t, meanKW, 30.5)
}

// A load over slow links keeps an otherwise idle engine from its first step for 2 s, which is well within the turn's target.
func TestALoadFromATierIsNotTakenForASlowEngine(t *testing.T) {
	t.Parallel()
	s := load(t, "agents/slow-links", 0.02)
	s.DurationS, s.Events = 600, nil
	report := playAgents(t, s)
	assert.Zero(t, countOf(score.Moved, report.Violations))
}

func TestGatheringAgentsKeepsThePowerAndTheTailOfSpreading(t *testing.T) {
	t.Parallel()
	s := load(t, "agents", 0.1)
	s.DurationS, s.Events = 300, nil
	policy, err := rival.Named("spread")
	require.NoError(t, err)
	spread, err := virtual.Run(t.Context(), s, virtual.Options{Policy: policy, StopAtEnd: true})
	require.NoError(t, err)
	own, err := virtual.Run(t.Context(), s, virtual.Options{StopAtEnd: true})
	require.NoError(t, err)
	assert.Less(t, own.Normal.PoolKW[larkspur.Large], 1.01*spread.Normal.PoolKW[larkspur.Large])
	ownS, spreadS := own.Latency.Before[larkspur.Large].PerTokenS, spread.Latency.Before[larkspur.Large].PerTokenS
	assert.Less(t, ownS.P50, 1.1*spreadS.P50)
	assert.Less(t, ownS.P99, 1.5*spreadS.P99)
}
