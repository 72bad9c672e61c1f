package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// silenceEveryGate leaves the router a lease, and a fresh plan in which the gates have a role.
func (s *site) silenceEveryGate(role plan.Role) {
	s.SetPlan(plan.Held{MadeAtS: s.nowS, Plan: &plan.Plan{
		Numbering: s.roster.Numbering, Roles: []plan.Role{role, role, role},
		Away: map[fleet.Pool]*plan.Away{fleet.Large: {Leases: []plan.Lease{{Site: east.Site, Share: 1, ForS: 4, Allowance: ample}}}},
	}})
	for _, member := range s.roster.Members {
		s.Avoid(s.nowS, attempt.GateOf(&member), reach.NoReply)
	}
	for range int(5 / reach.TickS) {
		s.Reach.Tick()
	}
}

func TestARouterUsesAPeerWhenTheControllersHearNoGateEither(t *testing.T) {
	for role, site := range map[plan.Role]string{plan.Out: east.Site, plan.Open: ""} {
		s := newSender()
		s.silenceEveryGate(role)
		require.Equal(t, reach.CutOff, s.Reach.Position())
		assert.Equal(t, site, s.begin(anywhere).Site(), "a new request")

		repeat := anywhere
		repeat.Key, repeat.Repeated, repeat.Try = attempt.Key{2}.WithPrivate(true), true, attempt.Try{Call: 1, Number: 2}
		r := &attempt.Request{Spec: repeat}
		r.Class = &fleet.DefaultClasses()[0]
		r.Begin(s.nowS, s.Router, attempt.Progress{Model: &big, Tokens: 5, Handle: attempt.NewHandle("gate-1", 7)})
		r.Unanswered(s.nowS, reach.NoReply)
		for r.State == attempt.Pausing {
			r.Woke(s.nowS)
		}
		assert.Equal(t, site, r.Site(), "an answer whose client resumes")
		assert.Equal(t, site == "", r.End.Outcome == attempt.Interrupted)
	}
}
