package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"

	"github.com/ebbgate/ebbgate/internal/base/clock"
)

const (
	// Garbage may grow to reserveShare of what a collection must scan, or leastReserveBytes if that is more.
	reserveShare      = 0.7
	leastReserveBytes = 8 << 20
	reservePeriodS    = 0.5
	// Scanning scannedBytesPerS takes about a twentieth of a core. To keep to that, garbage may grow to mostBusyShare of what is scanned.
	scannedBytesPerS = 16 << 20
	mostBusyShare    = 4
)

// LimitGarbage sets GOGC until ctx ends. Go lets garbage grow in proportion to the whole heap. But a router's or a gate's heap is
// mostly prompts and buffers, which cost nothing to scan, so here only the scanned bytes count. Long prompts make garbage
// fast, so at least one second's allocation is always allowed.
func LimitGarbage(ctx context.Context, clk clock.Clock) { paceCollector(ctx, clk, gcPercent) }

// heap is what the collector's pace is chosen by.
type heap struct {
	liveBytes, pointerBytes, stackBytes uint64
	allocatedBytesPerS                  float64
}

// AllowGarbage trades memory for fewer collections until ctx ends: a leader's
// reports are all garbage, and a collection slows any plan that it overlaps.
func AllowGarbage(ctx context.Context) {
	paceCollector(ctx, clock.New(1), func(h heap) int { return voterGCPercent(h.liveBytes) })
}

// paceCollector keeps GOGC at what choose returns, unless the environment sets it.
func paceCollector(ctx context.Context, clk clock.Clock, choose func(heap) int) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/heap/allocs:bytes"},
	}
	current, allocatedBytes := 100, uint64(0)
	clk.Every(ctx, reservePeriodS*clk.Scale(), func() {
		metrics.Read(samples)
		percent := choose(heap{
			liveBytes: samples[0].Value.Uint64(), pointerBytes: samples[1].Value.Uint64(), stackBytes: samples[2].Value.Uint64(),
			allocatedBytesPerS: float64(samples[3].Value.Uint64()-allocatedBytes) / reservePeriodS,
		})
		allocatedBytes = samples[3].Value.Uint64()
		// A change stops the world, so small ones are left out.
		if 10*max(percent-current, current-percent) > current {
			debug.SetGCPercent(percent)
			current = percent
		}
	})
}

// voterGCPercent multiplies only the heap that grows with the site. The rest is buffers
// that come and go with elections, and would swing a small site's memory by half.
func voterGCPercent(liveBytes uint64) int {
	const bufferBytes, leastRoomBytes, factor = 8 << 20, 12 << 20, 3
	live := max(float64(liveBytes), leastRoomBytes/factor)
	return int(100 * max(factor*(live-bufferBytes), leastRoomBytes) / live)
}

func gcPercent(h heap) int {
	scannedBytes := float64(h.pointerBytes + h.stackBytes)
	busyBytes := min(h.allocatedBytesPerS*scannedBytes/scannedBytesPerS, mostBusyShare*scannedBytes)
	reserveBytes := max(reserveShare*scannedBytes, h.allocatedBytesPerS, busyBytes, leastReserveBytes)
	liveBytes := float64(h.liveBytes + h.stackBytes + 1)
	// At Go's own pace, a small heap would be collected after every few long prompts. Go takes no heap for less than leastLiveBytes.
	const leastLiveBytes, roomBytes = 4 << 20, 32 << 20
	most := min(max(100*max(min(h.allocatedBytesPerS, roomBytes), busyBytes)/max(liveBytes, leastLiveBytes), 100), 400)
	return int(min(max(100*reserveBytes/liveBytes, 5), most))
}
