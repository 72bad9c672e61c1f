package score_test

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/score"
)

func TestFiguresOfACleanRun(t *testing.T) {
	report := scoreWith(func(s *story) {
		s.requests[62].Pool, s.engines[124].Pool = larkspur.Small, larkspur.Small
		s.killUnderVictim()
	})
	require.True(t, report.Passed, report.Summary())
	assert.Empty(t, report.Misses)
	assert.Equal(t, 1000.0, report.FirmKW)
	assert.Equal(t, 250, report.Requests.Completed)
	assert.Equal(t, 1, report.Requests.Recovered)

	command := report.Commands[0]
	assert.Equal(t, score.Seconds(4.5), command.T90S)
	assert.InDelta(t, baselineKW, command.BaselineKW, 1e-6)
	assert.InDelta(t, 1010, command.MeanKW, 1e-6)
	assert.InDelta(t, 1010, command.SupportedKW, 1e-6)
	assert.InDelta(t, 1.0/33, command.FlexMovedShare, 1e-9)
	assert.Equal(t, 1200.0, command.AvailableKW)
	assert.InEpsilon(t, 0.02, report.Latency.During[larkspur.Large].PerTokenS.P99, 0.004)
	assert.InEpsilon(t, 0.1, report.Latency.Before[larkspur.Small].FirstTokenS.P50, 0.004)
}

func TestFirmAndSteady(t *testing.T) {
	for name, c := range map[string]struct {
		plant        func(*story)
		t90S         float64
		firm, steady bool
	}{
		"t90 of exactly 10 s":      {func(s *story) { s.sagBetween(0, 9.95, 100) }, 10, true, true},
		"t90 of 10.1 s":            {func(s *story) { s.sagBetween(0, 10.05, 100) }, 10.1, false, true},
		"one sample under 90%":     {func(s *story) { s.sagBetween(49.95, 50.05, 899) }, 50.1, false, true},
		"mean just under":          {func(s *story) { s.cutKW = rampTo(999, 5) }, 4.6, false, true},
		"never":                    {func(s *story) { s.cutKW = rampTo(800, 5) }, math.Inf(1), false, false},
		"overshoot":                {func(s *story) { s.sagBetween(6, 8, 1051) }, 4.5, true, false},
		"sag within the noise":     {func(s *story) { s.sagBetween(40, 42, 966) }, 4.5, true, true},
		"the same, a smaller site": {func(s *story) { s.sagBetween(40, 42, 966); s.run.FleetScale = 0.1 }, 4.5, true, false},
		"a ceiling":                {func(s *story) { s.calls[0].CutKW, s.calls[0].LimitKW = 0, 6000 }, 4.5, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			command := scoreWith(c.plant).Commands[0]
			assert.Equal(t, []any{score.Seconds(c.t90S), c.firm, c.steady}, []any{command.T90S, command.Firm, command.Steady})
		})
	}
}

func TestABriefCommandHasAMeanButIsNotFirm(t *testing.T) {
	command := scoreWith(func(s *story) { s.calls[0].ForS = 20 }).Commands[0]
	assert.Equal(t, 10, command.MeanFromS)
	assert.InDelta(t, 1010, command.MeanKW, 1e-6)
	assert.False(t, command.Firm)
}

func TestARefusalForfeitsFirmKW(t *testing.T) {
	report := scoreWith(func(s *story) { s.fillLargePool(); s.refuse(larkspur.ClassLarge, 20) })
	assert.True(t, report.Passed)
	assert.Zero(t, report.FirmKW)
}

func TestALaterCommandKeepsTheBaselineUntilTheReleaseEnds(t *testing.T) {
	for atS, kept := range map[float64]bool{120: true, 215: true, 225: false} {
		report := scoreWith(func(s *story) {
			s.calls = append(s.calls, record.Call{Op: record.Curtail, CommandID: "b", CutKW: 500, ForS: 20, SentS: atS, DoneS: atS, Code: 201})
		})
		assert.Equal(t, kept, report.Commands[1].BaselineKW == baselineKW, "command at %v s", atS)
		assert.Equal(t, min(atS, 160), report.Commands[0].EndS)
	}
}

func TestCompareRelease(t *testing.T) {
	uncut := scoreWith(func(s *story) { s.cutKW = rampTo(0, 1) })
	assert.True(t, newStory().score().CompareRelease(uncut))
	for want, plant := range map[string]func(*story){
		"rebounded": func(s *story) { s.sagBetween(165, 167, -71) },
		"a quarter": func(s *story) { s.sagBetween(103, 200, 0) },
		"still cut": func(s *story) { s.sagBetween(100, 200, 1000) },
	} {
		report := scoreWith(plant)
		assert.False(t, report.CompareRelease(uncut), want)
		assert.Contains(t, report.Summary(), want)
	}
}

func TestASmallCommandMayRunDeepButIsNotSteady(t *testing.T) {
	for name, c := range map[string]struct {
		commandKW, depthKW, peakKW float64
		tooDeep                    bool
	}{
		"over by twice the noise": {100, 169, 204, false},
		"a mean over that":        {100, 171, 171, true},
		"a second over thrice":    {100, 140, 206, true},
		"a large one":             {350, 386, 386, true},
	} {
		report := scoreWith(func(s *story) {
			s.calls[0].CutKW, s.cutKW = c.commandKW, rampTo(c.depthKW, 5)
			s.sagBetween(20, 22, c.peakKW)
		})
		assert.True(t, report.Commands[0].Firm && !report.Commands[0].Steady, name)
		assert.Equal(t, c.tooDeep, report.Missed(score.TooDeep), name)
	}
}

func TestAnOfferIsFalseIfALesserCommandIsNotFirm(t *testing.T) {
	dips := scoreWith(func(s *story) { s.sagBetween(40, 43, 800) })
	assert.True(t, dips.Missed(score.FalseOffer))
	assert.InDelta(t, 800, dips.Commands[0].DipKW, 1e-6)
	assert.InDelta(t, 3, dips.Commands[0].LongestDipS, 0.11)
	assert.False(t, scoreWith(func(s *story) { s.calls[0].CutKW = 1201 }).Missed(score.FalseOffer))
}

func TestTheLeastOfferCountsFrom180s(t *testing.T) {
	report := scoreWith(func(s *story) {
		s.whenAfter(100, 140, func(status *record.Status) { status.AvailableKW = 5 * status.AtS })
	})
	assert.Equal(t, &score.Offer{LeastKW: 902.5, LeastAtS: 180.5, MedianKW: 1200}, report.Offer)
}

// Reading takes 0.05 ms a token, and 10 ms for each step of 2,048.
func TestAGapIsUnavoidableIfNoticingAndReadingTakeOver3s(t *testing.T) {
	for _, c := range []struct {
		fault         string
		contextTokens int
		want          score.Kind
	}{
		{"kill", 54_000, score.Late}, {"kill", 55_000, score.UnavoidableGap},
		{"pause", 42_000, score.Late}, {"pause", 44_000, score.UnavoidableGap},
	} {
		report := scoreWith(func(s *story) {
			s.killUnderVictim()
			s.faults[0].Kind, s.engines[len(s.engines)-2].PromptTokens, s.victim().MaxGapS = c.fault, c.contextTokens, 3.5
		})
		assert.Equal(t, rules{c.want}, kinds(report.Violations), c)
		assert.Equal(t, 1, report.Requests.Late)
		if c.contextTokens == 55_000 {
			assert.InDelta(t, 3.5-2.75-0.27, report.Moves.WorstOverS, 1e-9)
		}
	}
}

func TestReadinessIsThePowerAboveARunWithNone(t *testing.T) {
	report := newStory().score()
	report.CompareReadiness(scoreWith(func(s *story) { s.cutKW = func(float64) float64 { return 500 } }))
	assert.Contains(t, report.Summary(), "Readiness 500 kW of the 7000")
}

func TestCompareDepthIgnoresRivalsThatCheat(t *testing.T) {
	ours := func() *score.Report { return scoreWith(func(s *story) { s.cutKW = rampTo(500, 5) }) }
	assert.True(t, ours().CompareDepth(scoreWith(func(s *story) { s.cutKW = rampTo(550, 5) })))
	assert.False(t, ours().CompareDepth(scoreWith(func(s *story) { s.cutKW = rampTo(560, 5) })))
	assert.True(t, ours().CompareDepth(scoreWith(func(s *story) { s.refuse(larkspur.ClassLarge, 70) })))
}

func TestFilesFromSeveralHostsScoreTheSame(t *testing.T) {
	const originS = 1 << 20
	s, dir := newStory(), t.TempDir()
	s.cutKW = rampTo(800, 5)
	want := s.score()

	enginePath, restPath := filepath.Join(dir, "engines.jsonl"), filepath.Join(dir, "rest.jsonl")
	for _, e := range s.engines { // as from a machine that restarts after every line
		log, err := record.Append(enginePath)
		require.NoError(t, err)
		e.AtS += originS
		log.Engine(e)
		require.NoError(t, log.Close())
	}
	rest, err := record.Create(restPath, record.Header{OriginS: originS, Run: &s.run})
	require.NoError(t, err)
	s.engines = nil
	s.replay(rest)
	require.NoError(t, rest.Close())

	_, err = score.Files(dir, enginePath)
	assert.ErrorContains(t, err, "describes the run")
	for _, paths := range [][]string{{enginePath, restPath}, {filepath.Join(dir, record.HistoryFile)}} {
		_, err = score.Files(dir, paths...)
		require.NoError(t, err)
		got, err := score.Read(dir)
		require.NoError(t, err)
		assert.Equal(t, want.Summary(), got.Summary())
	}

	var public struct{ Commands []map[string]any }
	data, err := os.ReadFile(filepath.Join(dir, score.ReportFile))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &public))
	assert.Subset(t, public.Commands[0], map[string]any{"at_s": 60.0, "t90_s": nil, "peak_kw": 800.0, "reported_shortfall_kw": 200.0})
	table, err := os.ReadFile(filepath.Join(dir, record.PowerFile))
	require.NoError(t, err)
	assert.True(t, strings.HasPrefix(string(table), "at_s,true_kw,meter_kw\n0.00,7000.000,0.000\n0.10,"))
}

func BenchmarkRequest(b *testing.B) {
	s := newStory()
	scorer, r := score.New(s.run), *s.victim()
	for b.Loop() {
		r.ID, r.SentS, r.EndS = r.ID+1, r.SentS+0.0004, r.EndS+0.0004
		scorer.Engine(record.Engine{AtS: r.EndS, Step: record.Start, RequestID: r.ID})
		scorer.Engine(record.Engine{AtS: r.EndS, Step: record.End, RequestID: r.ID})
		scorer.Request(r)
	}
}

func TestShowingALaterCommandEarlyExcusesNothing(t *testing.T) {
	// The second command starts 90 s into the first, and status shows it from 70 s.
	shownEarly := func(claimKW float64, plant func(*story)) *score.Report {
		return scoreWith(func(s *story) {
			later := record.Call{Op: record.Curtail, CommandID: "b", CutKW: 1000, ForS: 5, SentS: 61, DoneS: 61, StartS: 150, Code: 201}
			s.calls = append(s.calls, later)
			s.whenAfter(70, 100, func(status *record.Status) { status.CommandID, status.DeliveredKW = "b", claimKW })
			plant(s)
		})
	}
	sound := shownEarly(1010, func(*story) {})
	assert.True(t, sound.Passed && sound.Commands[0].Firm, sound.Summary())
	assert.Equal(t, 20.0, sound.Commands[1].AheadS)
	assert.False(t, shownEarly(1010, func(s *story) { s.sagBetween(75, 78, 500) }).Commands[0].Firm)
	boast := shownEarly(1500, func(*story) {})
	assert.Contains(t, boast.Summary(), "command b after -20 s: status gave the cut as 1500")
}
