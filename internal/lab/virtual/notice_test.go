//go:build long

package virtual_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

func TestNoticeGivesACutThatASurpriseCannot(t *testing.T) {
	t.Parallel()
	const startS, cutKW = 400, 18
	s, seen := load(t, "larkspur-peak", 0.02), &witness{}
	s.Traffic.Rate, s.DurationS = s.Traffic.Rate/10, startS+60
	s.Traffic.OutputTokens.Mean, s.Traffic.OutputTokens.Max = 3000, 6000
	s.Events = []scenario.Event{{AtS: 100, Curtail: &scenario.Command{CutKW: cutKW, ForS: 60, StartInS: startS - 100}}}
	require.NoError(t, s.Complete())
	report, err := virtual.Run(t.Context(), s, virtual.Options{Sink: seen})
	require.NoError(t, err)
	assert.True(t, report.Passed, report.Summary())
	assert.Zero(t, report.Commands[0].T90S)
	assert.GreaterOrEqual(t, report.Commands[0].MeanKW, float64(cutKW))

	began := slices.IndexFunc(seen.statuses, func(status record.Status) bool { return status.CommandID != "" })
	before := seen.statuses[began-1]
	assert.Less(t, before.AvailableKW, float64(cutKW))
	assert.InDelta(t, startS-70, before.AtS, 55, "it begins about an answer's length ahead")
	assert.InEpsilon(t, seen.meanKW(before.AtS-30, before.AtS), seen.statuses[began].BaselineKW, 0.02)
}

// On a few instances the margin for noise is more than all that could be cut, so no cut is sure even with notice.
func TestACutBeginsAheadThoughNoPartOfItIsSure(t *testing.T) {
	t.Parallel()
	const startS = 200
	s, seen := load(t, "larkspur-peak", 0.002), &witness{}
	s.Traffic.Rate, s.DurationS = s.Traffic.Rate/2, startS+20
	s.Events = []scenario.Event{{AtS: 60, Curtail: &scenario.Command{CutKW: 5, ForS: 20, StartInS: startS - 60}}}
	require.NoError(t, s.Complete())
	_, err := virtual.Run(t.Context(), s, virtual.Options{Sink: seen})
	require.NoError(t, err)

	began := slices.IndexFunc(seen.statuses, func(status record.Status) bool { return status.CommandID != "" })
	require.Positive(t, began)
	require.Zero(t, seen.statuses[began-1].AvailableKW)
	assert.InDelta(t, startS-55, seen.statuses[began].AtS, 45, "answers must end, and the cooling begin to follow")
}
