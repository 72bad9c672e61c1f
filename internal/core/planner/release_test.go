package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAReleaseStaysUnderACeilingThatGrownTrafficWouldBreak(t *testing.T) {
	s := newSite()
	s.perTick = 2
	s.run(60)
	s.command(20, 40)
	ceilingKW := s.order.BaselineKW + 15
	s.order.ReleaseToKW = ceilingKW
	s.run(10)
	s.perTick = 20
	s.run(30)
	for range 58 {
		s.run(1)
		require.LessOrEqual(t, s.trueKW(), ceilingKW+busyKW, "at %.0f s", s.nowS)
	}
	assert.InDelta(t, ceilingKW, s.trueKW(), 5, "the release uses the room that it has")
	s.run(10)
	assert.Greater(t, s.trueKW(), ceilingKW+20, "left alone, the traffic draws more")
}
