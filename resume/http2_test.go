//go:build long

package resume_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/resume"
)

// doomed is a connection to a host that is about to lose power. It then brings nothing, not even a close.
type doomed struct {
	net.Conn
	dark *atomic.Bool
	// full makes writes block from then on, as they do once the send buffer has filled.
	full   bool
	closed context.Context
	close  context.CancelFunc
}

func (c doomed) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	if c.dark.Load() {
		<-c.closed.Done()
		return 0, net.ErrClosed
	}
	return n, err
}

func (c doomed) Write(data []byte) (int, error) {
	if c.full && c.dark.Load() {
		<-c.closed.Done()
	}
	return c.Conn.Write(data)
}

func (c doomed) Close() error {
	c.close()
	return c.Conn.Close()
}

// As when a balancer's host loses power and another takes its address.
func TestADeadHTTP2ConnectionIsLeft(t *testing.T) {
	for name, full := range map[string]bool{"taking writes": false, "with its send buffer full": true} {
		t.Run(name, func(t *testing.T) {
			var dialled, dark atomic.Bool
			router := &fakeRouter{before: func(http.ResponseWriter) { dark.Store(true) }}
			router.Server = httptest.NewUnstartedServer(router)
			router.EnableHTTP2 = true
			router.StartTLS()
			defer router.Close()
			defer router.CloseClientConnections()
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			base := router.Client().Transport.(*http.Transport)
			base.DialContext = func(dialling context.Context, kind, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(dialling, kind, address)
				if err != nil || dialled.Swap(true) {
					return conn, err
				}
				first := doomed{Conn: conn, dark: &dark, full: full}
				first.closed, first.close = context.WithCancel(ctx)
				return first, nil
			}
			transport, err := resume.New(resume.Config{Routers: []string{router.URL}, Base: base, Notice: 300 * time.Millisecond})
			require.NoError(t, err)

			text, err := ask(ctx, official(router.URL, transport), question)
			require.NoError(t, err)
			assert.Equal(t, wholeText(), text)
		})
	}
}

// As when a firewall forgets its state. Only probes have used the connection to the spare router.
func TestAProbeLeavesADeadHTTP2Connection(t *testing.T) {
	var dark atomic.Bool
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var routers []*fakeRouter
	var urls []string
	for _, router := range []*fakeRouter{{fault: hang, faultAfter: 3}, {}, {}} {
		router.Server = httptest.NewUnstartedServer(router)
		router.EnableHTTP2 = true
		router.StartTLS()
		defer router.Close()
		defer router.CloseClientConnections()
		routers, urls = append(routers, router), append(urls, router.URL)
	}
	base := routers[0].Client().Transport.(*http.Transport)
	base.DialContext = func(dialling context.Context, kind, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(dialling, kind, address)
		if err != nil || dark.Load() {
			return conn, err
		}
		old := doomed{Conn: conn, dark: &dark}
		old.closed, old.close = context.WithCancel(ctx)
		return old, nil
	}
	for _, spare := range routers[1:] {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, spare.URL, nil)
		require.NoError(t, err)
		response, err := base.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	dark.Store(true)
	transport, err := resume.New(resume.Config{Routers: urls, Base: base, Notice: 300 * time.Millisecond, Patience: 10 * time.Second})
	require.NoError(t, err)

	text, err := ask(ctx, official(urls[0], transport), question)
	require.NoError(t, err)
	assert.Equal(t, wholeText(), text)
}
