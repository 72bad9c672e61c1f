package score_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// onFeed gives the story a feed that draws 1,000 kW, but for overKW more from 200 s until toS.
func onFeed(s *story, limitKW, overKW, toS float64) {
	s.run.Feeds = []record.Feed{{Name: "a", LimitKW: limitKW}}
	s.feedKW = func(atS float64) []float64 {
		if 200 <= atS && atS < toS {
			return []float64{1000 + overKW}
		}
		return []float64{1000}
	}
}

func reportsShortfall(feed string, untilS float64) func(float64, *record.Status) bool {
	return func(afterS float64, status *record.Status) bool {
		if commandS+afterS < untilS {
			status.Limits = []record.Limit{{Feed: feed, LimitKW: 1000, ShortfallKW: 20}}
		}
		return true
	}
}

func TestCeilingsAreJudgedByTenSecondMeans(t *testing.T) {
	over, missed := []score.Kind{score.OverCeiling}, []score.Kind{score.CeilingMissed}
	for name, c := range map[string]struct {
		plant              func(*story)
		violations, misses []score.Kind
	}{
		"a feed 0.9% over":           {plant: func(s *story) { onFeed(s, 1000, 9, 260) }},
		"a feed 9% over for 1 s":     {plant: func(s *story) { onFeed(s, 1000, 90, 201) }},
		"a feed 11% over for 1 s":    {func(s *story) { onFeed(s, 1000, 110, 201) }, over, missed},
		"a feed 1.1% over":           {func(s *story) { onFeed(s, 1000, 11, 210) }, over, missed},
		"a feed with no ceiling":     {plant: func(s *story) { onFeed(s, 0, 500, 260) }},
		"reported":                   {func(s *story) { onFeed(s, 1000, 20, 260); s.status = reportsShortfall("a", 260) }, nil, missed},
		"reported only at first":     {func(s *story) { onFeed(s, 1000, 20, 260); s.status = reportsShortfall("a", 220) }, over, missed},
		"reported of the site":       {func(s *story) { onFeed(s, 1000, 20, 260); s.status = reportsShortfall("", 260) }, over, missed},
		"reported of a lower one":    {func(s *story) { onFeed(s, 1100, 120, 260); s.status = reportsShortfall("a", 260) }, over, missed},
		"the site at its ceiling":    {plant: func(s *story) { s.run.LimitKW = baselineKW }},
		"the site 1.1% over":         {func(s *story) { s.run.LimitKW = baselineKW / 1.011 }, over, missed},
		"a feed with no true power":  {func(s *story) { onFeed(s, 1000, 0, 0); s.feedKW = nil }, []score.Kind{score.InvalidRun}, nil},
		"a command's ceiling, held":  {plant: func(s *story) { s.calls[0].CutKW, s.calls[0].LimitKW = 0, 6000 }},
		"a command's ceiling, by 1%": {func(s *story) { s.calls[0].CutKW, s.calls[0].LimitKW = 0, 5920 }, over, []score.Kind{score.NotFirm, score.FalseOffer, score.NotSteady, score.CeilingMissed}},
	} {
		report := scoreWith(c.plant)
		assert.Equal(t, c.violations, kinds(report.Violations), name)
		assert.Equal(t, c.misses, kinds(report.Misses), name)
	}
}

func TestACommandOnAFeedLeavesTheSitesInForce(t *testing.T) {
	commanded := func(call record.Call, takesS float64) *story {
		s := newStory()
		call.Op, call.CommandID, call.Feed, call.Code = record.Curtail, "b", "a", http.StatusCreated
		call.SentS, call.DoneS, call.ForS = 100, 100.02, 50
		s.calls, s.run.Feeds = append(s.calls, call), []record.Feed{{Name: "a"}}
		s.feedKW = func(atS float64) []float64 {
			if 100+takesS <= atS && atS < 150 {
				return []float64{880}
			}
			return []float64{1000}
		}
		return s
	}
	for _, call := range []record.Call{{LimitKW: 880}, {CutKW: 120}} {
		report := commanded(call, 10).score()
		assert.True(t, report.Passed, report.Summary())
		require.Len(t, report.Commands, 1)
		assert.InDelta(t, 160, report.Commands[0].EndS, 1e-9)
		assert.Equal(t, []score.Ceiling{{
			Feed: "a", CommandID: "b", LimitKW: 880, FromS: 100, ToS: 150, BaselineKW: 1000, HighestKW: 880, MeanKW: 880, Held: true,
		}}, report.Ceilings)
		assert.Equal(t, []score.Kind{score.OverCeiling}, kinds(commanded(call, 11).score().Violations), "a second too slow")
	}

	s, dir := commanded(record.Call{LimitKW: 880}, 10), t.TempDir()
	scorer := score.New(s.run)
	s.replay(scorer)
	require.NoError(t, scorer.WriteFiles(dir))
	table, err := os.ReadFile(filepath.Join(dir, record.PowerFile))
	require.NoError(t, err)
	assert.True(t, strings.HasPrefix(string(table), "at_s,true_kw,meter_kw,feed_a_kw\n0.00,7000.000,0.000,1000.000\n"), string(table[:80]))
}

func TestASiteThatSavesIsHeldToItsOwnAllowances(t *testing.T) {
	spread := newStory().score()
	holds := func(allowed *record.Allowances, slower float64) bool {
		return scoreWith(func(s *story) {
			s.run.Reference, s.run.Allowances = true, allowed
			for i := range s.requests {
				s.requests[i].LastS = 0.1 + slower
			}
		}).CompareBaseline(spread)
	}
	assert.False(t, holds(nil, 1.55))
	assert.True(t, holds(&record.Allowances{Median: 1.6, Long: 1.6, Tail: 1.6}, 1.55))
	assert.False(t, holds(&record.Allowances{Median: 1.6, Long: 1.6, Tail: 1.6}, 1.65))
	assert.False(t, holds(&record.Allowances{Median: 1.6, Long: 1.6, Tail: 1.5}, 1.55))
	assert.False(t, holds(&record.Allowances{Median: 1.02, Long: 1.6, Tail: 1.6}, 1.05))
}
