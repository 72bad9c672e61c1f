package node

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestPromptsEarnNoReserve(t *testing.T) {
	const mb = 1 << 20
	reserveMB := func(liveMB uint64) float64 {
		return float64(gcPercent(heap{liveMB * mb, 30 * mb, 10 * mb, 0})) / 100 * float64(liveMB+10)
	}
	assert.InDelta(t, 28, reserveMB(60), 1)
	assert.InDelta(t, 28, reserveMB(260), 3)
	assert.Equal(t, 100, gcPercent(heap{}), "a small heap is left to Go")
	assert.Equal(t, 199, gcPercent(heap{16 * mb, mb, 0, 400 * mb}), "unless it makes garbage fast")
	assert.Equal(t, 5, gcPercent(heap{10_000 * mb, mb, mb, 0}), "a huge one is not collected without pause")
	assert.Equal(t, 49, gcPercent(heap{800 * mb, 30 * mb, 10 * mb, 400 * mb}), "nor more than once a second")
	assert.Equal(t, 299, gcPercent(heap{60 * mb, 40 * mb, 20 * mb, 64 * mb}), "and less often if there is much to scan")
}

func TestOnlyALargeHeapIsMultiplied(t *testing.T) {
	for liveMB, wantRoomMB := range map[int]float64{4: 12, 6: 12, 10: 12, 108: 300} {
		assert.InEpsilon(t, wantRoomMB, float64(liveMB*voterGCPercent(uint64(liveMB)<<20))/100, 0.01, liveMB)
	}
	assert.Equal(t, 300, voterGCPercent(0), "before the first collection")
}
