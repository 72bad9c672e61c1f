package node

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/lobby"
	"github.com/ebbgate/ebbgate/internal/base/socket"
)

const (
	// headerCost is the memory that a byte of headers can take once they are parsed into a map.
	headerCost = 20
	// handlerBytes is about what a request holds while its reply is unread: a goroutine, and a part of the reply.
	// That for /metrics holds every sample too.
	handlerBytes, metricsBytes = 64 << 10, 1 << 20
	// A connection with a body unread is drained for up to lingerTimeout, or until lingerPause passes in silence.
	lingerTimeout = 30 * time.Second
	lingerPause   = 5 * time.Second

	tooManyLines = "HTTP/1.1 431 Request Header Fields Too Large\r\nConnection: close\r\n\r\nThe request has too many header lines.\n"
)

// clients is a listener whose connections wait in a lobby, except while a request with a credential uses them.
type clients struct {
	net.Listener
	lobby *lobby.Lobby
	open  *connSet
}

func (l clients) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	socket.LimitUnsent(accepted)
	c := &conn{Conn: accepted, guest: l.lobby.Enter(accepted), open: l.open}
	l.open.add(c)
	return c, nil
}

// conn is a client's connection.
type conn struct {
	net.Conn
	guest *lobby.Guest
	open  *connSet
	// unread is set if the last request's body was not read to its end.
	unread atomic.Bool
	// encrypted is set if the connection carries TLS. Header lines are then counted by decrypted.
	encrypted bool
	// queuedFor is how long it waited to begin its handshake, which ended at securedAt.
	queuedFor time.Duration
	securedAt time.Time
	// uploadingBytes is the sum of its requests' timedBody.owedBytes.
	uploadingBytes atomic.Int64
	// held is set by HoldWrites.
	held atomic.Pointer[chan struct{}]
	// reused is set once a request has ended on it.
	reused atomic.Bool
	// requests counts those that are being served.
	requests atomic.Int32
	// headerLines counts the lines of an HTTP/1 request whose headers are still arriving. parsed is set once they are whole.
	headerLines atomic.Int32
	parsed      atomic.Bool
	// idle is set between one request and the next, and multiplexed for HTTP/2.
	idle, multiplexed atomic.Bool
	// dismissed is set if the connection is to end at its next refusal. See Dismiss.
	dismissed atomic.Bool
}

// noteState follows net/http, for which a connection is active from the end of a request's headers.
func (n *Node) noteState(served net.Conn, state http.ConnState) {
	c := connBeneath(served)
	c.parsed.Store(state != http.StateNew && state != http.StateIdle)
	c.headerLines.Store(0)
	c.idle.Store(state == http.StateIdle)
	// An idle connection of HTTP/2 may have the end of its last reply in a buffer still.
	if state == http.StateIdle && n.closesIdle.Load() && !c.multiplexed.Load() {
		served.Close()
		_ = c.CloseWrite() // Close may be waiting for an acknowledgement, and the client would reuse the connection meanwhile
	}
}

// readPlain reads HTTP/1 and limits its header lines. It checks the count only at the next read, since the last one may
// have held part of a body.
func (c *conn) readPlain(plain net.Conn, into []byte) (int, error) {
	if c.parsed.Load() {
		return plain.Read(into)
	}
	if c.headerLines.Load() > maxHeaderLines {
		if !c.unread.Swap(true) {
			_ = plain.SetWriteDeadline(time.Now().Add(unreadTimeout))
			_, _ = io.WriteString(plain, tooManyLines) // the connection ends in any case
		}
		return 0, &net.OpError{Op: "read", Err: net.ErrClosed} // net/http adds no reply to this kind
	}
	n, err := plain.Read(into)
	c.headerLines.Add(int32(bytes.Count(into[:n], []byte{'\n'})))
	return n, err
}

// Read charges the lobby for what a waiting connection sends, as if all of it were headers.
func (c *conn) Read(into []byte) (n int, err error) {
	if c.encrypted {
		n, err = c.Conn.Read(into)
	} else {
		n, err = c.readPlain(c.Conn, into)
	}
	if n > 0 && !c.guest.Charge(headerCost*n, lobby.ConnBytes+headerCost*maxHeaderBytes) {
		socket.HangUp(c.Conn) // on a busy node, the lobby's own close can be long in coming
		return 0, net.ErrClosed
	}
	return n, err
}

// CloseWrite lets net/http end a reply before it closes.
func (c *conn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// Close first drains a body that was refused unread. Many clients read no reply until they
// have sent everything, and would otherwise get a reset in place of the reason.
func (c *conn) Close() error {
	if !c.unread.Swap(false) {
		return c.closeOnceDelivered()
	}
	go func() {
		defer c.Close()
		if c.CloseWrite() == nil {
			drain(c.Conn, c.SetReadDeadline)
		}
	}()
	return nil
}

// drain discards what a client still sends of a refused body.
func drain(rest io.Reader, setDeadline func(time.Time) error) {
	var err error
	for end := time.Now().Add(lingerTimeout); err == nil && time.Now().Before(end); {
		_ = setDeadline(time.Now().Add(lingerPause)) // the read reports a closed connection
		_, err = io.CopyN(io.Discard, rest, leastBytesPerS)
	}
}

// NetConn serves socket.Beneath.
func (c *conn) NetConn() net.Conn { return c.Conn }

// HeaderBytes is about the memory that a request's headers take.
func HeaderBytes(header http.Header) (bytes int) {
	for name, values := range header {
		for _, value := range values {
			bytes += headerCost*min(len(name), 8) + len(name) + 2*len(value)
		}
	}
	return bytes
}

// noteRequests charges each request to its connection's place in the lobby. On a site's node, the keyring calls
// lobby.Vouch for each valid key. A standalone node has no keys, so every request is vouched for here, except /metrics,
// whose long reply a client could leave unread.
func (n *Node) noteRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := connOf(r.Context())
		c.unread.Store(false)
		c.multiplexed.Store(r.ProtoMajor > 1)
		c.requests.Add(1)
		defer c.requests.Add(-1)
		defer c.reused.Store(true)
		bytes := handlerBytes + HeaderBytes(r.Header) + 2*len(r.RequestURI)
		if r.URL.Path == "/metrics" || strings.HasPrefix(r.URL.Path, "/engines/") {
			bytes += metricsBytes
		}
		visit, ctx := c.guest.Visit(r.Context(), bytes)
		defer visit.End()
		r = r.WithContext(ctx) // a copy, which may be changed: net/http looks at the type of the original's body
		if r.URL.Path != "/metrics" && n.Config == nil {
			lobby.Vouch(r.Context())
		}
		if !c.guest.Begin(bytes) {
			panic(http.ErrAbortHandler)
		}
		defer c.guest.End(bytes)
		dropStalled(next, visit, w, r)
	})
}

type connKey struct{}

func connContext(ctx context.Context, served net.Conn) context.Context {
	if wrapped, ok := served.(*decrypted); ok {
		served = wrapped.Conn
	}
	return context.WithValue(ctx, connKey{}, served)
}

// connOf returns the connection of a request that a Node serves.
func connOf(ctx context.Context) *conn { return connBeneath(ctx.Value(connKey{}).(net.Conn)) }

func connBeneath(served net.Conn) *conn {
	if plain, ok := served.(*conn); ok {
		return plain
	}
	return served.(interface{ NetConn() net.Conn }).NetConn().(*conn)
}

// Conn returns the connection that a request came on, given its context, or nil if no Node served it.
func Conn(ctx context.Context) net.Conn {
	served, _ := ctx.Value(connKey{}).(net.Conn)
	if plain, ok := served.(*conn); ok {
		return plain.Conn
	}
	return served
}
