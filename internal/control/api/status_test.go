package api_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

func TestStatusGivesTheCommandOfItsFiguresWhileAnotherReplacesIt(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		client := s.Client(s.leader)
		_, err := client.Curtail(t.Context(), cut("a", 100, 600))
		require.NoError(t, err)
		s.Node(s.leader).Stale.Store(&loop.Account{Roster: &plan.Roster{}, Status: planner.Status{State: planner.Holding, CommandID: "a"}})
		_, err = client.Curtail(t.Context(), cut("b", 200, 600))
		require.NoError(t, err)
		status, err := client.Status(t.Context())
		require.NoError(t, err)
		require.NotNil(t, status.Command)
		assert.Equal(t, "a", status.Command.ID)
		assert.Equal(t, command.Replaced, status.Command.Outcome)
	})
}
