package command

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestACeilingThatNeedsNoRestDoesNotProlongADeeperOnesRests(t *testing.T) {
	const awakeKW = 5000
	s := newSite(t)
	s.submit(0, cut("capacity", 9000, 8*3600, ceiling))
	s.submit(10, cut("deep", 3000, 590, ceiling))
	assert.Equal(t, at(600), s.HeldUntil(at(300), awakeKW))
}
