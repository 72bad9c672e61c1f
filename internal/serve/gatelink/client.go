package gatelink

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/core/campus"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/serve/strain"
)

// These bound a dial and its handshake, which a scaled clock does not speed up. Callers give up sooner, and the link
// is then ready for the next one. A handshake takes CPU, and cutting a strained node's short would waste it.
const (
	dialTimeout      = 2 * time.Second
	handshakeTimeout = 15 * time.Second
)

// forgetS is how often failed links are dropped, so that gates which have left cost nothing.
const forgetS = 60.0

// Client is a router's links, one to each gate that it has used. It is safe for concurrent use.
type Client struct {
	// GaveUp, if set before any link is made, is called when one has been closed because its gate fell silent.
	GaveUp func(reach.Gate)
	// Closed, if set before any link is made, is called when a gate's host has closed one in order, as it does when the gate ends.
	Closed func()
	// Noted, if set before any link is made, takes the gates' notes.
	Noted NoteHandler
	// Noticed, if set before any link is made, takes the gates' notices of room. It must not wait.
	Noticed func(gate reach.Gate, index int, tokens plan.Rough)
	// Beckoned, if set before any link is made, is called on a goroutine of its own for each Beckon.
	Beckoned func(reach.Gate)
	// Secure says whom a link may be made with, and names its protocol. By default it is the site's gate of that name.
	Secure func(reach.Gate) *tls.Config
	// BetweenSites must be set before Run if the links lead to another site's routers.
	BetweenSites bool

	identity *pki.Identity
	dialer   socket.Dialer
	clock    clock.Clock
	strain   *strain.Monitor
	links    links

	mu    sync.Mutex
	dials map[reach.Gate]*dial
	kept  map[reach.Gate]bool
}

// dial is the latest attempt to connect. Its link and err are set once done is closed.
type dial struct {
	done chan struct{}
	// lost is set if the attempt before ended in silence.
	lost bool
	link *link
	err  error
	// idleSweeps counts the sweeps since it was last used. Client.mu guards it.
	idleSweeps int
}

// NewClient returns a client with no links. Run must be called.
func NewClient(identity *pki.Identity, dialer socket.Dialer, clk clock.Clock, own *strain.Monitor) *Client {
	secure := func(gate reach.Gate) *tls.Config {
		config := identity.ClientConfig(pki.Gate, gate.Name)
		config.NextProtos = []string{Protocol}
		return config
	}
	return &Client{Secure: secure, identity: identity, dialer: dialer, clock: clk, strain: own, dials: map[reach.Gate]*dial{}}
}

// Run closes links to silent gates until ctx ends, and then all links.
func (c *Client) Run(ctx context.Context) {
	go c.clock.Every(ctx, forgetS, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		maps.DeleteFunc(c.dials, func(_ reach.Gate, attempt *dial) bool { return attempt.failed() })
	})
	go c.clock.Every(ctx, campus.SweepS, c.closeSurplus)
	c.links.watch(ctx, c.clock, c.strain, reach.SharedFailure{BetweenSites: c.BetweenSites})
}

// SetPathState passes on what the router's round trips say.
func (c *Client) SetPathState(path reach.PathState) { c.links.path.Store(uint32(path)) }

// Connect makes a link ahead of its first use, and returns when the attempt is over.
func (c *Client) Connect(gate reach.Gate) { <-c.dialFor(gate).done }

// Open starts a stream to a gate. ctx bounds only the wait for a link.
func (c *Client) Open(ctx context.Context, gate reach.Gate) (*Stream, error) {
	attempt := c.dialFor(gate)
	select {
	case <-attempt.done:
	case <-ctx.Done():
		return nil, fmt.Errorf("connecting to gate %s: %w", gate.Name, context.Cause(ctx))
	}
	if attempt.err != nil {
		return nil, fmt.Errorf("connecting to gate %s: %w", gate.Name, attempt.err)
	}
	stream, err := attempt.link.open()
	if err != nil {
		return nil, fmt.Errorf("link to gate %s: %w", gate.Name, err)
	}
	return stream, nil
}

// Call opens a stream, sends request and reads the first answer into reply. It
// gives up when ctx ends. On success the caller closes the stream.
func (c *Client) Call(ctx context.Context, gate reach.Gate, request, reply Message) (*Stream, error) {
	stream, err := c.Open(ctx, gate)
	if err != nil {
		return nil, err
	}
	keep := context.AfterFunc(ctx, stream.Close)
	err = stream.Send(request)
	if err == nil {
		err = stream.Expect(reply)
	}
	if !keep() {
		err = context.Cause(ctx)
	}
	if err != nil {
		stream.Close()
		return nil, fmt.Errorf("gate %s: %w", gate.Name, err)
	}
	return stream, nil
}

func (c *Client) dialFor(gate reach.Gate) *dial {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := c.dials[gate]
	if before != nil && !before.failed() {
		before.idleSweeps = 0
		return before
	}
	attempt := &dial{done: make(chan struct{}), lost: before != nil && before.silent()}
	c.dials[gate] = attempt
	go func() {
		defer close(attempt.done)
		attempt.link, attempt.err = c.connect(gate)
	}()
	return attempt
}

func (d *dial) failed() bool {
	select {
	case <-d.done:
		return d.err != nil || d.link.isClosed()
	default:
		return false
	}
}

// silent reports whether the gate has said nothing since a link to it was given up for silence.
func (d *dial) silent() bool {
	select {
	case <-d.done:
		return d.err != nil && d.lost || d.err == nil && d.link.silenced.Load()
	default:
		return d.lost
	}
}

// Links counts those that are open.
func (c *Client) Links() int {
	c.links.mu.Lock()
	defer c.links.mu.Unlock()
	return len(c.links.open)
}

// Lost reports whether the link to a gate fell silent, and no new one has been made.
func (c *Client) Lost(gate reach.Gate) bool {
	attempt := c.latest(gate)
	return attempt != nil && attempt.silent()
}

// GateStrained reports whether a gate has lately said, on a link that is still open, that it is short of CPU.
func (c *Client) GateStrained(gate reach.Gate) bool {
	attempt := c.latest(gate)
	if attempt == nil {
		return false
	}
	select {
	case <-attempt.done:
		return !attempt.failed() && attempt.link.peerStrained()
	default:
		return false
	}
}

func (c *Client) latest(gate reach.Gate) *dial {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.dials[gate]
}

func (c *Client) handshake(ctx context.Context, address string, config *tls.Config) (*tls.Conn, error) {
	config.DynamicRecordSizingDisabled = true
	tcp, err := socket.DialWithin(c.dialer, dialTimeout)(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(socket.Quick(tcp), config)
	if err := conn.HandshakeContext(ctx); err != nil {
		tcp.Close()
		return nil, err
	}
	return conn, nil
}

// showCertificates shakes hands with a gate, and hangs up.
func (c *Client) showCertificates(gate reach.Gate) {
	ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
	defer cancel()
	conn, err := c.handshake(ctx, gate.HostPort, c.Secure(gate))
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { socket.HangUp(conn) })
	if conn.CloseWrite() == nil {
		_, _ = io.Copy(io.Discard, conn) // the gate hangs up only once it has read this router's certificate
	}
}

func (c *Client) connect(gate reach.Gate) (*link, error) {
	ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
	defer cancel()
	conn, err := c.handshake(ctx, gate.HostPort, c.Secure(gate))
	if err != nil {
		return nil, err
	}
	l := newLink(conn, nil, func(from io.Writer, note []byte) {
		switch {
		case len(note) == 0 && c.Beckoned != nil:
			go c.Beckoned(gate)
		case len(note) > 0 && c.Noted != nil:
			c.Noted(from, note)
		}
	})
	if c.Noticed != nil {
		l.noticed = func(index int, tokens plan.Rough) { c.Noticed(gate, index, tokens) }
	}
	go func() {
		defer c.identity.CloseOnRevocation(conn, func() { c.showCertificates(gate) })()
		if l.read() && c.Closed != nil {
			c.Closed()
		}
		if l.silenced.Load() && c.GaveUp != nil {
			c.GaveUp(gate)
		}
	}()
	return l, c.links.add(l)
}
