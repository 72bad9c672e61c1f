//go:build long

package offer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/timetext"
)

func TestADayWhoseClocksSkipMidnightHasBids(t *testing.T) {
	zone, err := timetext.ParseZone("America/Santiago")
	require.NoError(t, err)
	bids := nextDay([]Hour{{Start: time.Date(2027, 9, 4, 17, 0, 0, 0, zone)}}, time.Time{})
	require.Len(t, bids, 1)
	assert.Equal(t, "2027-09-05T17:00:00-03:00", bids[0].Start.Format(time.RFC3339))
}
