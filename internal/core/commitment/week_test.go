package commitment

import (
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestHoursFollowTheZonesClocks(t *testing.T) {
	chicago, err := time.LoadLocation("America/Chicago")
	require.NoError(t, err)
	spans := map[string]float64{Otherwise: 300, "Mon-Fri 14:00–20:00": 1200, "saturday, sun 22-6": 0, "fri-mon 10-11": 50}
	week, err := NewWeek(spans, chicago)
	require.NoError(t, err)
	for at, wantKW := range map[string]float64{
		"2027-01-05T19:59:59Z": 300, "2027-01-05T20:00:00Z": 1200, "2027-01-06T01:59:59Z": 1200, "2027-01-06T02:00:00Z": 300,
		"2027-07-06T19:00:00Z": 1200, // summer time
		"2027-01-09T20:00:00Z": 300, "2027-01-10T16:30:00Z": 50, "2027-01-12T16:30:00Z": 300,
		"2027-01-10T08:00:00Z": 0, "2027-01-11T11:00:00Z": 0, "2027-01-09T08:00:00Z": 300,
	} {
		moment, err := time.Parse(time.RFC3339, at)
		require.NoError(t, err)
		assert.Equal(t, wantKW, week.KW(moment), at)
	}
	assert.Equal(t, 1200.0, week.MostKW())
}

func TestBadSpansAreNamed(t *testing.T) {
	for _, span := range []string{"", "weekdays", "mo 1-2", "14", "14-14", "14-25", "14:30-15:00", "mon-", "2pm-8pm"} {
		_, err := NewWeek(map[string]float64{span: 1}, time.UTC)
		assert.ErrorContains(t, err, "is not a span of the week", span)
	}
	_, err := NewWeek(map[string]float64{"sun 23-2": 1, "mon": 2}, time.UTC)
	assert.ErrorContains(t, err, `"mon" and "sun 23-2" both have Monday at 00:00`)
	_, err = NewWeek(map[string]float64{"mon": -1}, time.UTC)
	assert.ErrorContains(t, err, `"mon" is -1`)
}
