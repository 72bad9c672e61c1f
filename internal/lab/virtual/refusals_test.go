//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

func openScenario(t *testing.T, name string, seed uint64) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("testdata/open/" + name + ".yaml")
	require.NoError(t, err)
	s.Seed = seed
	return s
}

func TestAnOrdinaryOverloadBeginsWithNoRefusalBesideRoom(t *testing.T) {
	t.Parallel()
	report := play(t, openScenario(t, "overload-begins", 12))
	require.Positive(t, report.Requests.Refused)
	tolerated{score.NeedlessRefusal: 20}.check(t, report.Violations)
	knownbug.Sometimes(t, "T3", knownbug.Rate{Missed: 0, Of: 24}, func(seed uint64) bool {
		return play(t, openScenario(t, "overload-begins", seed)).Requests.RefusedNeedlessly > 0
	})
}

// Until some end, they cannot be told from answers that would overfill their engines.
func TestASurgeOfSomewhatLongerAnswersRefusesNobodyBesideRoom(t *testing.T) {
	expectBreach(t, "T3", "twofold-surge", func(r *score.Report) float64 { return float64(r.Requests.RefusedNeedlessly) }, 0)
}

func TestAnOverloadOfALargePoolBeginsWithNoRefusalBesideRoom(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 4; seed++ {
		s := seeded(t, "admission/overload-azure", 0.1, seed)
		s.DurationS = 20
		requests := play(t, s).Requests
		assert.Zero(t, requests.RefusedNeedlessly, "seed %d", seed)
		assert.Zero(t, requests.Late, "seed %d", seed)
	}
}

func TestPacketsThatAreHeldForSecondsMoveNoAnswer(t *testing.T) {
	expectBreach(t, "T6", "held-packets", movedAnswers, 0)
}

// slowStarts counts the answers whose first token missed its target, even on a component that is at fault.
type slowStarts struct {
	record.Tee
	count int
}

func (s *slowStarts) Request(r record.Request) {
	if r.Outcome == record.Completed && r.FirstS > fleet.DefaultClasses()[r.Class].FirstTokenS(r.PromptTokens) {
		s.count++
	}
}

func TestARouterThatIsShortOfCPUAcceptsOnlyWhatWillBeOnTime(t *testing.T) {
	t.Parallel()
	slow := &slowStarts{}
	report, err := virtual.Run(t.Context(), openScenario(t, "starved-router", 1), virtual.Options{Sink: slow})
	require.NoError(t, err)
	require.Positive(t, report.Requests.Completed)
	knownbug.Expect(t, "T6", func(t knownbug.T) { assert.Zero(t, slow.count) })
}

func TestShortChatsKeepTheAllowanceForTheSlowestAnswers(t *testing.T) {
	t.Parallel()
	const allowance = 1.5
	worst := 0.0
	for _, seed := range []uint64{2, 4} {
		ours, spread := play(t, seeded(t, "workloads/chats", 0.03, seed)), spreading(t, seeded(t, "workloads/chats", 0.03, seed))
		ours.CompareBaseline(spread)
		require.Greater(t, ours.Padding.PerTokenP99[larkspur.Large], 1.0)
		assert.Empty(t, ours.Violations)
		worst = max(worst, ours.Padding.PerTokenP99[larkspur.Large])
	}
	assert.Less(t, worst, 1.9)
	knownbug.Sometimes(t, "T6", knownbug.Rate{Missed: 9, Of: 24}, func(seed uint64) bool {
		ours := play(t, seeded(t, "workloads/chats", 0.03, seed))
		ours.CompareBaseline(spreading(t, seeded(t, "workloads/chats", 0.03, seed)))
		return ours.Padding.PerTokenP99[larkspur.Large] > allowance
	})
}

func TestACommitmentKeepsEachPoolWithinThePowerOfSpreading(t *testing.T) {
	t.Parallel()
	s := seeded(t, "commitment", 0.1, 4)
	s.DurationS = s.Events[0].AtS + 1
	ours := play(t, s)
	ours.CompareBaseline(spreading(t, s.Clone()))
	require.Less(t, ours.Padding.SitePower, 1.0)
	assert.LessOrEqual(t, ours.Padding.Power[larkspur.Small], 1.01)
}

func TestAgentsThatStartTogetherAreServedByAPoolWithRoom(t *testing.T) {
	expectBreach(t, "T3", "agents-start", func(r *score.Report) float64 { return float64(r.Requests.Refused) }, 0)
}

func TestASmallPoolWithShortAnswersEverywhereFindsSlackForAgents(t *testing.T) {
	expectBreach(t, "T3", "agents-beside-lanes", func(r *score.Report) float64 { return float64(r.Requests.Refused) }, 0)
}

// On these seeds the first wave of answers has a lull in its ends about 12 s in.
func TestALullInANewKindsEndsIsNotTakenForLongerAnswers(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{2, 57, 115, 135} {
		s := seeded(t, "admission/overload-azure", 0.02, seed)
		s.DurationS = 25
		assert.Zero(t, play(t, s).Requests.RefusedNeedlessly, "seed %d", seed)
	}
}
