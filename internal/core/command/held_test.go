package command

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/knownbug"
)

func TestACeilingThatNeedsNoRestKeepsNoMachineOff(t *testing.T) {
	const awakeKW = 5000
	s := newSite(t)
	s.submit(0, cut("capacity", 9000, 8*3600, ceiling))
	s.submit(10, cut("deep", 3000, 590, ceiling))
	require.Equal(t, at(600), s.HeldUntil(at(300), awakeKW))
	s.order(610)
	knownbug.Expect(t, "RS3", func(t knownbug.T) { assert.WithinRange(t, s.HeldUntil(at(610), awakeKW), time.Time{}, at(610)) })
}
