package node

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/lobby"
	"github.com/ebbgate/ebbgate/internal/control/raftgroup/grouptest"
)

func TestAChargeLastsUntilTheEndOfAReplyIsTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, err := NewStandalone(Flags{LogLevel: "error"}, 1)
		require.NoError(t, err)
		var released atomic.Bool
		server := n.newServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			defer AfterReply(w, func() { released.Store(true) })
			fmt.Fprint(w, "a short reply")
		}))
		server.Protocols = new(http.Protocols)
		server.Protocols.SetUnencryptedHTTP2(true)
		network := grouptest.NewNetwork(t.Context())
		listener := clients{network.Listen("server"), lobby.New(1<<30, 1<<20), &n.conns}
		go func() { _ = server.Serve(listener) }()
		defer time.Sleep(time.Minute)
		defer server.Close()

		transport := &http.Transport{
			Protocols: server.Protocols, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1},
			Dial: func(_, _ string) (net.Conn, error) { return network.Dialer("client")(t.Context(), "server") },
		}
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://server/", nil)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		time.Sleep(time.Minute)
		assert.False(t, released.Load())
		_, err = io.ReadAll(response.Body)
		require.NoError(t, err)
		time.Sleep(time.Second)
		assert.True(t, released.Load())
	})
}
