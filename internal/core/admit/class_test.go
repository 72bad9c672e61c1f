package admit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/profiles"
)

func TestAnEditOfAClassIsOnlyForNewRequests(t *testing.T) {
	narrowed := fleet.DefaultClasses()
	narrowed.Named("flex").Pools = []fleet.Pool{fleet.Small}
	live, err := fleet.DefaultClasses().Succeed(narrowed, func(fleet.ClassID) bool { return false })
	require.NoError(t, err)
	for name, table := range map[string]fleet.Classes{
		"a pool is taken out": live, "and the gate has restarted": narrowed, "it has never had the class": fleet.DefaultClasses()[:2],
	} {
		r := newRig(plan.Open, 0)
		r.Account = admit.New(profiles.Larkspur(fleet.Large), fleet.Large, table)
		assert.Equal(t, fleet.RefusedModel, r.refusal(admit.Proposal{Class: "flex"}), name)
		assert.Equal(t, fleet.Admitted, r.refusal(admit.Proposal{Class: "flex", Recovery: true}), name)
	}
}
