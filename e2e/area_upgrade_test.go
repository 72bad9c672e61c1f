//go:build long

package e2e_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/core/area"
	commands "github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
)

func TestASiteOfTheLastReleaseTakesItsPartBackWhenAReplacementProvesCancelled(t *testing.T) {
	program, _ := mixedReleases(t, "EBBGATE_PREVIOUS_RELEASE")
	f := startTwoAreas(t, 1, func(o *local.SitesOptions) { o.Sites[1].Binary = program })
	east := operatorOf(f.east, f.east.Controllers...)
	outcomeAtOldSite := func(id string) commands.Outcome {
		held, _ := operatorOf(f.other, f.other.Controllers...).Commands(t.Context())
		outcome := commands.Outcome("")
		for _, c := range held {
			if c.Origin.ID == id {
				outcome = c.Outcome
			}
		}
		return outcome
	}
	_, err := east.Curtail(t.Context(), southCut("peak", 4))
	require.NoError(t, err)
	light := southCut("light", 1)
	light.Replaces, light.StartAt = "peak", time.Now().Add(12*time.Second)
	_, err = east.Curtail(t.Context(), light)
	require.NoError(t, err)
	f.await("south-1 has both parts", func(view api.Fleet) bool { return len(view.Commands) == 2 })

	one, rest := []string{"south-1"}, []string{"south-2", "east-1"}
	heal := f.network.Apply(&netfault.Rule{From: one, To: rest, Block: true}, &netfault.Rule{From: rest, To: one, Block: true})
	cancelled, err := f.client().Release(t.Context(), "light")
	require.NoError(t, err)
	if cancelled.Outcome != commands.Cancelled {
		t.Skip("the host was too slow to cancel the replacement before its start")
	}
	require.Eventually(t, func() bool { return outcomeAtOldSite("peak") == commands.Replaced }, patience, poll)
	heal()
	require.Eventually(t, func() bool { return outcomeAtOldSite("light") == commands.Released }, patience, poll)

	// Whatever becomes of that part, the giver must not take it for held when it is not.
	var part area.PartStanding
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		view, err := east.Fleet(t.Context())
		require.NoError(c, err)
		require.Len(c, view.Commands, 1)
		require.Equal(c, "peak", view.Commands[0].Command.ID)
		parts := view.Commands[0].Parts
		part = parts[slices.IndexFunc(parts, func(p area.PartStanding) bool { return p.Site == "south-2" })]
		assert.True(c, part.Confirmed || part.ShortfallKW >= part.KW && part.Outcome == commands.Replaced, "%+v", part)
	}, patience, poll)
	require.Eventually(t, func() bool { return outcomeAtOldSite("peak") == commands.Active }, patience, poll)
}
