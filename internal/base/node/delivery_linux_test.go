package node

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// serveLarge serves one reply of so many bytes on a real socket, and counts those that the socket has taken.
func serveLarge(t *testing.T, bytes int) (n *Node, client net.Conn, written *atomic.Int64) {
	n, err := NewStandalone(Flags{LogLevel: "error"}, 1)
	require.NoError(t, err)
	written = new(atomic.Int64)
	n.Mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		for int(written.Load()) < bytes {
			more, err := w.Write(make([]byte, 16<<10))
			if err != nil {
				return
			}
			written.Add(int64(more))
		}
	})
	listener, err := Listen(t.Context(), "test", "")
	require.NoError(t, err)
	go func() { _ = n.ServeOn(t.Context(), listener) }()
	client, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	require.NoError(t, client.(*net.TCPConn).SetReadBuffer(64<<10))
	_, err = io.WriteString(client, "GET / HTTP/1.0\r\n\r\n")
	require.NoError(t, err)
	return n, client, written
}

func TestAWriterMovesOnWithinWhatTheSlowestClientReadsInItsTimeout(t *testing.T) {
	const slowestBytesPerS = 64 << 10 / 30.0
	_, client, written := serveLarge(t, 64<<20)
	var before int64
	require.Eventually(t, func() bool {
		last := before
		before = written.Load()
		return last > 0 && last == before
	}, 10*time.Second, 100*time.Millisecond)
	_, err := io.CopyN(io.Discard, client, int64(slowestBytesPerS*WriteTimeout.Seconds()))
	require.NoError(t, err)
	assert.Eventually(t, func() bool { return written.Load() > before }, 10*time.Second, time.Millisecond)
}

func TestAReplyThatHasEndedReachesAClientThatStillSends(t *testing.T) {
	const bytes = 160 << 10 // more than the client's socket takes, and less than both do
	n, client, written := serveLarge(t, bytes)
	require.Eventually(t, func() bool { return written.Load() == bytes }, 10*time.Second, time.Millisecond)

	briefly, cancel := context.WithTimeout(t.Context(), 4*deliveryStep)
	defer cancel()
	n.AwaitDelivery(briefly)
	assert.Error(t, briefly.Err(), "a stopping node would not have waited")

	_, err := io.WriteString(client, "as a WINDOW_UPDATE would")
	require.NoError(t, err)
	read, _ := io.Copy(io.Discard, client)
	assert.Greater(t, read, int64(bytes))
	n.AwaitDelivery(t.Context())
}
