package upstream

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/socket"
)

const (
	// idleTimeout is real time. Engines close an idle connection after 5 s; closing
	// first means that a request is seldom written to a connection the engine is closing.
	idleTimeout = 3 * time.Second
	// resetWait is how long after its end a connection may take to show that the engine left it unread.
	resetWait      = 100 * time.Millisecond
	maxHeaderBytes = 1 << 20
	// pollBytes is the most that one poll takes from a socket.
	pollBytes = 32 << 10
)

var (
	writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 64<<10) }}
	readers = sync.Pool{New: func() any { return bufio.NewReader(nil) }}
)

// transport speaks HTTP/1.1 to one engine, never through a proxy of the environment, and on its caller's goroutine. The bodies of net/http's own
// cannot be read without waiting, so each answer would need a goroutine woken for its every read.
type transport struct {
	address string
	// secure is nil for plain HTTP.
	secure *tls.Config

	mu sync.Mutex
	// idle has the oldest first. It needs no timer, since an engine is probed every second.
	idle []*conn
}

func newTransport(base *url.URL) *transport {
	t := &transport{address: net.JoinHostPort(base.Hostname(), cmp.Or(base.Port(), base.Scheme))}
	if base.Scheme == "https" {
		t.secure = &tls.Config{ServerName: base.Hostname(), MinVersion: tls.VersionTLS12}
	}
	return t
}

// exchange also reports whether a failed request was left unread. One that was read may be what killed the engine.
func (t *transport) exchange(c *conn, request *http.Request) (response *http.Response, unread bool, err error) {
	b := &body{transport: t, conn: c, ctx: request.Context()}
	b.detach = context.AfterFunc(b.ctx, c.close)
	writeErr := c.write(request) // An engine may reject a request before it has read all of it.
	response, heard, err := c.readHeader(request)
	if err != nil {
		reset := writeErr != nil || errors.Is(err, syscall.ECONNRESET)
		unread = !heard && b.ctx.Err() == nil && (reset || socket.AwaitReset(c.wire.Conn, resetWait))
		_ = b.Close() // it cannot fail
		return nil, unread, b.explain(cmp.Or(writeErr, err))
	}
	c.used = true
	b.begin(response)
	b.reusable = b.reusable && writeErr == nil && !request.Close
	response.Body = b
	return response, false, nil
}

func (t *transport) dial(ctx context.Context) (*conn, error) {
	tcp, err := socket.Dial(ctx, "tcp", t.address)
	if err != nil {
		return nil, err
	}
	w := &wire{Conn: tcp, Poller: tcp.(socket.Poller)}
	if t.secure == nil {
		return &conn{stream: w, wire: w}, nil
	}
	secured := tls.Client(w, t.secure)
	err = secured.HandshakeContext(ctx)
	if err != nil {
		tcp.Close()
		return nil, err
	}
	return &conn{stream: secured, wire: w}, nil
}

func (t *transport) takeIdle() *conn {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.idle) > 0 && time.Since(t.idle[0].idleSince) > idleTimeout {
		t.idle[0].close()
		t.idle = slices.Delete(t.idle, 0, 1)
	}
	for len(t.idle) > 0 {
		last := len(t.idle) - 1
		c := t.idle[last]
		t.idle = slices.Delete(t.idle, last, last+1)
		if c.quiet() {
			return c
		}
		c.close()
	}
	return nil
}

func (t *transport) putIdle(c *conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	c.idleSince = time.Now()
	t.idle = append(t.idle, c)
}

func (t *transport) closeIdle() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.idle {
		c.close()
	}
	t.idle = nil
}
