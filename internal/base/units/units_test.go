package units

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDurationIsReadExactlyOrNotAtAll(t *testing.T) {
	for text, want := range map[string]float64{
		"1d": 86400, "2 hours": 7200, "1 Day and 30mins": 88200, "1w": 604800,
		"2h": 7200, " 2 h ": 7200, "1h30m": 5400, "1 h 30 min": 5400, "1.5h": 5400, "90s": 90, "30ms": 0.03, "0": 0,
	} {
		got, err := DurationS(text)
		require.NoError(t, err, text)
		assert.InDelta(t, want, got, 1e-12, text)
	}
	for text, cause := range map[string]string{
		"1:30": "hours or minutes", "1,5h": "comma", "30": "write 30s, 30m or 30h", "-5m": "negative", "": "not a length",
		"1 30m": "not a length", "1 month": "not a length", "30m s": "not a length",
		"1M": "not a length", "1h30": "not a length", "1e3s": "not a length",
	} {
		_, err := DurationS(text)
		assert.ErrorContains(t, err, cause, text)
	}
}

func TestAPowerMayHaveANoBreakSpace(t *testing.T) {
	kw, err := PowerKW("1.2\u00a0MW")
	require.NoError(t, err)
	assert.Equal(t, 1200.0, kw)
}

func TestInstantNeedsItsZone(t *testing.T) {
	for _, text := range []string{"2027-01-05T17:00Z", " 2027-01-05 17:00 UTC", "2027-01-05 17:00:00 utc", "2027-01-05T11:00-06:00",
		"2027-01-05 11:00 -06:00", "2027-01-05\u00a017:00\u202fUTC"} {
		got, err := Instant(text)
		require.NoError(t, err, text)
		assert.Equal(t, time.Date(2027, 1, 5, 17, 0, 0, 0, time.UTC), got, text)
	}
	for _, text := range []string{"17:00", "2027-01-05 17:00", "2027-01-05 17:00 CST", "2027-01-05 17:00 UTC+2"} {
		_, err := Instant(text)
		assert.ErrorContains(t, err, "with its zone", text)
	}
}
