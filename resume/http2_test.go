package resume_test

import (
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

// mutable is a connection whose peer can be made to hear nothing more, not even a close.
type mutable struct {
	net.Conn
	muted *atomic.Bool
}

func (c mutable) Write(data []byte) (int, error) {
	if c.muted.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// firstMutable makes the first connection that it accepts mutable.
type firstMutable struct {
	net.Listener
	accepted, muted atomic.Bool
}

func (l *firstMutable) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil && !l.accepted.Swap(true) {
		conn = mutable{conn, &l.muted}
	}
	return conn, err
}

// As when a balancer's host loses power and another takes its address.
func TestADeadHTTP2ConnectionIsNotUsedForEver(t *testing.T) {
	router := &fakeRouter{}
	router.Server = httptest.NewUnstartedServer(router)
	listener := &firstMutable{Listener: router.Listener}
	router.Listener, router.EnableHTTP2 = listener, true
	router.before = func(http.ResponseWriter) { listener.muted.Store(true) }
	router.StartTLS()
	defer router.Close()
	defer router.CloseClientConnections()
	transport, err := resume.New(resume.Config{Routers: []string{router.URL}, Base: router.Client().Transport, Notice: 300 * time.Millisecond})
	require.NoError(t, err)

	text, err := ask(t.Context(), official(router.URL, transport), question)
	require.NoError(t, err)
	assert.Equal(t, wholeText(), text)
}
