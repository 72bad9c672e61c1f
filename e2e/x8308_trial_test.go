package e2e_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/api"
	commands "github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/lab/local"
	"github.com/ebbgate/ebbgate/internal/lab/netfault"
)

func TestASiteOf060BesideASilentOneHoldsWhatWasAcknowledged(t *testing.T) {
	for _, name := range []string{"cancelled", "not cancelled", "cancelled and heard late", "released at 0.6.0"} {
		t.Run(name, func(t *testing.T) {
			program, _ := mixedReleases(t, "EBBGATE_RELEASE_0_6_0")
			f := startTwoAreas(t, 1, func(o *local.SitesOptions) { o.Sites[1].Binary = program })
			east, old := operatorOf(f.east, f.east.Controllers...), operatorOf(f.other, f.other.Controllers...)
			peakAt060 := func() (outcome commands.Outcome) {
				held, _ := old.Commands(t.Context())
				for _, c := range held {
					if c.Origin.ID == "peak" {
						outcome = c.Outcome
					}
				}
				return outcome
			}
			_, err := east.Curtail(t.Context(), southCut("peak", 4))
			require.NoError(t, err)
			light := southCut("light", 1)
			light.Replaces, light.StartAt = "peak", time.Now().Add(12*time.Second)
			if name == "cancelled and heard late" {
				light.ForS = 5
			}
			_, err = east.Curtail(t.Context(), light)
			require.NoError(t, err)
			f.await("south-1 has both parts", func(view api.Fleet) bool { return len(view.Commands) == 2 })
			time.Sleep(3 * time.Second)
			cutOff := func(site string, rest ...string) func() {
				return f.network.Apply(&netfault.Rule{From: []string{site}, To: rest, Block: true}, &netfault.Rule{From: rest, To: []string{site}, Block: true})
			}
			heal := cutOff("south-1", "south-2", "east-1")
			if name == "cancelled" || name == "cancelled and heard late" {
				cancelled, err := f.client().Release(t.Context(), "light")
				require.NoError(t, err)
				require.Equal(t, commands.Cancelled, cancelled.Outcome)
			}
			time.Sleep(time.Until(light.StartAt) + 15*time.Second)
			want := commands.Active
			switch name {
			case "not cancelled":
				want = commands.Replaced
			case "released at 0.6.0":
				cutOff("east-1", "south-2")
				_, err = old.Release(t.Context(), "light")
				t.Log("release: ", err)
				time.Sleep(10 * time.Second)
				want = commands.Replaced
			default:
				heal()
				time.Sleep(15 * time.Second)
			}
			status, _ := old.Status(t.Context())
			t.Log(status.State, status.CommandID, status.TargetKW)
			assert.Equal(t, want, peakAt060())
		})
	}
}
