package traffic

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/timetext"
)

func TestATracesDatesAreReadInTheZoneThatIsGiven(t *testing.T) {
	chicago, err := timetext.ParseZone("America/Chicago")
	require.NoError(t, err)
	read := func(order string, times ...string) (start time.Time, lastS float64, err error) {
		text := "at_s,class,prompt_tokens,output_tokens\n" + strings.Join(append(times, ""), ",flex,1,1\n")
		stream, err := OpenTrace(saved(t, []byte(text)), 1, nil, 0, Dates{Zone: chicago, Order: order})
		require.NoError(t, err)
		defer stream.Close()
		for a, ok := stream.Next(); ok; a, ok = stream.Next() {
			lastS = a.AtS
		}
		return stream.Start().UTC(), lastS, stream.Err()
	}
	for order, times := range map[string][]string{
		"":    {"2026-11-01 01:59:59", "2026-11-01 01:00:00.5"},
		"mdy": {"11/1/2026 1:59:59 AM", "11/1/2026 1:00:00.5 AM"},
		"dmy": {"01/11/2026 01:59:59 CDT", "01/11/2026 01:00:00.5 CST"},
	} {
		start, lastS, err := read(order, times...)
		require.NoError(t, err, order)
		assert.Equal(t, time.Date(2026, 11, 1, 6, 59, 59, 0, time.UTC), start, order)
		assert.Equal(t, 1.5, lastS, "the clocks went back")
	}
	for cause, times := range map[string][]string{
		"--date-order":     {"11/1/2026 1:59:59"},
		"with its seconds": {"2026-11-01 01:59"},
		"count of days":    {"46402.70833", "46402.75"},
	} {
		_, _, err := read("", times...)
		assert.ErrorContains(t, err, cause)
	}
}
