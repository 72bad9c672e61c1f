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
