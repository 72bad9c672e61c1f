//go:build long

package virtual_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/lab/fitted"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/study"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// onGroups is a shipped scenario with its large instances in groups, and with these events in place of its own.
func onGroups(t *testing.T, name string, ranks int, scale, durationS float64, events ...scenario.Event) *scenario.Scenario {
	s := load(t, name, 1)
	s.Fleet.Group = ranks
	s, err := s.Scaled(scale)
	require.NoError(t, err)
	s.DurationS, s.Events = durationS, events
	require.NoError(t, s.Complete())
	return s
}

// abortedRanks has the large instances on which a run was broken off.
type abortedRanks struct {
	record.Tee
	seen map[int]bool
}

func (a *abortedRanks) Engine(e record.Engine) {
	if e.Step == record.Abort && e.Pool == larkspur.Large {
		a.seen[e.Index] = true
	}
}

func TestARanksDeathMovesAllOfItsGroupsAnswers(t *testing.T) {
	t.Parallel()
	for _, picksRank := range []bool{false, true} {
		s := onGroups(t, "groups", 4, 0.04, 50, scenario.Event{AtS: 40, Kill: []string{"instance/large/6"}})
		s.Engines.PicksRank = picksRank
		aborted := &abortedRanks{seen: map[int]bool{}}
		report, err := virtual.Run(t.Context(), s, virtual.Options{Sink: aborted})
		require.NoError(t, err)
		assert.Empty(t, report.Violations)
		assert.Equal(t, report.Requests.Sent, report.Requests.Completed)
		assert.Equal(t, map[int]bool{4: true, 5: true, 6: true, 7: true}, aborted.seen)
	}
}

// Its prompts, read one at a time, would take all of each group's time.
func TestTheProductionMixOnGroupsOfEightIsOnTime(t *testing.T) {
	t.Parallel()
	refused := map[bool]int{}
	for _, picksRank := range []bool{false, true} {
		s := onGroups(t, "production", 8, 0.2, 80)
		s.Engines.PicksRank = picksRank
		report := play(t, s)
		assert.Empty(t, without(report.Violations, score.NeedlessRefusal))
		refused[picksRank] = report.Requests.Refused
	}
	assert.Less(t, 5*refused[false], refused[true], "rounds on named ranks leave room for nearly all")
	knownbug.Expect(t, "X4901", func(t knownbug.T) { assert.Zero(t, refused[false]) })
}

func TestAnOverloadOfGroupsMakesNobodyLate(t *testing.T) {
	t.Parallel()
	needless := 0.0
	for _, name := range []string{"overload", "admission/overload-long-answers", "admission/overload-mooncake"} {
		report := play(t, onGroups(t, name, 4, 0.02, load(t, name, 1).DurationS))
		require.Positive(t, report.Requests.Refused, name)
		needless += countOf(score.NeedlessRefusal, report.Violations)
		assert.Empty(t, without(report.Violations, score.NeedlessRefusal), name)
	}
	knownbug.Expect(t, "X4901", func(t knownbug.T) { assert.Zero(t, needless) })
}

func TestTheOfferOfAFewGroupsIsFirm(t *testing.T) {
	t.Parallel()
	for _, scale := range []float64{0.04, 0.08} { // five groups, and ten
		call := func(cutKW float64) score.Command {
			report := play(t, onGroups(t, "groups", 8, scale, 180, scenario.Event{AtS: 120, Curtail: &scenario.Command{CutKW: cutKW, ForS: 60}}))
			assert.Zero(t, report.Requests.Late+report.Requests.Refused)
			return report.Commands[0]
		}
		offerKW := call(1).AvailableKW
		require.Positive(t, offerKW)
		assert.True(t, call(offerKW).Firm, "%.1f kW at scale %g", offerKW, scale)
	}
}

func TestConversationsFindTheirRanks(t *testing.T) {
	t.Parallel()
	reused := func(ranks int) float64 {
		var prompts, cached int
		s := onGroups(t, "conversations", ranks, 1, 60)
		s.Traffic.Rate /= 2
		report, err := virtual.Run(t.Context(), s, virtual.Options{Prefilled: func(_ float64, _ larkspur.Pool, promptTokens, cachedTokens int) {
			prompts, cached = prompts+promptTokens, cached+cachedTokens
		}})
		require.NoError(t, err)
		assert.Empty(t, report.Violations)
		return float64(cached) / float64(prompts)
	}
	assert.InDelta(t, reused(1), reused(4), 0.03)
}

// `ebbgate offer` plays a site's own profiles, and counts each group as one instance.
func TestTheTwinOfAGroupDrawsWhatItsRanksDo(t *testing.T) {
	t.Parallel()
	s := onGroups(t, "groups", 4, 0.04, 70, scenario.Event{AtS: 65, Curtail: &scenario.Command{CutKW: 1, ForS: 5}})
	profiles, err := fitted.Profiles(s.Fleet, s.Engines)
	require.NoError(t, err)
	whole := s.Clone()
	whole.Fleet.Large, whole.Fleet.Group = s.Fleet.Engines(larkspur.Large), 0
	twin, err := virtual.Run(t.Context(), whole, virtual.Options{Profiles: &profiles})
	require.NoError(t, err)
	assert.Zero(t, twin.Requests.Late+twin.Requests.Refused)
	assert.InEpsilon(t, play(t, s).Commands[0].BaselineKW, twin.Commands[0].BaselineKW, 0.02)
}

func TestRandomFaultsOnGroupsBreakNoPromise(t *testing.T) {
	t.Parallel()
	schedules, err := study.FaultSchedules(load(t, "groups", 0.08), 10)
	require.NoError(t, err)
	reports, err := study.New(2).CheckAll(t.Context(), schedules, "", true)
	require.NoError(t, err)
	farTooLow := func(example string) bool {
		figures := saidAndTrue.FindStringSubmatch(example)
		saidKW, _ := strconv.ParseFloat(figures[1], 64)
		trueKW, _ := strconv.ParseFloat(figures[2], 64)
		return saidKW < 0.8*trueKW
	}
	tooLow := 0
	for _, report := range reports {
		all := len(report.Violations)
		report.Violations = slices.DeleteFunc(report.Violations, func(f score.Finding) bool {
			return onlyTooLowAtDeadline(f) && !slices.ContainsFunc(f.Examples, farTooLow)
		})
		tooLow += min(all-len(report.Violations), 1)
	}
	assert.LessOrEqual(t, tooLow, 2)
	knownbug.Sometimes(t, "X4902", knownbug.Rate{Missed: 0, Of: 24}, func(seed uint64) bool {
		s, err := seeded(t, "groups", 0.08, seed).Schedule(seed)
		require.NoError(t, err)
		return slices.ContainsFunc(play(t, s).Violations, onlyTooLowAtDeadline)
	})
	var findings strings.Builder
	study.WriteFindings(&findings, reports, false)
	assert.Empty(t, findings.String())
}

func TestAFleetMustMakeWholeGroups(t *testing.T) {
	s := load(t, "groups", 1)
	s.Fleet.Group = 16
	assert.EqualError(t, s.Complete(), "fleet.group: 1000 large instances do not make whole groups of 16")
}
