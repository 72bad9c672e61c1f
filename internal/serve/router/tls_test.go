package router_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// An HTTP/1.1 stream spools its socket, so each protocol is tried, and twice on one connection.
func TestStreamsAreWholeOverTLSAndKeepTheirConnection(t *testing.T) {
	for _, major := range []int{1, 2} {
		t.Run(fmt.Sprint("HTTP ", major), func(t *testing.T) {
			s := newSite(t, layout{machines: 1})
			s.setScript(func(r run, k int) step {
				if k%4 == 1 {
					s.clock.Sleep(r.Context(), 0.05) // past the join, so that the answer takes several writes
				}
				return emit
			})
			client, listener := s.secure(major == 2)
			for range 2 {
				r := (&reply{ids: map[string]bool{}}).open(client.Do(s.request(ask{})))
				r.requireWhole(t, answerTokens)
				assert.Equal(t, http.StatusOK, r.StatusCode)
				assert.Equal(t, major, r.ProtoMajor)
			}
			listener.mu.Lock()
			defer listener.mu.Unlock()
			assert.Len(t, listener.conns, 1)
		})
	}
}

func TestEachQuietStreamOfAConnectionGetsHeartbeatsAndThenItsRest(t *testing.T) {
	const streams = 8
	s := newSite(t, layout{machines: 1, clockScale: 0.5})
	client, listener := s.secure(true)
	goOn := make(chan struct{})
	s.setScript(func(r run, k int) step {
		if k == 2 {
			select {
			case <-goOn:
			case <-r.Context().Done():
			}
		}
		return emit
	})
	var replies []*bufio.Reader
	for range streams {
		response, err := client.Do(s.request(ask{extra: map[string]any{"stream_interval": 2}})) // which may pause
		require.NoError(t, err)
		defer response.Body.Close()
		replies = append(replies, bufio.NewReader(response.Body))
	}
	for _, reply := range replies {
		for line := ""; line != chat.Heartbeat; {
			var err error
			line, err = reply.ReadString('\n')
			require.NoError(t, err)
		}
	}
	close(goOn)
	for _, reply := range replies {
		rest, err := io.ReadAll(reply)
		require.NoError(t, err)
		assert.Contains(t, string(rest), "data: [DONE]")
	}
	assert.Equal(t, 1, listener.accepted())
}
