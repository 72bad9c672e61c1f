package router

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestWriteNowGivesUpOnAFullSocketAndKeepsTheOrder(t *testing.T) {
	issuer := httptest.NewTLSServer(nil) // for its certificate, and the client that trusts it
	defer issuer.Close()
	n, err := node.NewStandalone(node.Flags{LogLevel: "error"}, 1)
	require.NoError(t, err)
	n.PublicTLS = issuer.TLS
	full := make(chan []byte)
	n.Mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		c, sent := newClient(w, r), []byte("first")
		c.stream = true
		defer c.finish(nil)
		c.write(sent, false)
		for number := 0; len(sent) < 64<<20; number++ {
			piece := fmt.Appendf(nil, "%999d", number)
			if !c.writeNow(piece) {
				break
			}
			sent = append(sent, piece...)
		}
		full <- sent
		c.write([]byte("last"), true)
	})
	listener, err := node.Listen(t.Context(), "test", "")
	require.NoError(t, err)
	go func() { _ = n.ServeOn(t.Context(), listener) }()

	response, err := issuer.Client().Get("https://" + listener.Addr().String())
	require.NoError(t, err)
	sent := <-full
	assert.Greater(t, len(sent), 1000)
	assert.Less(t, len(sent), 64<<20, "more than any socket holds")
	got, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	assert.True(t, bytes.Equal(append(sent, "last"...), got))
}

func TestOnlyQuietStreamsGetHeartbeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all heartbeats
		key := "k"
		open := func(stream bool) (*client, *bytes.Buffer) {
			w := httptest.NewRecorder()
			c := newClient(w, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil))
			c.request.Header.Set(chat.HeaderIdempotencyKey, key)
			c.stream = stream
			all.start(c)
			return c, w.Body
		}
		_, waiting := open(true)
		paused, quiet := open(true)
		talker, talked := open(true)
		_, whole := open(false)
		stopped, ended := open(true)
		key = ""
		unkeyed, rarely := open(true)
		for _, c := range []*client{paused, stopped, unkeyed} {
			c.write([]byte("."), false)
		}
		all.stop(stopped)
		for beat := range statusBeats {
			assert.Zero(t, waiting.Len(), "the status must wait for the engine")
			assert.Equal(t, "."+strings.Repeat(chat.Heartbeat, beat/heartbeatBeats), quiet.String())
			assert.Equal(t, "."+strings.Repeat(chat.Heartbeat, beat/unkeyedBeats), rarely.String())
			talker.write([]byte("."), false)
			all.beat(func() {})
			synctest.Wait()
		}
		assert.Equal(t, chat.Heartbeat, waiting.String())
		assert.NotContains(t, talked.String(), chat.Heartbeat)
		assert.Zero(t, whole.Len())
		assert.Equal(t, ".", ended.String())
	})
}
