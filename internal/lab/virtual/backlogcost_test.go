//go:build long

package virtual_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// refusalWatcher is an account that tells of each proposal which its gate refuses.
type refusalWatcher struct {
	*admit.Account
	refused func(nowS float64)
}

func (w *refusalWatcher) Awaits(nowS float64, proposal *admit.Proposal, refusal fleet.Refusal) bool {
	w.refused(nowS)
	return w.Account.Awaits(nowS, proposal, refusal)
}

// Five groups cannot keep up with these jobs. One search for each tick of the 40 routers' queues makes 8,000 proposals a second.
func TestABacklogDoesNotFloodAFullPoolWithProposals(t *testing.T) {
	t.Parallel()
	const fromS, untilS, mostPerS = 15, 25, 16_000
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	refusals := 0
	count := func(nowS float64) {
		if nowS > untilS {
			stop()
		} else if nowS > fromS {
			refusals++
		}
	}
	watched := func(in plan.Instance, classes fleet.Classes) virtual.Account {
		return &refusalWatcher{admit.New(in.Profile, in.Pool, classes), count}
	}
	_, err := virtual.Run(ctx, onGroups(t, "waiting/jobs", 4, 0.02, 2*untilS), virtual.Options{Policy: virtual.Policy{NewAccount: watched}})
	require.ErrorIs(t, err, context.Canceled)
	require.Positive(t, refusals)
	assert.Less(t, refusals/(untilS-fromS), mostPerS)
}
