package tierlink

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/sim/knobs"
	"github.com/ebbgate/ebbgate/internal/lab/sim/tier"
)

const retryPeriod = 100 * time.Millisecond

// Client is a Link to a Server in another process. It cannot tell at once whether the tier has a context, so every load
// starts, and one that finds nothing is done a round trip later. While the server is out of reach, all loads fail.
type Client struct {
	url   string
	clock clock.Clock
	log   *slog.Logger

	mu sync.Mutex
	// stream is nil between connections.
	stream *stream
	silent bool
	faults tier.Condition
	lastID uint64
	loads  map[uint64]*tier.Load
}

// NewClient returns the named machine's link to the server at base.
func NewClient(base, machine string, c clock.Clock, log *slog.Logger) *Client {
	return &Client{url: knobs.Join(base, Path) + "?machine=" + url.QueryEscape(machine), clock: c, log: log, loads: map[uint64]*tier.Load{}}
}

// Run implements Link.
func (c *Client) Run(ctx context.Context) {
	for warned := false; ctx.Err() == nil; clock.Wait(ctx, retryPeriod) {
		if err := c.connect(ctx); !warned && ctx.Err() == nil {
			c.log.Warn("cannot reach the shared cache tier; still trying", "error", err)
			warned = true
		}
	}
}

func (c *Client) connect(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", protocol)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	conn, upgraded := response.Body.(io.ReadWriteCloser)
	if !upgraded {
		return fmt.Errorf("%s answered with %s", c.url, response.Status)
	}
	s := newStream(conn)
	c.restart(func() {
		c.stream, c.silent = s, false
		s.send(message{Set: new(c.faults)})
	})
	defer c.restart(func() { c.stream = nil })
	return s.run(ctx, conn, c.take, func(silent bool) { c.restart(func() { c.silent = silent }) })
}

// restart changes the state of the connection, and fails the loads that were under way.
func (c *Client) restart(edit func()) {
	c.mu.Lock()
	failed := c.loads
	c.loads = map[uint64]*tier.Load{}
	for id := range failed {
		c.send(message{ID: id, Cancel: true})
	}
	edit()
	c.mu.Unlock()
	for _, l := range failed {
		l.Tell(c.clock.NowS(), tier.Progress{Done: true, Tokens: l.HaveTokens})
	}
}

// send is called with the lock held.
func (c *Client) send(m message) {
	if c.stream != nil {
		c.stream.send(m)
	}
}

func (c *Client) take(m *message) error {
	if m.Progress == nil {
		return nil
	}
	c.mu.Lock()
	l := c.loads[m.ID]
	if m.Progress.Done {
		delete(c.loads, m.ID)
	}
	c.mu.Unlock()
	if l != nil {
		l.Tell(c.clock.NowS(), *m.Progress)
	}
	return nil
}

// Start implements tier.Service.
func (c *Client) Start(_ float64, l *tier.Load) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stream == nil || c.silent || c.faults.Gone {
		return false
	}
	c.lastID++
	c.loads[c.lastID] = l
	c.send(message{ID: c.lastID, Load: l})
	return true
}

// Cancel implements tier.Service.
func (c *Client) Cancel(_ float64, l *tier.Load) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, other := range c.loads {
		if other == l {
			delete(c.loads, id)
			c.send(message{ID: id, Cancel: true})
		}
	}
}

// Write implements tier.Service.
func (c *Client) Write(_ int, context tier.Context, namelessTokens int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.send(message{Write: &context, NamelessTokens: namelessTokens})
}

// Set implements Link.
func (c *Client) Set(condition tier.Condition) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.faults = condition
	c.send(message{Set: &condition})
}
