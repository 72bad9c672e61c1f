package score

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

func TestHitsCountLongTurnsOnceCachesAreWarm(t *testing.T) {
	tally := &cacheTally{run: &record.Run{DurationS: 100}, orders: &orders{}}
	add := func(sentS float64, turn bool, promptTokens, cachedTokens int, firstS float64) {
		request := record.Request{SentS: sentS, Turn: turn, PromptTokens: promptTokens, Outcome: record.Completed}
		request.FirstS = firstS
		tally.add(&request, []engineRun{{cachedTokens: cachedTokens}})
	}
	add(60, false, 50_000, 0, 4)
	assert.Nil(t, tally.report(), "lone requests are no turns")

	add(10, true, 50_000, 0, 4)
	add(60, true, 50_000, 49_000, 0.1)
	add(61, true, 50_000, 26_000, 2)
	add(62, true, 50_000, 25_000, 3)
	add(63, true, 50_000, 0, 4)
	add(64, true, 1000, 500, 0.1)
	report := tally.report()
	require.NotNil(t, report)
	assert.Equal(t, []int{5, 4}, []int{report.Before.Count, report.Before.Long})
	assert.InDelta(t, 0.5, report.Before.LongHitShare, 1e-9)
	assert.InDelta(t, 0.5, report.Before.ReusedShare, 1e-9)
	assert.InDelta(t, 2, report.Before.LongFirstTokenS.P50, 0.01)
}
