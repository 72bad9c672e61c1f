package router_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

func TestAGateStreamsACallersKeyToOneClientAtATime(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		s := newSite(t, layout{machines: 2, routers: 2, clockScale: 1})
		joined, moved := make(chan struct{}), make(chan struct{})
		s.setScript(func(r run, token int) step {
			if at := slices.Index([]int{5, 10}, token); at >= 0 {
				r.await([]chan struct{}{joined, moved}[at])
			}
			return emit
		})
		first := s.send(ask{key: "k"}).readTo(3)
		twin := *first
		second := s.send(ask{key: "k", router: 1, after: &twin}).readTo(4)
		s.await("the first stream to be closed", func() bool {
			return total(s.routers[0].metrics, "ebbgate_router_recoveries_total", string(fleet.CauseLinkBroken)) > 0
		})
		close(joined)
		require.Len(t, second.readTo(8).tokens(), 8, "the first must not take the run back")
		close(moved)
		second.requireWhole(t, answerTokens)
		first.requireWhole(t, answerTokens)
		assert.Equal(t, first.text, second.text)
		assert.EqualValues(t, 1, s.runs.Load())
		assert.Zero(t, total(s.routers[1].metrics, "ebbgate_router_recoveries_total", string(fleet.CauseLinkBroken)))
	})
}
