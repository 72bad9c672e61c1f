package api_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

func TestRestoredControllersTakeNoChangeWhoeverLeads(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		leader, client := s.Node(s.leader), s.Client(s.Names...)
		offering := planner.Status{State: planner.Normal, AvailableKW: 100, Activity: []planner.Activity{planner.Open}}
		roster := plan.Roster{}.Join(plan.Gate{Name: "m1", Instances: make([]plan.Instance, 1)})
		leader.Stale.Store(&loop.Account{Status: offering, Roster: &roster, LiveRouters: 2, Restored: "m1"})
		status, err := client.Status(t.Context())
		require.NoError(t, err)
		assert.Contains(t, strings.Join(status.Warnings, ""), "ebbgate recover")
		assert.Equal(t, api.Degraded, status.Health.Condition)
		assert.Zero(t, status.AvailableKW)

		time.Sleep(6 * time.Second)
		s.Stop(s.leader) // The next one never hears of that node.
		s.Leader()
		_, err = client.Curtail(t.Context(), cut("a", 100, 100))
		assert.ErrorContains(t, err, "ebbgate recover")
		_, err = client.Cordon(t.Context(), command.Cordon{Selector: "m1"}, false)
		assert.Equal(t, api.Refused, outcomeOf(t, err))
		err = api.Doubt(err)
		assert.Equal(t, api.Unknown, outcomeOf(t, err), "an earlier call may be among what was lost")
		commands, err := client.Commands(t.Context())
		require.NoError(t, err)
		assert.Empty(t, commands)
	})
}

func TestNothingIsOfferedWhileGatesAreOutOfTouch(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		s.Node(s.leader).Stale.Store(&loop.Account{Roster: &plan.Roster{}, Status: planner.Status{
			State: planner.Normal, AvailableKW: 100, AvailableWithNoticeKW: 120, AvailableAfterRackLossKW: 80, OutOfTouch: true,
		}})
		status, err := s.Client(s.Names...).Status(t.Context())
		require.NoError(t, err)
		assert.Zero(t, status.AvailableKW+status.AvailableWithNoticeKW+status.AvailableAfterRackLossKW)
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

func TestACommandThatTheRecordHasLostIsRecordedOnItsFirstBaseline(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		s.Node(s.leader).Stale.Store(&loop.Account{Lost: loop.LostBaselines{"a": {KW: 7777, Measured: true}}})
		result, err := s.Client(s.Names...).Curtail(t.Context(), cut("a", 100, 100))
		require.NoError(t, err)
		assert.Equal(t, 7777.0, result.Command.Baseline.KW)
	})
}

// baselineBesideARevivedCutKW follows the last step of a recovery, whose backup had a cut in force.
func (s site) baselineBesideARevivedCutKW(t *testing.T, fresh bool) float64 {
	t.Helper()
	client := s.Client(s.Names...)
	_, err := client.Curtail(t.Context(), cut("morning", 100, 3600))
	require.NoError(t, err)
	_, err = client.Release(t.Context(), "morning")
	require.NoError(t, err)
	s.Node(s.leader).Stale.Store(&loop.Account{Lost: loop.LostBaselines{"peak": {KW: 7777, Measured: true}}})
	peak := cut("peak", 100, 100)
	peak.FreshBaseline = fresh
	result, err := client.Curtail(t.Context(), peak)
	require.NoError(t, err)
	return result.Command.Baseline.KW
}

func TestALostCommandDoesNotInheritFromOneThatABackupRevived(t *testing.T) {
	withSite(t, func(t *testing.T, s site) { assert.Equal(t, 7777.0, s.baselineBesideARevivedCutKW(t, false)) })
}

func TestALostCommandWithAFreshBaselineGetsItsFirstOne(t *testing.T) {
	withSite(t, func(t *testing.T, s site) { assert.Equal(t, 7777.0, s.baselineBesideARevivedCutKW(t, true)) })
}
