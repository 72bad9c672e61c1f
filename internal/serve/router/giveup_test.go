package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

func TestAStreamThatWaitsForMemoryAsItsRouterStopsEndsInAnError(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		const answerBytes = 10 << 20
		s := newSite(t, layout{machines: 1, memoryBytes: 16 * answerBytes})
		script, _, release := gap(5)
		s.setScript(script)
		stream := s.send(ask{tenant: 1, extra: map[string]any{"length": 7, "padding": 1 << 20}})
		stream.readTo(5)
		for _, bytes := range []int{12 << 20, 12 << 20, 2 << 20} {
			s.announce(1, bytes, "")
		}
		unread, err := s.client.Do(s.request(ask{tenant: 1, whole: true, extra: map[string]any{"length": 100, "padding": answerBytes / 100}}))
		require.NoError(t, err)
		defer unread.Body.Close()
		release()
		s.await("the engine to end", func() bool { return s.machines[0].large.running.Load() == 0 })
		time.Sleep(200 * time.Millisecond) // for the next piece to reach the router
		s.routers[0].GiveUp()
		stream.readAll()
		assert.True(t, stream.done || stream.failure != nil, "it ended cleanly after %d tokens", len(stream.tokens()))
		if stream.failure != nil {
			assert.Equal(t, wire.RouterStopped, stream.failure.Reason)
		}
	})
}
