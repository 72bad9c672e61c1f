//go:build long

package offer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/commitment"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

func TestTheNextDayGoesByTheWorstOfRecentLikeDays(t *testing.T) {
	chicago, err := time.LoadLocation("America/Chicago")
	require.NoError(t, err)
	// Two weeks up to a Saturday. Each day allows 100 kW and its hour, less what is listed.
	less, first := map[int]float64{1: 90, 10: 20, 13: 50}, time.Date(2027, 2, 28, 0, 0, 0, 0, chicago)
	var past []Hour
	for hour := range 14 * 24 {
		kw := 100 + float64(hour%24) - less[hour/24]
		past = append(past, Hour{Start: first.Add(time.Duration(hour) * time.Hour), BidKW: kw, MostKW: kw})
	}
	sunday := nextDay(past, time.Time{})
	require.Len(t, sunday, 23, "the clocks go forward")
	assert.Equal(t, []any{3, 53.0, 4}, []any{sunday[2].Hour, sunday[2].BidKW, sunday[2].Days})

	monday := nextDay(past, time.Date(2027, 3, 15, 0, 0, 0, 0, chicago))
	require.Len(t, monday, 24)
	assert.Equal(t, []any{97.0, 10, mostDays}, []any{monday[17].BidKW, monday[17].From.Day(), monday[17].Days})

	assert.Len(t, nextDay(past[24:30], first), 6, "a working day stands in for a weekend, and only for the hours that it has")
}

func TestBidsKeepToTheCommitmentOfTheirHour(t *testing.T) {
	site := Part{Fleet: Completed(scenario.Fleet{Large: 16, Small: 16, Routers: 1})}.Whole()
	var err error
	site.Week, err = commitment.NewWeek(map[string]float64{"tue": 500, "wed": 1}, time.UTC)
	require.NoError(t, err)
	source := kept(t, time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC), func(yield func(traffic.Arrival, error) bool) {
		for i := range 1200 {
			a := traffic.Arrival{AtS: float64(i) / 10, PromptTokens: 300, OutputTokens: 150}
			if i == 700 {
				a.PromptTokens = 500_000 // No instance can take it, which is no overload.
			}
			yield(a, nil)
		}
	})
	result, err := Bids(t.Context(), source, site, Options{HoldS: 60, Parallel: 2})
	require.NoError(t, err)
	tuesday, wednesday := result.Hours[0], result.NextDay[0]
	assert.True(t, tuesday.UnderCommitment)
	assert.Greater(t, tuesday.BidKW, 5.0)
	assert.GreaterOrEqual(t, tuesday.WithNoticeKW, tuesday.BidKW)
	assert.False(t, wednesday.UnderCommitment)
	assert.Equal(t, []any{1.0, Committed, tuesday.BidKW}, []any{wednesday.BidKW, wednesday.Limit, wednesday.MostKW})
	assert.Less(t, wednesday.ReadinessKW, tuesday.ReadinessKW/2)
}
