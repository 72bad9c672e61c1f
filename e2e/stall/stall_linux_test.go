package stall

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestProcessesThatShareACoreAreSeenToWait(t *testing.T) {
	var allowed, one unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for core := 0; one.Count() == 0; core++ {
		if allowed.IsSet(core) {
			one.Set(core)
		}
	}
	dir := t.TempDir()
	for range 3 {
		spinner := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
		spinner.Dir = dir
		require.NoError(t, spinner.Start())
		t.Cleanup(func() { _ = spinner.Wait() })
		require.NoError(t, unix.SchedSetaffinity(spinner.Process.Pid, &one))
	}
	assert.Len(t, processesUnder(dir), 3)
	log, from := Watch(t.Context(), dir), time.Now()
	assert.Greater(t, log.Between(from, from.Add(2*time.Second)).Delay, 3*period)
}

func TestOnlyTheStallsOfASpanCountAndShortOnesAreNoLongOne(t *testing.T) {
	log, start := &Log{ended: true}, time.Now()
	at := func(periods int) time.Time { return start.Add(time.Duration(periods)*period + 1) }
	for i, waited := range []time.Duration{period, 0, period / 2, period / 2, period, period, 0, period} {
		log.samples = append(log.samples, sample{start.Add(time.Duration(i+1) * period), waited, 2 * waited})
	}
	assert.Equal(t, Stalls{Delay: 3 * period, Longest: 2 * period, ThreadsWaited: 6 * period}, log.Between(at(1), at(6)))
}
