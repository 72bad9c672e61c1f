package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyALargeHeapIsMultiplied(t *testing.T) {
	for liveMB, wantRoomMB := range map[int]float64{4: 12, 6: 12, 10: 12, 108: 300} {
		assert.InEpsilon(t, wantRoomMB, float64(liveMB*voterGCPercent(uint64(liveMB)<<20))/100, 0.01, liveMB)
	}
	assert.Equal(t, 300, voterGCPercent(0), "before the first collection")
}
