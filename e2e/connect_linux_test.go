//go:build long

package e2e_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/local"
)

func TestConnectNoticesAClientThatLeavesAfterAStrayLineBreak(t *testing.T) {
	begun, stopped := make(chan struct{}, 8), make(chan struct{}, 8)
	router := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		begun <- struct{}{}
		select {
		case <-r.Context().Done():
			stopped <- struct{}{}
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(router.Close)
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", hostOf(startConnect(t, &local.Process{URL: router.URL})))
	require.NoError(t, err)
	_, err = fmt.Fprint(conn, "POST /v1/chat/completions HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n{}")
	require.NoError(t, err)
	<-begun
	_, err = fmt.Fprint(conn, "\r\n")
	require.NoError(t, err)
	require.NoError(t, conn.Close())
	select {
	case <-stopped:
	case <-time.After(10 * time.Second):
		t.Fatal("the answer goes on")
	}
}

func TestAKilledConnectResetsAnHTTP10Stream(t *testing.T) {
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, _ = io.Copy(io.Discard, r.Body); r.Method == http.MethodPost {
			w.Header().Set("Content-Type", "text/event-stream")
			fmt.Fprint(w, "data: {}\n\n")
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		}
	}))
	t.Cleanup(router.Close)
	cmd, url := runConnect(t, router.URL)
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", hostOf(url))
	require.NoError(t, err)
	defer conn.Close()
	_, err = fmt.Fprint(conn, "POST /v1/chat/completions HTTP/1.0\r\nContent-Length: 2\r\n\r\n{}")
	require.NoError(t, err)
	_, err = conn.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, cmd.Process.Kill())
	_, err = io.ReadAll(conn)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
