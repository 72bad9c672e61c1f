package router

import (
	"crypto/tls"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/chat"
	"github.com/ebbgate/ebbgate/internal/clock"
	"github.com/ebbgate/ebbgate/internal/node"
)

const (
	// heartbeatS is how often a quiet stream shows its client, and any proxy between, that it is alive.
	heartbeatS = 0.5
	// A client that takes nothing for stallTimeout of real time is dropped. Its
	// deadline is moved at most once a deadlineStep, and each write is at most writeBytes.
	stallTimeout = 30 * time.Second
	deadlineStep = time.Second
	writeBytes   = 64 << 10
)

// client is the response to one request. The status waits for the first event or
// heartbeat, so that an engine's own 400 reaches the client as a 400.
type client struct {
	w       http.ResponseWriter
	request *http.Request
	control *http.ResponseController
	clock   clock.Clock
	stream  bool
	// stopHeartbeats is nil until they start.
	stopHeartbeats func()

	mu sync.Mutex
	// started is whether the status has been sent, and wrote whether anything has since the last heartbeat was due.
	started, wrote bool
	// closed is set when a write fails or the response ends.
	closed     bool
	extendedAt time.Time
	// chunked is the connection of an HTTP/1.1 stream, once its headers have left.
	chunked net.Conn
}

func newClient(w http.ResponseWriter, r *http.Request, stream bool, clk clock.Clock) *client {
	return &client{w: w, request: r, control: http.NewResponseController(w), clock: clk, stream: stream}
}

// keepAlive starts the heartbeats of an accepted request.
func (c *client) keepAlive() {
	if !c.stream {
		return
	}
	c.stopHeartbeats = repeat(c.clock.Real(heartbeatS), func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if !c.wrote {
			c.send([]byte(chat.Heartbeat), true)
		}
		c.wrote = false
	})
}

// write sends part of a stream, or the whole of any other answer. It reports false if the client has gone.
func (c *client) write(data []byte, last bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(data) > 0 {
		// The last write leaves with the end of the response, in one packet.
		c.send(data, !last)
	}
	ok := !c.closed
	c.closed = c.closed || last
	return ok
}

func (c *client) send(data []byte, flush bool) {
	if c.closed {
		return
	}
	if !c.started {
		c.start(len(data))
	}
	c.wrote = true
	for len(data) > 0 && !c.closed {
		if time.Since(c.extendedAt) > deadlineStep {
			c.extendedAt = time.Now()
			_ = c.control.SetWriteDeadline(c.extendedAt.Add(stallTimeout)) // not every writer has deadlines
		}
		part := data[:min(len(data), writeBytes)]
		data, c.closed = data[len(part):], c.writePart(part, flush) != nil
	}
}

var chunkBuffers = sync.Pool{New: func() any { return new([]byte) }}

// writePart frames HTTP/1.1 chunks itself: net/http would copy each through two
// buffers that have left the CPU's cache since the stream's last write. Chunks
// carry no state, so net/http can still end the response and reuse the connection.
func (c *client) writePart(data []byte, flush bool) error {
	if c.chunked == nil || !flush {
		if _, err := c.w.Write(data); err != nil || !flush {
			return err
		}
		if c.request.ProtoMajor == 1 && c.request.ProtoMinor == 1 {
			c.chunked = node.Conn(c.request.Context())
		}
		return c.control.Flush()
	}
	buffer := chunkBuffers.Get().(*[]byte)
	defer chunkBuffers.Put(buffer)
	chunk := append(strconv.AppendInt((*buffer)[:0], int64(len(data)), 16), "\r\n"...)
	*buffer = append(append(chunk, data...), "\r\n"...)
	_, err := c.chunked.Write(*buffer)
	if err != nil {
		c.chunked.Close() // nothing may follow half a chunk
	}
	return err
}

func (c *client) start(firstBytes int) {
	c.started = true
	if c.stream {
		chat.SetStreamHeaders(c.w.Header())
		c.resetOnClose(true)
		return
	}
	c.w.Header().Set("Content-Type", "application/json")
	c.w.Header().Set("Content-Length", strconv.Itoa(firstBytes))
}

// resetOnClose matters to HTTP/1.0, whose responses end with the connection. If
// the router dies, the kernel then sends a reset, which cannot be taken for the end.
func (c *client) resetOnClose(reset bool) {
	if c.request.ProtoAtLeast(1, 1) {
		return
	}
	conn := node.Conn(c.request.Context())
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	if tcp, ok := conn.(*net.TCPConn); ok {
		lingerS := -1
		if reset {
			lingerS = 0
		}
		_ = tcp.SetLinger(lingerS) // it fails only once the connection is closed
	}
}

// withdraw stops the heartbeats if the status has not been sent, and reports whether that was so.
func (c *client) withdraw() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = c.closed || !c.started
	return !c.started
}

func (c *client) gone() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.closed
}

// finish ends the response, with err if it is not nil.
func (c *client) finish(err *chat.Error) {
	if c.stopHeartbeats != nil {
		c.stopHeartbeats()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case err == nil:
	case c.started:
		c.send(err.Event(), false)
	default:
		err.Write(c.w)
	}
	c.resetOnClose(false)
	c.closed = true
}

// repeat calls do each period until stop is called. Between calls it holds no goroutine.
func repeat(period time.Duration, do func()) (stop func()) {
	var stopped atomic.Bool
	var timer atomic.Pointer[time.Timer]
	timer.Store(time.AfterFunc(time.Hour, func() {
		if do(); !stopped.Load() {
			timer.Load().Reset(period)
		}
	}))
	timer.Load().Reset(period)
	return func() {
		stopped.Store(true)
		timer.Load().Stop()
	}
}
