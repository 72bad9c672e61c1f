package router_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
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
