package node

import (
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Go's client dials again exactly when it has had a GOAWAY.
func TestAClientThatFailsAtGoAwayGetsItOnlyWithNoAnswerOpen(t *testing.T) {
	for agent, fragile := range map[string]bool{"OpenAI/Python 1.99": true, "curl/8": false} {
		synctest.Test(t, func(t *testing.T) {
			dial, _ := serveInMemory(t, 1<<30)
			dials := 0
			transport := &http.Transport{Protocols: new(http.Protocols), Dial: func(_, _ string) (net.Conn, error) {
				dials++
				return dial(), nil
			}}
			transport.Protocols.SetUnencryptedHTTP2(true)
			get := func(path string) (finish func()) {
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://server"+path, nil)
				request.Header.Set("User-Agent", agent)
				response, err := transport.RoundTrip(request)
				require.NoError(t, err)
				time.Sleep(time.Second)
				return func() {
					defer response.Body.Close()
					_, err := io.Copy(io.Discard, response.Body)
					assert.NoError(t, err)
				}
			}
			finishAnswer := get("/count?dismiss")
			get("/refuse")()
			get("/refuse")()
			assert.Equal(t, fragile, dials == 1, agent)
			finishAnswer()
			get("/refuse")()
			get("/refuse")()
			assert.Greater(t, dials, 1, agent)
		})
	}
}
