package membership

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestAnElectionDoesNotBeginTheHoldOfCallersKeysAgain(t *testing.T) {
	for unledS, resumes := range map[float64]bool{2: true, 2 * electionS: false} {
		s := newSite(t)
		s.startGate("a", "", 1)
		old := s.start(RoleRouter, "old")
		old.About.LedgerRoster = false
		s.run(5)
		s.silence(old)
		s.run(KeysHeldS / 2)
		last := plan.Held{Plan: &plan.Plan{NoOldRouterS: s.NoOldRouterS(s.nowS)}, MadeAtS: s.nowS}
		s.run(unledS)
		s.elect()
		s.ResumeHold(last)
		s.run(KeysHeldS/2 - unledS - 1)
		assert.False(t, s.record.KeysAllowed())
		s.run(2)
		assert.Equal(t, resumes, s.record.KeysAllowed(), "after %v s with no leader", unledS)
	}
}

func TestCallersKeysStayHeldWhileAnOldRouterMayBeCutOffWithMostGates(t *testing.T) {
	for cutOff, held := range map[int]bool{2: false, 3: true} {
		s := newSite(t)
		gates := s.startGates("gate", 5)
		s.start(RoleRouter, "new-0")
		s.start(RoleRouter, "new-1")
		old := s.start(RoleRouter, "old")
		old.About.LedgerRoster = false
		s.run(5)
		s.silence(append(gates[:cutOff:cutOff], old)...)
		s.run(5 * KeysHeldS)
		assert.Equal(t, held, !s.record.KeysAllowed(), "with %d gates", cutOff)
		s.resume(gates[:cutOff]...)
		s.run(KeysHeldS - 2)
		assert.Equal(t, held, !s.record.KeysAllowed(), "its last answers must lapse")
		s.run(4)
		assert.True(t, s.record.KeysAllowed())
	}
}
