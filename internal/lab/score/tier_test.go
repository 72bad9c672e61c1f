package score_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

func tierOf(kind string) *physics.Tier { return physics.TierChoice{CacheTier: kind}.Tier() }

// The victim's context of 100,000 tokens takes 5.5 s to read, 0.4 s to load from its own machine, and 1.4 s from another.
func TestAGapIsUnavoidableOnlyIfTheTierIsTooSlowToo(t *testing.T) {
	slowLinks := physics.TierChoice{CacheTier: physics.SharedTier, TierLinkMs: 0.03}.Tier()
	for name, c := range map[string]struct {
		tier         *physics.Tier
		machines     int
		sparesTier   bool
		cachedTokens int
		other        record.Fault
		want         score.Kind
	}{
		"no tier":                              {nil, 1, false, 0, record.Fault{}, score.UnavoidableGap},
		"its machine died with the only copy":  {tierOf("shared"), 2, false, 0, record.Fault{}, score.UnavoidableGap},
		"another machine had most of it":       {tierOf("shared"), 2, false, 95_000, record.Fault{}, score.Late},
		"another machine had too little":       {tierOf("shared"), 2, false, 50_000, record.Fault{}, score.UnavoidableGap},
		"only its engine died":                 {tierOf("shared"), 2, true, 0, record.Fault{}, score.Late},
		"the links are too slow":               {slowLinks, 2, true, 0, record.Fault{}, score.UnavoidableGap},
		"its neighbour could have loaded it":   {tierOf("host"), 1, true, 0, record.Fault{}, score.Late},
		"it had no neighbour":                  {tierOf("host"), 2, true, 0, record.Fault{}, score.UnavoidableGap},
		"the tier had gone":                    {tierOf("shared"), 2, true, 0, record.Fault{Kind: "lose_tier"}, score.UnavoidableGap},
		"the tier was slow":                    {tierOf("shared"), 2, true, 0, record.Fault{Kind: "slow_tier", Factor: 3}, score.UnavoidableGap},
		"the tier was slow, but quick enough":  {tierOf("shared"), 2, true, 0, record.Fault{Kind: "slow_tier", Factor: 2}, score.Late},
		"another machine's host tier had gone": {tierOf("host"), 1, true, 0, record.Fault{Kind: "lose_tier", TierUsers: []record.Instance{{Index: 9}}}, score.Late},
	} {
		report := scoreWith(func(s *story) {
			s.run.Tier, s.run.Machines = c.tier, c.machines
			s.killUnderVictim()
			moved := s.engines[len(s.engines)-2:]
			s.faults[0].SparesTier, s.victim().MaxGapS = c.sparesTier, 6
			s.engines[60].PromptTokens, moved[0].PromptTokens, moved[1].CachedTokens = 100_000, 100_020, c.cachedTokens
			if c.other.ID, c.other.AtS = 2, 10; c.other.Kind != "" {
				s.faults = append(s.faults, c.other)
			}
		})
		assert.Equal(t, rules{c.want}, kinds(report.Violations), name)
	}
}

func TestWhatAFaultOfTheTierExcuses(t *testing.T) {
	slowLoner := func(s *story) { s.victim().FirstS, s.victim().PaceS = 2, 2 }
	slowStart := func(s *story) {
		slowLoner(s)
		s.victim().Turn = true
	}
	slowHit := func(s *story) {
		slowStart(s)
		s.engines[61].CachedTokens = 900
	}
	gapLater := func(s *story) { s.victim().Turn, s.victim().MaxGapS = true, 2 }
	runAgain := func(promptTokens int) func(*story) {
		return func(s *story) {
			s.abortVictim(false)
			s.engines[len(s.engines)-2].PromptTokens = promptTokens
		}
	}
	moved := rules{score.Moved, score.Doubled}
	for name, c := range map[string]struct {
		fault record.Fault
		plant func(*story)
		want  rules
	}{
		"a slow start, just after it began": {record.Fault{AtS: 26, Kind: "lose_tier"}, slowStart, nil},
		"not one that is over 5 s later":    {record.Fault{AtS: 24, Kind: "slow_tier"}, slowStart, rules{score.Late}},
		"not one on another machine":        {record.Fault{AtS: 26, Kind: "lose_tier", TierUsers: []record.Instance{large1}}, slowStart, rules{score.Late}},
		"not a prompt outside any session":  {record.Fault{AtS: 26, Kind: "lose_tier"}, slowLoner, rules{score.Late}},
		"not one that KV memory held":       {record.Fault{AtS: 26, Kind: "lose_tier"}, slowHit, rules{score.Late}},
		"not an answer that had begun":      {record.Fault{AtS: 31, Kind: "lose_tier"}, gapLater, rules{score.Late}},
		"giving up a slow load":             {record.Fault{AtS: 26, Kind: "slow_tier"}, runAgain(1000), nil},
		"not moving a running answer":       {record.Fault{AtS: 26, Kind: "slow_tier"}, runAgain(1020), moved},
		"no second run, if it has gone":     {record.Fault{AtS: 26, Kind: "lose_tier"}, runAgain(1000), moved},
		"no refusal": {
			record.Fault{AtS: 26, Kind: "lose_tier"}, func(s *story) { s.refuse(larkspur.ClassLarge, 27.5) }, rules{score.NeedlessRefusal},
		},
	} {
		report := scoreWith(func(s *story) {
			s.run.Tier, s.faults = tierOf("shared"), []record.Fault{c.fault}
			c.plant(s)
		})
		assert.Equal(t, c.want, kinds(report.Violations), name)
	}
}

func TestACutMayCostLongTurnsOnlySoMuch(t *testing.T) {
	for name, c := range map[string]struct {
		turns, hitsIn100 int
		tookS            float64
		want             rules
	}{
		"within both limits":    {600, 81, 1.6, nil},
		"too slow":              {600, 90, 1.7, rules{score.SlowTurns}},
		"too few hits":          {600, 79, 1.1, rules{score.LostHits}},
		"too few turns to tell": {400, 0, 9, nil},
	} {
		report := scoreWith(func(s *story) {
			turn := func(atS, tookS float64, hit bool) {
				s.serve(larkspur.ClassLarge, atS)
				r, end := &s.requests[len(s.requests)-1], &s.engines[len(s.engines)-1]
				r.Turn, r.PromptTokens, r.EndS = true, 40_000, atS+tookS
				if hit {
					end.CachedTokens, end.LoadedTokens = 39_000, 39_000
				}
			}
			for i := range c.turns {
				turn(31+float64(i)/30, 1.1, i%100 < 90)
				turn(70+float64(i)/30, c.tookS, i%100 < c.hitsIn100)
			}
		})
		assert.Equal(t, c.want, kinds(report.Misses), name)
		assert.InDelta(t, 0.9*0.975, report.Cache.Before.LoadedShare, 1e-9)
		assert.InDelta(t, 0.9, report.Cache.Before.LongHitShare, 1e-9, "a load is a hit")
	}
}
