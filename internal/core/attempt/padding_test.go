package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/attempt/peers"
)

// padAfterOutage has four links to the west come back, and pad together on one path that loses nothing.
func padAfterOutage(bitsPerS float64, slowStart bool) (largestBytes int, unusedS float64) {
	const links, tripS = 4, 0.07
	s, padding := newSender(), peers.NewPadding()
	s.Peers.LinkDown(west.Site)
	for padding.Bytes > 0 && padding.Bytes <= 2<<20 {
		queueS := links * 8 * float64(padding.Bytes) / bitsPerS
		tookS := 2*tripS + queueS
		if slowStart && padding.Bytes > largestBytes {
			tookS = max(tookS, 3*tripS)
		}
		largestBytes = padding.Bytes
		s.pingPeers(tripS + queueS)
		padding.Sent(tookS, tripS)
	}
	return largestBytes, s.suspendedS()
}

func TestPaddingGetsNoSoundLinkSuspended(t *testing.T) {
	for _, bitsPerS := range []float64{10e6, 30e6, 100e6, 300e6, 1e9} {
		for _, slowStart := range []bool{false, true} {
			_, unusedS := padAfterOutage(bitsPerS, slowStart)
			assert.Less(t, unusedS, 3.0, "at %g bit/s", bitsPerS)
		}
	}
}

func TestPaddingOpensTheWholeWindowOfAFastPath(t *testing.T) {
	largestBytes, _ := padAfterOutage(10e9, true)
	assert.Equal(t, 2<<20, largestBytes)
}
