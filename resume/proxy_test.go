package resume_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/resume"
)

// A client that shuts only its sending side cancels its request, and can still read the reply.
func TestTheProxyGivesNoRefusalOnceWorkMayHaveBegun(t *testing.T) {
	ctx, halfClose := context.WithCancel(t.Context())
	defer halfClose()
	transport, err := resume.New(resume.Config{Routers: []string{"http://r0"}, Notice: time.Hour, Base: scripted(func(request *http.Request) (*http.Response, error) {
		arrive(request)
		halfClose()
		return nil, context.Canceled
	})})
	require.NoError(t, err)
	reply := httptest.NewRecorder()
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/chat/completions", strings.NewReader(`{"model":"large"}`))
	transport.Proxy(slog.New(slog.DiscardHandler)).ServeHTTP(reply, request)
	assert.Equal(t, http.StatusBadGateway, reply.Code)
	assert.Contains(t, reply.Body.String(), chat.CodeInterrupted)
}

// net/http goes on with a handshake after its request has given up.
func TestAHandshakeWithAFrozenRouterIsGivenUp(t *testing.T) {
	frozen, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer frozen.Close()
	transport, err := resume.New(resume.Config{Routers: []string{"https://" + frozen.Addr().String()}, Patience: 300 * time.Millisecond})
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://any/v1/models", nil)
	require.NoError(t, err)
	_, err = transport.RoundTrip(request)
	require.Error(t, err)

	conn, err := frozen.Accept()
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(10*time.Second)))
	_, err = io.ReadAll(conn)
	require.NoError(t, err)
}

func TestAClientThatOffersH2CIsServedByRoutersWithTLS(t *testing.T) {
	router := httptest.NewUnstartedServer(new(fakeRouter))
	router.EnableHTTP2 = true
	router.StartTLS()
	defer router.Close()
	transport, err := resume.New(resume.Config{Routers: []string{router.URL}, Base: router.Client().Transport, Notice: time.Minute, Patience: time.Second})
	require.NoError(t, err)
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/models", nil)
	request.Header = http.Header{"Connection": {"Upgrade, HTTP2-Settings"}, "Upgrade": {"h2c"}, "Http2-Settings": {"AAMAAABk"}}
	reply := httptest.NewRecorder()
	transport.Proxy(slog.New(slog.DiscardHandler)).ServeHTTP(reply, request)
	assert.Equal(t, http.StatusOK, reply.Code, reply.Body.String())
}
