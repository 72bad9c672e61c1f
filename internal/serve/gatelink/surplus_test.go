package gatelink

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

func TestALinkThatHasLongBeenIdleIsWatchedAgainOnceItIsUsed(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t)
		client := p.client(t.Context(), p.site.Identity(pki.Router, "router-0"))
		client.Connect(p.gate)
		p.clock.Sleep(t.Context(), 2*dormantTicks*reach.LinkTickS)
		p.listener.mute.Lock()
		defer p.listener.mute.Unlock()
		client.Ask(p.gate, &wire.Attach{}, make(chan struct{}, 1))
		p.clock.Sleep(t.Context(), pastSilenceS)
		assert.True(t, client.Lost(p.gate))
		assert.Zero(t, client.Links())
	})
}

func TestALinkThatWasDialledOnDemandIsClosedOnlyOnceItHasLongBeenIdle(t *testing.T) {
	sockettest.OnFakeTime(t, func(t *testing.T) {
		p := newPair(t)
		client := p.client(t.Context(), p.site.Identity(pki.Router, "router-0"))
		linksAfter := func(forS float64) int {
			p.clock.Sleep(t.Context(), forS)
			return client.Links()
		}
		client.Keep(map[reach.Gate]bool{p.gate: true})
		client.Connect(p.gate)
		assert.Equal(t, 1, linksAfter(110), "it is kept")

		client.Keep(map[reach.Gate]bool{})
		stream, err := client.Call(t.Context(), p.gate, &wire.Attach{}, &wire.Attached{})
		require.NoError(t, err)
		assert.Equal(t, 1, linksAfter(110), "it has a stream")
		stream.Close()
		assert.Equal(t, 1, linksAfter(90))
		assert.Zero(t, linksAfter(20))
		assert.False(t, client.Lost(p.gate))

		_, err = client.Call(t.Context(), p.gate, &wire.Attach{}, &wire.Attached{})
		require.NoError(t, err)
	})
}
