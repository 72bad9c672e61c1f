//go:build long

package virtual_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

type powerLog struct {
	record.Tee
	samples []record.Power
}

func (l *powerLog) Power(p record.Power) { l.samples = append(l.samples, p) }

func TestFeedsCarryAcceleratorsAndHostsWithoutCooling(t *testing.T) {
	t.Parallel()
	s := load(t, "larkspur-peak", 0.02)
	s.DurationS, s.Events = 20, nil
	s.Feeds = []scenario.Feed{
		{Name: "first", Machines: scenario.MachineRange{End: 5}},
		{Name: "rest", Machines: scenario.MachineRange{First: 5, End: 20}, Meter: true},
		{Name: "all", Machines: scenario.MachineRange{End: 20}},
	}
	require.NoError(t, s.Complete())
	log := &powerLog{}
	_, err := virtual.Run(t.Context(), s, virtual.Options{Sink: log})
	require.NoError(t, err)
	require.NotEmpty(t, log.samples)
	for _, p := range log.samples {
		const hostsKW = 160 * 0.3
		assert.InDelta(t, p.PoolKW[0]+p.PoolKW[1]+hostsKW, p.FeedKW[2], 1e-6)
		assert.InDelta(t, p.FeedKW[2], p.FeedKW[0]+p.FeedKW[1], 1e-6)
		assert.InDelta(t, p.TrueKW, 1.2*p.FeedKW[2], 1e-6)
	}
}

func TestAFeedCountsAWorkerAsOneInstanceBesideGroups(t *testing.T) {
	t.Parallel()
	s := load(t, "larkspur-peak", 0.02)
	s.DurationS, s.Events, s.Fleet.Group, s.Fleet.Prefill = 5, nil, 4, 4
	s.Feeds = []scenario.Feed{{Name: "all", Machines: scenario.MachineRange{End: 20}}}
	require.NoError(t, s.Complete())
	log := &powerLog{}
	_, err := virtual.Run(t.Context(), s, virtual.Options{Sink: log})
	require.NoError(t, err)
	last := log.samples[len(log.samples)-1]
	assert.InDelta(t, last.TrueKW, 1.2*last.FeedKW[0], 1e-6)
}
