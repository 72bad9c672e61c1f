package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

func TestALeaderWhosePlansAreOutrankedTakesNoChange(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		leader, client := s.Node(s.leader), s.Client(s.Names...)
		lead, _ := leader.Ledger.Leading()
		leader.Server.Gate(report.Gate{Name: "m2", PlanVersion: plan.Version{Epoch: lead.Epoch, Term: lead.Term, Seq: 99}})
		assert.Empty(t, s.warnings(s.leader))

		leader.Server.Gate(report.Gate{Name: "m1", PlanVersion: plan.Version{Epoch: lead.Epoch, Term: lead.Term + 5}})
		leader.Server.Router(report.Router{Name: "restarted"})
		status, err := client.Status(t.Context())
		require.NoError(t, err)
		assert.Equal(t, api.Degraded, status.Health.Condition)
		assert.Zero(t, status.AvailableKW)
		_, err = client.Curtail(t.Context(), cut("a", 100, 100))
		assert.ErrorContains(t, err, "ebbgate recover")
		_, err = client.Cordon(t.Context(), command.Cordon{Selector: "m1"}, false)
		assert.Equal(t, api.Refused, outcomeOf(t, err))
		assert.Empty(t, s.taken())

		time.Sleep(6 * time.Second) // That node has stopped.
		_, err = client.Curtail(t.Context(), cut("a", 100, 100))
		assert.NoError(t, err)
	})
}

func TestACutIsAcknowledgedOnlyOnceAPlanHasGoneOut(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		leader := s.Node(s.leader)
		leader.Stalled.Store(true)
		code, reply := s.call(s.followers[0], "POST /v1/curtailments", cutA)
		assert.Equal(t, []any{503, "unknown"}, []any{code, reply["outcome"]})
		require.Nil(t, leader.Planned())

		time.AfterFunc(3*time.Second, func() { leader.Stalled.Store(false) })
		_, err := s.Client(s.Names...).Curtail(t.Context(), cut("a", 1200, 7200))
		require.NoError(t, err)
		assert.NotNil(t, leader.Planned())
	})
}
