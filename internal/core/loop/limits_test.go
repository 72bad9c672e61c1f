package loop_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

func TestANewLeaderThatHearsSomeGatesKeepsNoOverdueStatusWaiting(t *testing.T) {
	s, l := newSite(t), newLoop()
	s.heard = 3
	s.run(l, leads(2), 0.1)
	l.LastPlanned(s.nowS, s.nowS-1.6)
	state := s.run(l, leads(2), 0.4)
	knownbug.Expect(t, "C7", func(t knownbug.T) { assert.Equal(t, loop.Leading, state, "no status for 2 s") })
}
