package node

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/lobby"
)

const (
	// HeaderCost is the memory that a byte of headers can take once they are parsed into a map.
	HeaderCost = 20
	// A connection with a body unread is drained for up to lingerTimeout, or until lingerPause passes in silence.
	lingerTimeout = 30 * time.Second
	lingerPause   = 5 * time.Second
)

// clients is a listener whose connections wait in a lobby, except while a request with a credential uses them.
type clients struct {
	net.Listener
	lobby *lobby.Lobby
}

func (l clients) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &conn{Conn: accepted, guest: l.lobby.Enter(accepted)}, nil
}

// conn is a client's connection.
type conn struct {
	net.Conn
	guest *lobby.Guest
	// unread is set if the last request's body was not read to its end.
	unread atomic.Bool
}

// Read takes what a waiting connection sends for headers.
func (c *conn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	if n > 0 {
		c.guest.Charge(HeaderCost*n, lobby.ConnBytes+HeaderCost*maxHeaderBytes)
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
		c.guest.Leave()
		return c.Conn.Close()
	}
	go func() {
		defer c.Close()
		err := c.CloseWrite()
		for end := time.Now().Add(lingerTimeout); err == nil && time.Now().Before(end); {
			_ = c.SetReadDeadline(time.Now().Add(lingerPause)) // the read reports a closed connection
			_, err = io.CopyN(io.Discard, c.Conn, leastBytesPerS)
		}
	}()
	return nil
}

// NetConn serves socket.Beneath.
func (c *conn) NetConn() net.Conn { return c.Conn }

// noteRequests renews a connection's wait at each request. A site's node leaves the vouching to its keyring. A standalone
// node has none, so it vouches for every request but /metrics, whose reply is long enough to be left unread.
func (n *Node) noteRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := connOf(r.Context())
		c.unread.Store(false)
		c.guest.Renew()
		if n.Config == nil && r.URL.Path != "/metrics" {
			lobby.Vouch(r.Context())
		}
		next.ServeHTTP(w, r)
	})
}

type connKey struct{}

func connContext(ctx context.Context, served net.Conn) context.Context {
	ctx = context.WithValue(ctx, connKey{}, served)
	return connOf(ctx).guest.Context(ctx)
}

// connOf returns the connection of a request that a Node serves.
func connOf(ctx context.Context) *conn {
	served := ctx.Value(connKey{})
	if secured, ok := served.(*tls.Conn); ok {
		served = secured.NetConn()
	}
	return served.(*conn)
}

// Conn returns the connection that a request came on, given its context, or nil if no Node served it.
func Conn(ctx context.Context) net.Conn {
	served, _ := ctx.Value(connKey{}).(net.Conn)
	if plain, ok := served.(*conn); ok {
		return plain.Conn
	}
	return served
}
