package place

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestAfterASilentGateASearchAsksOneThatHasRepliedSince(t *testing.T) {
	for seed := range uint64(10) {
		placer, _ := site(seed, 200, plan.Open)
		ask := func(search *Search, atS float64) Candidate {
			candidate, ok := search.Next(atS)
			require.True(t, ok)
			return candidate
		}
		search, other := placer.Begin(nowS, Request{Class: large}), placer.Begin(nowS, Request{Class: large})
		silent, alive := ask(search, nowS), ask(other, nowS+0.1)
		if silent.Member == alive.Member {
			continue
		}
		other.Heard(nowS+0.1, alive, fleet.Admitted, 1)
		search.Heard(nowS+0.15, silent, fleet.RefusedDown, plan.FullLoad)
		next := ask(search, nowS+0.15)
		assert.Equal(t, alive.Member.Name, next.Member.Name)

		search.Heard(nowS+0.15, next, fleet.RefusedBatch, plan.FullLoad)
		assert.False(t, ask(search, nowS+0.15).Overflow, "the other open instances come before any that is closed")
	}
}
