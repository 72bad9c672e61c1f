package cli

import (
	"context"
	"runtime/debug"
	"runtime/metrics"

	"github.com/ebbgate/ebbgate/internal/clock"
)

// voterGCPercent trades memory for fewer collections: a leader's reports are all garbage, and a
// collection slows any plan that it overlaps. Only the heap that grows with the site is multiplied.
// The rest is buffers that come and go with elections, and would swing a small site's memory by half.
func voterGCPercent(liveBytes uint64) int {
	const bufferBytes, leastRoomBytes, factor = 8 << 20, 12 << 20, 3
	live := max(float64(liveBytes), leastRoomBytes/factor)
	return int(100 * max(factor*(live-bufferBytes), leastRoomBytes) / live)
}

// paceCollector keeps GOGC at voterGCPercent until ctx ends.
func paceCollector(ctx context.Context) {
	live, percent := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, 0
	clock.New(1).Every(ctx, 1, func() {
		const slack = 10 // Setting it stops the world.
		metrics.Read(live)
		if next := voterGCPercent(live[0].Value.Uint64()); max(next-percent, percent-next) > slack {
			percent = next
			debug.SetGCPercent(percent)
		}
	})
}
