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
	s.Hear(s.nowS, moved.Report)
	s.apply(s.Open(s.nowS, 2, 8, []Gate{{plan.Member{Gate: moved.gate}, moved.Process}}))
	assert.Equal(t, "a:2", s.member("a").Address)
}
