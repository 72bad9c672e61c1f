package membership

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestARecoveredRosterOpensWithTheAddressesThatGatesHaveNow(t *testing.T) {
	s := newSite(t)
	s.startGate("a", "pods", 1)
	s.run(1)
	s.elect()
	moved := s.startGate("a", "pods", 1)
	moved.Address, moved.gate.Address = "a:2", "a:2"
	assert.False(t, s.Located(s.nowS, s.Open(s.nowS, 2, 8, nil)), "it has not been heard")
	assert.True(t, s.Located(s.nowS+LiveS, s.Open(s.nowS, 2, 8, nil)), "it may be gone")
	s.Hear(s.nowS, moved.Report)
	assert.False(t, s.Located(s.nowS, s.Open(s.nowS, 2, 8, nil)), "its declaration has yet to come")
	change := s.Open(s.nowS, 2, 8, []Gate{{plan.Member{Gate: moved.gate}, moved.Process}})
	assert.True(t, s.Located(s.nowS, change))
	s.apply(change)
	assert.Equal(t, "a:2", s.member("a").Address)
}
