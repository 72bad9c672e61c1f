package settlement

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/meterfile"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/metering"
)

var start = time.Date(2027, 1, 5, 17, 0, 0, 0, time.UTC)

func at(s int) time.Time { return start.Add(time.Duration(s) * time.Second) }

// hour is a cut of 1000 kW from 7000 for an hour, which falls by 100 kW a second.
// The meter wobbles by 1 kW. edit may change a sample, or drop it by returning a negative value.
func hour(edit func(s int, kw float64) float64) Input {
	in := Input{At: at(4000), IntervalS: 900, Command: command.Command{
		Request: command.Request{ID: "peak", CutKW: new(1000.0), ForS: 3600}, By: "ana", ClockScale: 1, Outcome: command.Completed,
		Start: start, StartedAt: start, End: at(3600), Baseline: command.Frozen{KW: 7000, Source: command.FromMeter},
	}}
	in.Record.Periods = []command.Period{{FromMS: start.UnixMilli(), ToMS: at(3600).UnixMilli(), CommandID: "peak"}}
	for s := -30; s < 3660; s++ {
		kw := 7000 - float64(100*min(max(s, 0), 10)) - float64(s&1)
		if edit != nil {
			kw = edit(s, kw)
		}
		if kw >= 0 {
			in.Record.Samples = append(in.Record.Samples, command.Sample{AtMS: at(s).UnixMilli(), KW: kw})
		}
	}
	return in
}

func settle(t *testing.T, in Input) *Report {
	r, err := New(in)
	require.NoError(t, err)
	return r
}

func verdicts(r *Report) (list []Verdict) {
	for _, row := range r.Intervals {
		list = append(list, row.Verdict)
	}
	return list
}

func TestFiguresOfACleanCut(t *testing.T) {
	r := settle(t, hour(nil))
	assert.Equal(t, 9.0, *r.T90S)
	assert.InDelta(t, (1000*3600-5500+1800)/3600.0, *r.DeliveredKWh, 1e-6)
	assert.Equal(t, 1000.0, r.AskedKWh)
	assert.Equal(t, []Verdict{Met, Met, Met, Met}, verdicts(r))
	assert.True(t, r.Final)
	assert.Empty(t, r.Cautions)
}

func TestReadinessIsStatedOrPlainlyAbsent(t *testing.T) {
	for readiness, want := range map[command.Readiness][2]string{
		{}:              {"not recorded", `"readiness": null`},
		{ObservedS: 30}: {"0.0 kW was kept on only to be cut, with no commitment set", `"kw": 0,`},
		{KW: 85, CommitmentKW: 1200, ObservedS: 30}: {"85.0 kW was kept on only to be cut, for a commitment of 1200.0 kW", `"commitment_kw": 1200,`},
	} {
		in := hour(nil)
		in.Command.Baseline.Readiness = readiness
		var page, data strings.Builder
		r := settle(t, in)
		require.NoError(t, r.WriteHTML(&page))
		require.NoError(t, r.WriteJSON(&data))
		assert.Contains(t, page.String(), want[0])
		assert.Contains(t, data.String(), want[1])
	}
}

func TestALapseMovesT90AndFailsItsInterval(t *testing.T) {
	r := settle(t, hour(func(s int, kw float64) float64 {
		if s >= 1000 && s < 1100 {
			return kw + 500
		}
		return kw
	}))
	assert.Equal(t, 1100.0, *r.T90S)
	assert.Equal(t, []Verdict{Met, Short, Met, Met}, verdicts(r))
}

func TestNothingIsClaimedWithoutGoodSamples(t *testing.T) {
	for caution, faulty := range map[string]float64{"no good meter sample": -1, "zero or less": 0, "stuck meter": 5990} {
		r := settle(t, hour(func(s int, kw float64) float64 {
			if s >= 895 && s < 1800 {
				return faulty
			}
			return kw
		}))
		assert.Equal(t, []Verdict{Met, Unmetered, Met, Met}, verdicts(r), caution)
		assert.Nil(t, r.Intervals[1].CutKW)
		assert.InDelta(t, 748, *r.DeliveredKWh, 1)
		assert.Contains(t, strings.Join(r.Cautions, " "), caution)
		assert.Equal(t, 2, strings.Count(r.plot().Meter, "M"), "the line breaks")
	}

	in := hour(func(int, float64) float64 { return -1 })
	in.Command.Baseline.Source = command.FromModel
	r := settle(t, in)
	assert.Nil(t, r.T90S)
	assert.Nil(t, r.DeliveredKWh)
	var page bytes.Buffer
	require.NoError(t, r.WriteHTML(&page))
	assert.Contains(t, page.String(), "estimated, not measured")
	assert.NotContains(t, page.String(), "NaN")
}

func TestCeilingHasNoTolerance(t *testing.T) {
	in := hour(nil)
	in.Command.CutKW, in.Command.LimitKW = nil, new(6000.0)
	assert.Equal(t, []Verdict{Short, Met, Met, Met}, verdicts(settle(t, in)))
}

func TestCommandStillInForceOnAScaledClock(t *testing.T) {
	in := hour(nil)
	in.At, in.Command.ClockScale = at(500), 2
	r := settle(t, in)
	assert.False(t, r.Final)
	assert.Equal(t, 1000.0, r.HeldS)
	assert.Equal(t, 18.0, *r.T90S)
	assert.Equal(t, at(450), r.Intervals[1].From)
}

func TestShortfallsAndUsers(t *testing.T) {
	in := hour(nil)
	period := func(from int, id string, shortKW float64, reason string, users command.Users) command.Period {
		return command.Period{FromMS: at(from).UnixMilli(), ToMS: at(from + 5).UnixMilli(), CommandID: id, ShortfallKW: shortKW, Reason: reason, Users: users}
	}
	in.Record.Periods = []command.Period{
		period(-5, "", 0, "", command.Users{Accepted: 7}),
		period(0, "peak", 10, "draining", command.Users{Accepted: 4, Refused: 1, Flex: 4, FlexSmall: 1, Finished: 2, PerTokenS: 0.1}),
		period(5, "peak", 30, "traffic", command.Users{Late: 1}),
		period(100, "peak", 5, "silent", command.Users{}),
		period(200, "a deeper one", 900, "traffic", command.Users{}),
		period(3600, "", 0, "", command.Users{Accepted: 99}),
	}
	r := settle(t, in)
	assert.Equal(t, []Shortfall{{0, 10, 30, "traffic"}, {100, 105, 5, "silent"}}, r.Shortfalls)
	assert.Equal(t, Effect{ObservedS: 5, Accepted: 7}, r.Before)
	assert.Equal(t, Effect{ObservedS: 20, Accepted: 4, Refused: 1, Late: 1, FlexToSmall: new(0.25), MeanFirstTokenS: new(0.0), MeanPerTokenS: new(0.05)}, r.During)
}

func TestRequestsThatWereNotCountedAreNotGivenAsNone(t *testing.T) {
	in := hour(nil)
	in.Record.Periods = nil
	r := settle(t, in)
	require.Len(t, r.Cautions, 1)
	assert.Contains(t, r.Cautions[0], "its effect on them is not known")
	paths, err := r.WriteFiles(t.TempDir())
	require.NoError(t, err)
	page, err := os.ReadFile(paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasSuffix(path, ".html") })])
	require.NoError(t, err)
	assert.Contains(t, string(page), "not observed")
}

func TestUsersTextStaysText(t *testing.T) {
	const note = "=cmd|' /C calc'!A0,\"</dd><script>alert(1)</script>\nsecond line"
	in := hour(nil)
	in.Command.ID, in.Command.Note = "a:b", note
	paths, err := settle(t, in).WriteFiles(t.TempDir())
	require.NoError(t, err)
	read := func(i int) []byte {
		text, err := os.ReadFile(paths[i])
		require.NoError(t, err)
		return text
	}

	assert.NotContains(t, string(read(0)), "<script")
	assert.Contains(t, string(read(0)), "&lt;script&gt;")
	var decoded Report
	require.NoError(t, json.Unmarshal(read(1), &decoded))
	assert.Equal(t, note, decoded.Command.Note)
	rows, err := csv.NewReader(bytes.NewReader(read(2))).ReadAll()
	require.NoError(t, err)
	assert.Len(t, rows, 5)
	assert.Equal(t, "'"+note, rows[1][slices.Index(rows[0], "note")])
	assert.Equal(t, 1+len(in.Record.Samples), bytes.Count(read(3), []byte("\n")))
}

func TestWhatCannotBeSettled(t *testing.T) {
	in := hour(nil)
	for _, in.IntervalS = range []float64{-1, 0.001} {
		_, err := New(in)
		assert.ErrorContains(t, err, "an interval of")
	}
	in.Command.StartedAt, in.Command.Outcome = time.Time{}, command.Cancelled
	_, err := New(in)
	assert.ErrorContains(t, err, "nothing to settle")
}

func TestBadSamplesAreListedButNeverCounted(t *testing.T) {
	for name, c := range map[string]struct {
		seconds int
		factor  float64
		verdict metering.State
		quality Quality
	}{
		"sentinel":             {3, 0, "", Invalid},
		"dip":                  {3, 0.6, "", Outlier},
		"wrong unit":           {900, 0.001, "", Outlier},
		"scale, by the leader": {900, 0.85, metering.Disagrees, Outlier},
	} {
		in := hour(func(s int, _ float64) float64 { return 7000 - float64(s&1) }) // nothing is cut
		for i := range c.seconds {
			sample := &in.Record.Samples[930+i]
			if sample.KW *= c.factor; c.factor == 0 {
				sample.KW = 65.535
			}
			if i < 800 { // then the leader dies
				sample.State = c.verdict
			}
		}
		r := settle(t, in)
		assert.Equal(t, c.seconds, r.meter.count(c.quality), name)
		assert.Equal(t, in.Record.Samples[930].KW, r.Samples[930].KW, name)
		assert.InDelta(t, 0, *r.DeliveredKWh, 0.6, name)
		assert.Contains(t, strings.Join(r.Cautions, " "), "not counted", name)
	}
}

// Power peaks like that when a cut begins just after another's release.
func TestAPeakThatNoLeaderJudgedCountsAgainstTheCut(t *testing.T) {
	for peakS, outliers := range map[int]int{1: 1, 2: 0, 4: 0} {
		in := hour(func(s int, kw float64) float64 {
			if s >= 100 && s < 100+peakS {
				return 1.2 * kw
			}
			return kw
		})
		in.IntervalS = 10
		r := settle(t, in)
		assert.Equal(t, outliers, r.meter.count(Outlier), peakS)
		assert.InDelta(t, 1000-120*(peakS-outliers), *r.Intervals[10].CutKW, 2, peakS)
	}
}

func TestAFallThatOnlyTheMeterShowsIsNotClaimed(t *testing.T) {
	in := hour(nil)
	for i := range in.Record.Samples[40:] {
		in.Record.Samples[40+i].Verdict = metering.Verdict{State: metering.OK, UnconfirmedKW: 600}
	}
	r := settle(t, in)
	assert.Zero(t, r.MetIntervals())
	assert.Nil(t, r.T90S)
	assert.InDelta(t, 400, *r.Intervals[1].CutKW, 1)
	assert.Contains(t, r.Cautions[0], "600.0 kW more than the accelerators explain")
}

func TestACutOfWhichNoSampleWasJudgedClaimsNothing(t *testing.T) {
	in := hour(nil)
	in.Command.Vetted = true
	r := settle(t, in)
	assert.Zero(t, r.MetIntervals())
	assert.InDelta(t, 0, *r.DeliveredKWh, 1e-6)
	assert.Nil(t, r.T90S)
}

func TestAFallThatNoLeaderJudgedIsClaimedOnlyNearAVerdict(t *testing.T) {
	lostKWh := func(unjudgedS int) float64 {
		in := hour(nil)
		whole := settle(t, in)
		for i := range in.Record.Samples {
			if i < 1000 || i >= 1000+unjudgedS {
				in.Record.Samples[i].State = metering.OK
			}
		}
		return *whole.DeliveredKWh - *settle(t, in).DeliveredKWh
	}
	assert.InDelta(t, 0, lostKWh(8), 1e-6, "an election costs nothing")
	assert.InDelta(t, 1000*360.0/3600, lostKWh(370), 0.5)
}

func TestAMeterThatRefreshesOnceAMinuteSettles(t *testing.T) {
	for _, heldS := range []int{100, 3600} {
		in := hour(func(s int, _ float64) float64 {
			if s < 20 {
				return 7000
			}
			return 6000 - float64((s-20)/60&1)
		})
		in.At, in.Record = at(heldS), in.Record.Between(at(-30), at(heldS))
		in.Record.Samples[45].State = metering.Frozen
		r := settle(t, in)
		assert.Equal(t, 1.0, r.Coverage)
		assert.InDelta(t, float64(heldS-20)/3.6, *r.DeliveredKWh, 1)
	}
}

func TestADisputedBaselineClaimsNothing(t *testing.T) {
	frozen, afterwards := hour(nil), hour(nil)
	frozen.Command.BaselineKW, frozen.Command.Baseline.Disputed, afterwards.BaselineKW = 70_000, true, 70_000
	for _, in := range []Input{frozen, afterwards} {
		r := settle(t, in)
		assert.Equal(t, []Verdict{Disputed, Disputed, Disputed, Disputed}, verdicts(r))
		assert.Nil(t, r.DeliveredKWh)
		assert.Contains(t, r.Cautions[0], "70000.0 kW is far from the 7000.0 kW")
	}
	frozen.BaselineKW = 7000
	assert.Equal(t, 4, settle(t, frozen).MetIntervals(), "the right one, given afterwards, settles it")
}

func TestTheUtilitysBaselineIsSettledOnWithTheSitesBesideIt(t *testing.T) {
	own := settle(t, hour(nil))
	assert.Nil(t, own.Own)
	for givenKW, far := range map[float64]bool{7840: true, 9500: true, 5000: true, 7100: false} {
		frozen, afterwards := hour(nil), hour(nil)
		frozen.Command.BaselineKW, frozen.Command.Baseline.SiteKW, frozen.Command.Baseline.Disputed = givenKW, 7000, far
		afterwards.BaselineKW = givenKW
		for _, in := range []Input{frozen, afterwards} {
			r := settle(t, in)
			assert.InDelta(t, *own.MeanCutKW+givenKW-7000, *r.MeanCutKW, 1e-6, givenKW)
			assert.Equal(t, givenKW > 7000, r.MetIntervals() == 4, givenKW)
			assert.Equal(t, &Own{7000, own.MeanCutKW, own.DeliveredKWh, own.MetIntervals(), far}, r.Own)
			assert.Equal(t, own.Intervals[1].CutKW, r.Intervals[1].OwnCutKW)
			assert.Equal(t, far, strings.Contains(strings.Join(r.Cautions, ""), "is far from the 7000.0 kW"), givenKW)
		}
	}
}

// quarters is a file of 15-minute readings from 10 minutes before the command.
func quarters(t *testing.T, unit string, values ...float64) *meterfile.Series {
	rows := []string{"start," + unit}
	for i, value := range values {
		rows = append(rows, fmt.Sprintf("%s,%g", at(900*i-600).Format(time.RFC3339), value))
	}
	file, err := meterfile.Read(strings.NewReader(strings.Join(rows, "\n")), meterfile.Options{})
	require.NoError(t, err)
	return file
}

func TestAgainstTheUtilitysMeterAndBaseline(t *testing.T) {
	in := hour(nil)
	in.IntervalS, in.Utility = 0, quarters(t, "kWh", 1670, 1500, 1550, 0, 1580)
	in.Baselines = quarters(t, "kW", 7020, 7000, 7000, 7000, 7000)
	r := settle(t, in)
	assert.Equal(t, []Verdict{Met, Met, Short, Unmetered, Met}, verdicts(r))
	assert.Equal(t, at(-600), r.Intervals[0].From)
	assert.InDelta(t, 1000.0/3, r.Intervals[0].TargetKW, 1e-6)
	assert.InDelta(t, (340+1000+800+680)/4, *r.DeliveredKWh, 1e-6)
	assert.InDelta(t, 1000, r.AskedKWh, 1e-6)
	assert.InDelta(t, -200.5, *r.Intervals[2].DifferenceKW, 0.01)
	assert.Equal(t, []bool{false, true}, []bool{r.Intervals[1].Disagree, r.Intervals[2].Disagree})
	var page bytes.Buffer
	require.NoError(t, r.WriteHTML(&page))
	assert.Contains(t, page.String(), "-200.5 (disagree)")

	in.Utility = quarters(t, "kW", 1670, 1500, 1550, 1500, 1580)
	assert.Zero(t, settle(t, in).MetIntervals(), "kWh taken for kW must not pass for a cut")
	in.IntervalS = 600
	_, err := New(in)
	assert.ErrorContains(t, err, "whole number")
	in.IntervalS, in.Utility = 0, quarters(t, "kW", 0, 0, 0, 0, 0, 6000)
	_, err = New(in)
	assert.ErrorContains(t, err, "no reading for the hold")
}

func TestEachRowOfABaselineFileIsComparedWithTheSite(t *testing.T) {
	idle := hour(func(s int, _ float64) float64 { return 7000 - float64(s&1) })
	for _, wildKW := range []float64{15_000, 700} {
		idle.IntervalS, idle.Baselines = 0, quarters(t, "kW", 7000, 7000, wildKW, 7000, 7000)
		r := settle(t, idle)
		assert.Equal(t, []Verdict{Short, Short, Disputed, Short, Short}, verdicts(r))
		assert.InDelta(t, 0, *r.DeliveredKWh, 1)
		assert.Nil(t, r.T90S)
		assert.Contains(t, strings.Join(r.Cautions, " "), "In 1 intervals the given baseline is far")
		assert.NotContains(t, strings.Join(r.Cautions, " "), "utility")

		idle.IntervalS = 3600
		assert.Equal(t, Disputed, verdicts(settle(t, idle))[1], "the mean of an interval must not hide the row")
	}
}

func TestTheTimeTo90IsByEachRowsOwnBaseline(t *testing.T) {
	idle, cut := hour(func(s int, _ float64) float64 { return 7000 - float64(s&1) }), hour(nil)
	idle.IntervalS, idle.Baselines = 0, quarters(t, "kW", 7000, 7000, 7000, 7000, 13_000)
	assert.Equal(t, 3000.0, *settle(t, idle).T90S, "only the last row shows a cut")
	cut.IntervalS, cut.Baselines = 0, quarters(t, "kW", 7000, 7000, 7000, 7000, 7000)
	assert.Equal(t, 9.0, *settle(t, cut).T90S)
}

func TestACutIsAskedInAnIntervalWithNoBaseline(t *testing.T) {
	in := hour(nil)
	in.IntervalS, in.Baselines = 0, quarters(t, "kW", 7000, 7000, 7000)
	r := settle(t, in)
	assert.Equal(t, []Verdict{Met, Met, Met, Unmetered, Unmetered}, verdicts(r))
	assert.InDelta(t, 1000, r.AskedKWh, 1e-6)
}

func TestIntervalsAlignedToTheClock(t *testing.T) {
	in := hour(nil)
	in.IntervalS, in.AlignIn = 3600, time.FixedZone("", 20*60)
	r := settle(t, in)
	assert.Equal(t, []time.Time{at(0), at(2400)}, []time.Time{r.Intervals[0].From, r.Intervals[1].From})
	assert.InDelta(t, *settle(t, hour(nil)).DeliveredKWh, *r.DeliveredKWh, 1e-9)
}

func TestIntervalsAreAlignedToAClockThatChangedThatDay(t *testing.T) {
	zone, err := time.LoadLocation("America/Chicago")
	require.NoError(t, err)
	for _, day := range []time.Time{time.Date(2027, 3, 14, 13, 30, 0, 0, zone), time.Date(2027, 11, 7, 13, 30, 0, 0, zone)} {
		in := hour(nil)
		in.Command.Start, in.Command.StartedAt, in.Command.End, in.At = day, day, day.Add(time.Hour), day.Add(2*time.Hour)
		in.IntervalS, in.AlignIn = 7200, zone
		rows := settle(t, in).Intervals
		require.Len(t, rows, 2)
		assert.Equal(t, "14:00", rows[1].From.In(zone).Format("15:04"))
	}
}

func TestAnEstimatedBaselineThatTheMeterShowsToBeHighIsLowered(t *testing.T) {
	in := hour(nil)
	in.Command.Baseline.Source = command.FromModel
	right := settle(t, in)
	in.Command.Baseline.KW += 700
	for i, sample := range in.Record.Samples {
		if at := time.UnixMilli(sample.AtMS); in.Command.SinceStartS(at) > 5 && at.Before(in.Command.End) {
			in.Record.Samples[i].Verdict = metering.Verdict{State: metering.OK, BaselineOverKW: map[string]float64{in.Command.ID: 700}}
		}
	}
	r := settle(t, in)
	assert.InDelta(t, *right.DeliveredKWh, *r.DeliveredKWh, 1e-6)
	assert.Contains(t, strings.Join(r.Cautions, " "), "700.0 kW too high")
	in.BaselineKW = right.BaselineKW
	assert.InDelta(t, *right.DeliveredKWh, *settle(t, in).DeliveredKWh, 1e-6, "a given one stands")
}

func TestAFallBeforeACommandsOwnBaselineIsNotTakenOffIt(t *testing.T) {
	in := hour(nil)
	for i := range in.Record.Samples[40:] {
		in.Record.Samples[40+i].Verdict = metering.Verdict{State: metering.OK, UnconfirmedKW: 600, ByCommand: map[string]float64{in.Command.ID: 0}}
	}
	assert.InDelta(t, 1000, *settle(t, in).Intervals[1].CutKW, 1)
}

func TestAnIntervalThatTheUtilityLacksCountsOnlyForItsPartOfTheHold(t *testing.T) {
	in := hour(nil)
	in.Command.End = at(3010)
	in.IntervalS, in.Utility = 0, quarters(t, "kW", 7000-1000.0/3, 6000, 6000, 6000)
	r := settle(t, in)
	assert.InDelta(t, 1000, *r.MeanCutKW, 1)
	assert.InDelta(t, 3000.0/3010, r.Coverage, 1e-6)
}

func TestOneLongRunDoesNotMakeAFrozenMeterSlow(t *testing.T) {
	for _, thaws := range []bool{false, true} {
		samples := []command.Sample{{AtMS: at(-1).UnixMilli(), KW: 7001, Verdict: metering.Verdict{State: metering.OK}}}
		for s := range 90 {
			samples = append(samples, command.Sample{AtMS: at(s).UnixMilli(), KW: 7000, Verdict: metering.Verdict{State: metering.Frozen}})
		}
		if thaws {
			samples = append(samples, command.Sample{AtMS: at(90).UnixMilli(), KW: 7500, Verdict: metering.Verdict{State: metering.OK}})
		}
		_, coverage := MeanKW(samples, at(60), at(90), 1, 7000)
		assert.Less(t, coverage, 0.1)
	}
}
