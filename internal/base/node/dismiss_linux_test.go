package node

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A node closes a connection only once its reply is acknowledged. Clients delay that by 40 ms, in which a busy one sends its next request.
func TestAConnectionEndsWithItsLastReplyThoughTheClientIsSlowToAcknowledge(t *testing.T) {
	const request = "GET / HTTP/1.1\r\nHost: node\r\n\r\n"
	n, err := NewStandalone(Flags{LogLevel: "error"}, 1)
	require.NoError(t, err)
	end := make(chan struct{})
	n.Mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		_ = http.NewResponseController(w).Flush()
		<-end
	})
	listener, err := Listen(t.Context(), "test", "")
	require.NoError(t, err)
	go func() { _ = n.ServeOn(t.Context(), listener) }()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	_, err = io.WriteString(client, request)
	require.NoError(t, err)
	replies := bufio.NewReader(client)
	response, err := http.ReadResponse(replies, nil)
	require.NoError(t, err)
	defer response.Body.Close()

	n.CloseIdle()
	raw, err := client.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(fd uintptr) {
		assert.NoError(t, unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0))
	}))
	close(end)
	_, err = io.ReadAll(response.Body)
	require.NoError(t, err)

	_, _ = io.WriteString(client, request) // it may fail already
	next, _ := replies.ReadString('\n')
	assert.Empty(t, next)
}
