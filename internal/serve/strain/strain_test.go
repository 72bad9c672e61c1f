package strain_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/serve/strain"
)

func observe(m *strain.Monitor, count int, lagS float64) {
	for range count {
		m.Observe(lagS)
	}
}

func refusedShare(m *strain.Monitor) (share float64) {
	const draws = 10_000
	for range draws {
		if m.Refuses() {
			share += 1.0 / draws
		}
	}
	return share
}

func TestOnlyLastingLagRefusesAndByDegrees(t *testing.T) {
	m := strain.New(clock.New(1))
	observe(m, 100, 0.001)
	assert.Zero(t, m.DelayS())
	observe(m, 2, 60)
	assert.False(t, m.Strained(), "two pauses, however long")
	assert.Zero(t, refusedShare(m))

	observe(m, 200, 0.02)
	assert.True(t, m.Strained())
	assert.InDelta(t, 0.5, refusedShare(m), 0.05)
	observe(m, 200, 60)
	assert.InDelta(t, 1, refusedShare(m), 1e-6)
	observe(m, 60, 0.001)
	assert.Zero(t, refusedShare(m), "three seconds later")
}

func TestAHostIsCrowdedLongBeforeANodeIsStrained(t *testing.T) {
	m := strain.New(clock.New(1))
	observe(m, 500, 0.001)
	observe(m, 1, 60)
	assert.False(t, m.Crowded(), "one pause")
	for range 20 {
		observe(m, 1, 0.06)
		observe(m, 19, 0.002)
	}
	assert.False(t, m.Strained())
	assert.True(t, m.Crowded())
	observe(m, 200, 0.001)
	assert.False(t, m.Crowded(), "ten seconds later")

	fast := strain.New(clock.New(10))
	observe(fast, 500, 0.001)
	assert.True(t, fast.Crowded())
}

func TestTimeInWhichNothingCouldBeReadDoesNotEndAWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := strain.New(clock.New(1))
		ctx, cancel := m.WithTimeout(t.Context(), 0.5)
		defer cancel()
		time.Sleep(time.Minute)
		require.NoError(t, ctx.Err())
		began := time.Now()
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			m.Observe(0)
		}
		assert.InDelta(t, 0.45, time.Since(began).Seconds(), 0.06)
		assert.ErrorIs(t, context.Cause(ctx), context.DeadlineExceeded)
	})
}

func TestWatchKeepsTheAwakeClockGoing(t *testing.T) {
	m, stop, err := strain.Watch(clock.New(1), prometheus.NewRegistry())
	require.NoError(t, err)
	defer stop()
	require.Eventually(t, func() bool { return m.AwakeS() > 0.3 }, time.Minute, 10*time.Millisecond)
}
