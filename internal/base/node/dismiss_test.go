package node

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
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

// Python's httpcore sends a whole body before it looks at the reply, and fails or hangs if the stream is reset meanwhile.
func TestAClientThatFailsAtAResetMaySendAllOfARefusedBody(t *testing.T) {
	for _, identity := range [][]string{{"user-agent", "OpenAI/Python 2.29.0"}, {"user-agent", "my-app/1", "x-stainless-lang", "python"}} {
		synctest.Test(t, func(t *testing.T) {
			dial, _ := serveInMemory(t, 1<<30)
			conn := withSendBuffer(t, dial())
			_, _ = io.WriteString(conn, http2.ClientPreface)
			var block bytes.Buffer
			fields := hpack.NewEncoder(&block)
			for field := range slices.Chunk(append([]string{":method", "POST", ":scheme", "http", ":path", "/explain"}, identity...), 2) {
				require.NoError(t, fields.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
			}
			out, in := http2.NewFramer(conn, nil), http2.NewFramer(nil, conn)
			var resets, ends atomic.Int32
			go func() {
				for frame, err := in.ReadFrame(); err == nil; frame, err = in.ReadFrame() {
					if data, ok := frame.(*http2.DataFrame); ok && data.StreamEnded() {
						ends.Add(1)
					} else if frame.Header().Type == http2.FrameRSTStream {
						resets.Add(1)
					}
				}
			}()
			require.NoError(t, out.WriteSettings())
			require.NoError(t, out.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true}))
			for left := 200; left >= 0; left-- {
				require.NoError(t, out.WriteData(1, left == 0, make([]byte, frameBytes)))
				time.Sleep(10 * time.Millisecond)
			}
			assert.Zero(t, resets.Load(), identity)
			assert.EqualValues(t, 1, ends.Load(), identity)
		})
	}
}
