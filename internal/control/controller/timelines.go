package controller

import (
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/timeline"
)

// noteSent gives the commands' timelines a plan that began to go out at atS.
func (s *site) noteSent(atS float64, decision *loop.Decision) {
	account := &decision.Account
	s.timelines.Sent(timeline.Sent{
		AtS: atS, At: s.commands.Now().Add(s.clock.Real(atS - s.clock.NowS())), ClockScale: s.clock.Scale(), Leader: s.name,
		Plan: decision.Plan, Roster: account.Roster, Loads: decision.Loads, State: account.State,
		Gates: len(account.Roster.Members) - len(account.DeadGates), Routers: account.LiveRouters,
	})
}

// Recorded implements api.Timelines.
func (s *site) Recorded(id string, path timeline.Path) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timelines.Recorded(id, path)
}

// Timeline implements api.Timelines.
func (s *site) Timeline(id string) (found *timeline.Timeline) {
	s.whilePlanning(func() { found = s.timelines.Timeline(id, s.clock.Scale()) })
	return found
}
