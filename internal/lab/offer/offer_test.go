//go:build long

package offer

import (
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// level is hours of blocks that could shed 30 kW in time and hold 40.
func level(hours int) []block {
	return slices.Repeat([]block{{requests: 240, capacity: capacity{baselineKW: 100, firmKW: 30, leastKW: 60}}}, hours*blocksPerHour)
}

func bids(blocks []block, options Options) []Hour { return (&day{blocks: blocks}).bids(options) }

func bidsKW(hours []Hour) (kw []float64) {
	for _, hour := range hours {
		kw = append(kw, hour.BidKW)
	}
	return kw
}

func TestOneBusyBlockLowersEveryHourWhoseHoldReachesIt(t *testing.T) {
	blocks := level(5)
	blocks[3*blocksPerHour+10].leastKW = 90
	assert.Equal(t, []float64{30, 30, 30, 10, 30}, bidsKW(bids(blocks, Options{HoldS: 600})))
	hours := bids(blocks, Options{HoldS: 7200, Margin: 0.1})
	assert.Equal(t, []float64{27, 9, 9, 9, 27}, bidsKW(hours))
	assert.Equal(t, Hour{
		Hour: 1, BidKW: 9, MostKW: 9, WithNoticeKW: 9, Limit: Depth, WorstAtS: 3600 + 10*BlockS,
		BaselineKW: 100, RequestsPerS: 2, CoveredS: 3600,
	}, hours[1])
	assert.Equal(t, 36.0, hours[0].WithNoticeKW)
	assert.Equal(t, Speed, hours[0].Limit)
	assert.True(t, hours[3].Partial)
}

func TestHoldWrapsAroundAWholeDay(t *testing.T) {
	blocks := level(24)
	blocks[5].overloaded = true
	hours := bids(blocks, Options{HoldS: 3600})
	assert.Equal(t, []float64{30, 0}, bidsKW(hours[22:]))
	assert.Equal(t, Overload, hours[23].Limit)
	assert.False(t, hours[23].Partial)
}

func TestBlocksLieBetweenTheHoursExtremes(t *testing.T) {
	blocks := []block{{workS: 15}, {workS: 30, capacity: capacity{200, 50, 120, 20, false, 0}}, {workS: 10, capacity: capacity{100, 30, 60, 40, false, 0}}}
	interpolate(blocks)
	assert.Equal(t, capacity{125, 35, 75, 35, false, 0}, blocks[0].capacity)
	assert.Equal(t, capacity{200, 50, 120, 20, false, 0}, blocks[1].capacity)
}

// everySecond has a request in each second for a time, but for those skipped.
func everySecond(forS int, skip func(atS int) bool) iter.Seq2[traffic.Arrival, error] {
	return func(yield func(traffic.Arrival, error) bool) {
		for atS := range forS {
			if !skip(atS) && !yield(traffic.Arrival{AtS: float64(atS), Class: larkspur.ClassFlex, PromptTokens: 500, OutputTokens: 100}, nil) {
				return
			}
		}
	}
}

func kept(t *testing.T, start time.Time, arrivals iter.Seq2[traffic.Arrival, error]) Traffic {
	store, err := traffic.NewStore(t.Context(), arrivals, nil)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	store.Start = start
	return Traffic{Store: store}
}

func pastHours(t *testing.T, source Traffic, site Site, options Options) ([]Hour, error) {
	result, err := Bids(t.Context(), source, site, options)
	return result.Hours, err
}

func TestHoursAreThoseOfTheClock(t *testing.T) {
	chicago, err := time.LoadLocation("America/Chicago")
	require.NoError(t, err)
	start := time.Date(2027, 11, 7, 5, 28, 30, 0, time.UTC)
	for _, test := range []struct {
		zone     *time.Location
		forS     int
		hours    string
		coveredS []float64
	}{
		{time.UTC, 7200, "05:00 UTC, 06:00 UTC, 07:00 UTC", []float64{1800, 3600, 1680}},
		{time.FixedZone("IST", 19800), 7200, "11:00 IST, 12:00 IST", []float64{3600, 3480}},
		{chicago, 7200, "00:00 CDT, 01:00 CDT, 01:00 CST", []float64{1800, 3600, 1680}},
		{time.UTC, 130, "05:00 UTC", []float64{120}},
	} {
		source := kept(t, start.In(test.zone), everySecond(test.forS, func(int) bool { return false }))
		d, err := survey(t.Context(), source, Part{}.Whole(), Options{})
		require.NoError(t, err)
		var labels []string
		var coveredS []float64
		for _, hour := range d.bids(Options{HoldS: 60}) {
			labels, coveredS = append(labels, hour.Start.Format("15:04 MST")), append(coveredS, hour.CoveredS)
			assert.InDelta(t, 1, hour.RequestsPerS, 0)
		}
		assert.Equal(t, test.hours, strings.Join(labels, ", "))
		assert.Equal(t, test.coveredS, coveredS)
	}
}

func TestAQuietSpellCostsOnlyItsOwnHour(t *testing.T) {
	source := kept(t, time.Date(2027, 1, 5, 19, 52, 0, 0, time.UTC),
		everySecond(720, func(atS int) bool { return atS >= 120 && atS < 360 }))
	site := Part{Fleet: Completed(scenario.Fleet{Large: 4, Small: 8, Routers: 1})}.Whole()
	hours, err := pastHours(t, source, site, Options{HoldS: 120, Parallel: 2})
	require.NoError(t, err)
	require.Len(t, hours, 2)
	assert.Equal(t, []any{0.0, Idle, 120.0}, []any{hours[0].BidKW, hours[0].Limit, hours[0].WorstAtS})
	assert.Positive(t, hours[0].BaselineKW)
	assert.Positive(t, hours[1].BidKW)
}

func scenarioDay(t *testing.T, s *scenario.Scenario, own *[larkspur.PoolCount]model.Profile, options Options) ([]Hour, error) {
	source, err := OfScenario(t.Context(), s, options)
	require.NoError(t, err)
	defer source.Close()
	site := PartOfScenario(s)
	site.Profiles = own
	return pastHours(t, source, site.Whole(), options)
}

const rising = `
fleet: {large: 20, small: 80, routers: 2, machines: 10}
duration_s: 600
traffic:
  rate: 36
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
events:
  - {at_s: 240, traffic: {rate: 55}}
`

// The bid is checked by the long drill that it avoids, on a seed that it has not seen.
func TestBidIsFirmWhileTrafficRises(t *testing.T) {
	s, err := scenario.Read(strings.NewReader(rising), "")
	require.NoError(t, err)
	hours, err := scenarioDay(t, s, nil, Options{HoldS: 400, Margin: 0.05, Parallel: 2})
	require.NoError(t, err)
	require.Len(t, hours, 1)
	require.Positive(t, hours[0].BidKW)

	held := func(cutKW float64) bool {
		called := s.Clone()
		called.Seed++
		called.Events = append(called.Events, scenario.Event{AtS: 150, Curtail: &scenario.Command{CutKW: cutKW, ForS: 400}})
		require.NoError(t, called.Complete())
		report, err := virtual.Run(t.Context(), called, virtual.Options{})
		require.NoError(t, err)
		return report.Commands[0].Firm
	}
	assert.True(t, held(hours[0].BidKW), "%+v", hours[0])
	assert.False(t, held(3*hours[0].BidKW), "the bid is not needlessly small")
}

func TestBidFollowsTheSitesOwnProfiles(t *testing.T) {
	s, err := scenario.Read(strings.NewReader(rising), "")
	require.NoError(t, err)
	s.DurationS, s.Events = BlockS, nil
	bidKW := func(powerFactor float64) float64 {
		own := Part{}.profiles()
		for pool := range own {
			profile := &own[pool]
			profile.IdleW, profile.PrefillW = powerFactor*profile.IdleW, powerFactor*profile.PrefillW
			for i := range profile.Decode {
				profile.Decode[i].W *= powerFactor
			}
		}
		hours, err := scenarioDay(t, s, &own, Options{HoldS: 60})
		require.NoError(t, err)
		require.Positive(t, hours[0].BidKW)
		return hours[0].BidKW
	}
	assert.InEpsilon(t, bidKW(1)/2, bidKW(0.5), 0.15)
}

func TestTrafficTooShortToJudge(t *testing.T) {
	s, err := scenario.Read(strings.NewReader(rising), "")
	require.NoError(t, err)
	s.DurationS = 60
	_, err = scenarioDay(t, s, nil, Options{HoldS: 60})
	assert.ErrorContains(t, err, "too short")
}

// The spell brings as much work as the rest, so it is neither the quietest block nor the busiest.
func TestASpellOfLongAnswersLowersTheBid(t *testing.T) {
	bidKW := func(spellTokens int) float64 {
		source := kept(t, time.Time{}, func(yield func(traffic.Arrival, error) bool) {
			for block, tokensPerS := range []float64{2700, 3000, 3300} {
				tokens := []int{150, spellTokens, 150}[block]
				for atS := 0.0; atS < BlockS; atS += float64(tokens) / tokensPerS {
					if !yield(traffic.Arrival{AtS: float64(block)*BlockS + atS, Class: larkspur.ClassFlex, PromptTokens: tokens / 10, OutputTokens: tokens}, nil) {
						return
					}
				}
			}
		})
		site := Part{Fleet: Completed(scenario.Fleet{Large: 16, Small: 16, Routers: 1})}.Whole()
		hours, err := pastHours(t, source, site, Options{HoldS: 60, Parallel: 2})
		require.NoError(t, err)
		return hours[0].BidKW
	}
	usual, spell := bidKW(150), bidKW(1500)
	assert.Less(t, spell, 0.8*usual)
}
