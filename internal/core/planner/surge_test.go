package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

func TestASurgeSendsAPeerNoMoreThanItHasLeased(t *testing.T) {
	s := newPeeredSite()
	arrive := func(times float32) {
		s.router = &report.Router{Name: "router", Fleet: &report.Fleet{Arrivals: []report.Arrivals{
			{Class: "large", Where: report.Movable, Requests: times, PromptTokens: 1e3 * times, PrefillTokens: 1e3 * times, AnswerTokens: 300 * times},
		}}}
	}
	leasedShare := func() float32 {
		require.Contains(t, s.last.Plan.Away, fleet.Large)
		return s.last.Plan.Away[fleet.Large].Leases[0].Share
	}
	arrive(1)
	s.run(40)
	half := s.Asks(s.nowS)[0].Pools[0].Load.Times(0.5)
	s.Granted(s.nowS, "east-1", &lease.Grant{SentS: s.nowS, ForS: lease.TermS, Pools: []lease.Room{{Pool: fleet.Large, Load: half}}})
	s.run(1)
	require.InDelta(t, 0.5, leasedShare(), 0.1)

	const surge = 8
	arrive(surge)
	s.run(1)
	knownbug.Expect(t, "X6201", func(t knownbug.T) { assert.Less(t, surge*leasedShare(), float32(1.25*0.5)) })
}
