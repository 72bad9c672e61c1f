package planner

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRadixSortAgreesWithComparing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var scratch []uint64
	for _, count := range []int{0, 1, 900, 40} {
		keys := make([]uint64, count)
		for at := range keys {
			keys[at] = uint64(random.Uint32()&0x81818181)<<32 | uint64(at) // so that there are ties
		}
		want := slices.Sorted(slices.Values(keys))
		scratch = sortByHighHalf(keys, scratch)
		require.True(t, slices.Equal(want, keys))
	}
}
