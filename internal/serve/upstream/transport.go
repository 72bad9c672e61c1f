package upstream

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/serve/sse"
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

// transport speaks HTTP/1.1 to one engine, on its caller's goroutine. The bodies of net/http's own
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

// RoundTrip sends a request again, on a new connection, if a kept one was closed with the request unread.
func (t *transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if kept := t.takeIdle(); kept != nil {
		response, unread, err := t.exchange(kept, request)
		if !unread {
			return response, err
		}
		request = request.Clone(request.Context())
		request.Body, _ = request.GetBody() // it only rewinds the bytes
	}
	fresh, err := t.dial(request.Context())
	if err != nil {
		return nil, err
	}
	response, _, err := t.exchange(fresh, request)
	return response, err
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

// CloseIdleConnections serves http.Client.
func (t *transport) CloseIdleConnections() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.idle {
		c.close()
	}
	t.idle = nil
}

// conn is a connection to an engine.
type conn struct {
	// stream is wire, or TLS above it.
	stream io.ReadWriter
	wire   *wire
	// ahead came with the response's header, and has not been read yet.
	ahead     []byte
	idleSince time.Time
}

func (c *conn) close() { _ = c.wire.Close() } // someone else may have been first

// quiet reports whether an idle connection is still open, and the engine has said nothing on it.
func (c *conn) quiet() bool {
	c.wire.beginPoll()
	defer c.wire.endPoll()
	_, err := c.stream.Read(make([]byte, 1))
	return errors.Is(err, errNotYet)
}

func (c *conn) write(request *http.Request) error {
	writer := writers.Get().(*bufio.Writer)
	defer writers.Put(writer)
	defer writer.Reset(nil)
	writer.Reset(c.stream)
	err := request.Write(writer)
	if err != nil {
		return err
	}
	return writer.Flush()
}

func (c *conn) readHeader(request *http.Request) (response *http.Response, heard bool, err error) {
	limited := &io.LimitedReader{R: c.stream, N: maxHeaderBytes}
	reader := readers.Get().(*bufio.Reader)
	defer readers.Put(reader)
	defer reader.Reset(nil)
	reader.Reset(limited)
	for err == nil && (response == nil || response.StatusCode < http.StatusOK) {
		response, err = http.ReadResponse(reader, request)
	}
	ahead, _ := reader.Peek(reader.Buffered()) // they are there
	c.ahead = bytes.Clone(ahead)
	return response, limited.N < maxHeaderBytes, err
}

func (c *conn) read(into []byte) (int, error) {
	if len(c.ahead) == 0 {
		return c.stream.Read(into)
	}
	n := copy(into, c.ahead)
	c.ahead = c.ahead[n:]
	return n, nil
}

// wire is a socket whose reads can be made not to wait.
type wire struct {
	net.Conn
	socket.Poller
	// During a poll, drained is set once another read would probably find nothing.
	polling, drained bool
	polledBytes      int
}

// notYetError is temporary, so that TLS will read on after it.
type notYetError struct{ error }

func (notYetError) Timeout() bool   { return true }
func (notYetError) Temporary() bool { return true }

var errNotYet error = &notYetError{sse.ErrNotYet}

func (w *wire) beginPoll() { w.polling, w.drained, w.polledBytes = true, false, 0 }

func (w *wire) endPoll() { w.polling = false }

func (w *wire) Read(into []byte) (int, error) {
	if !w.polling {
		return w.Conn.Read(into)
	}
	if w.drained {
		return 0, errNotYet
	}
	n, err := w.ReadNow(into)
	w.polledBytes += n
	w.drained = n < len(into) || w.polledBytes >= pollBytes
	if n == 0 && err == nil {
		return 0, errNotYet
	}
	return n, err
}
