package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

func TestASurgeSendsAPeerNoMoreThanItHasLeased(t *testing.T) {
	s := newPeeredSite()
	arrive := func(times float32, charges ...report.Charge) {
		s.router = &report.Router{Name: "router", Fleet: &report.Fleet{Charges: charges, Arrivals: []report.Arrivals{
			{Class: "large", Where: report.Movable, Requests: times, PromptTokens: 1e3 * times, PrefillTokens: 1e3 * times, AnswerTokens: 300 * times},
		}}}
	}
	arrive(1)
	s.run(40)
	half := s.Asks(s.nowS)[0].Pools[0].Load.Times(0.5)
	profile := s.roster.Members[0].Instances[0].Profile

	const surge, forS = 8, 20
	sentS := 0.0
	for untilS := s.nowS + forS; s.nowS < untilS; {
		s.Granted(s.nowS, "east-1", &lease.Grant{SentS: s.nowS, ForS: lease.TermS, Pools: []lease.Room{{Pool: fleet.Large, Load: half}}})
		s.run(plan.PeriodS)
		require.Contains(t, s.last.Plan.Away, fleet.Large)
		all := s.last.Plan.Away[fleet.Large].Leases[0].Allowance.NewS
		arrive(surge, report.Charge{Lease: report.Lease{Site: "east-1", Pool: fleet.Large}, Work: plan.Work{NewS: all}})
		sentS += float64(all)
	}
	assert.InDelta(t, forS+1, sentS/half.WorkS(&profile), 1, "the whole rate, and a burst of at most 2 s")
}
