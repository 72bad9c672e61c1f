package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// Garbage may grow to reserveShare of what a collection must scan, or leastReserveBytes if that is more.
	reserveShare      = 0.7
	leastReserveBytes = 8 << 20
	reservePeriod     = 500 * time.Millisecond
)

// LimitGarbage keeps the collector's reserve small until ctx ends, unless the environment sets GOGC. Go's reserve is a
// share of the whole heap. A router's is mostly prompts and buffers, which cost nothing to collect, so they earn none.
func LimitGarbage(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	ticker := time.NewTicker(reservePeriod)
	defer ticker.Stop()
	for current := 100; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		metrics.Read(samples)
		percent := gcPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64())
		// A change stops the world, so small ones are left out.
		if 10*max(percent-current, current-percent) > current {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}

func gcPercent(liveBytes, pointerBytes, stackBytes uint64) int {
	reserveBytes := max(reserveShare*float64(pointerBytes+stackBytes), leastReserveBytes)
	return int(min(max(100*reserveBytes/float64(liveBytes+stackBytes+1), 5), 100))
}
