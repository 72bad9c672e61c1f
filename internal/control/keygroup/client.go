package keygroup

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
)

const (
	redialPause = 200 * time.Millisecond
	// An operation from Send goes out with the next from Do, or after flushPeriod. It is dropped after sendPatience, or if
	// mostWaiting operations are queued already.
	flushPeriod, sendPatience = 50 * time.Millisecond, 10 * time.Second
	mostWaiting               = 1 << 16
	// Each request costs every controller a sync. So on a busy router a Finish, which delays no first token, waits up to
	// finishPause to go with another operation.
	finishPause = 10 * time.Millisecond
)

// ClientOptions describe a client.
type ClientOptions struct {
	// Addresses are the voting controllers'. After Run has begun, only SetAddresses may change them.
	Addresses []string
	Dial      func(ctx context.Context, address string) (net.Conn, error)
	Clock     clock.Clock
	Log       *slog.Logger
}

var errNoTable = errors.New("it keeps no key table: it is a relay, or runs an earlier release")

// DialTLS returns a Dial that reaches the table at a controller's feed address.
func DialTLS(identity *pki.Identity, dialer *net.Dialer) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		config := identity.ClientConfigForAny(pki.Controller)
		config.NextProtos = []string{Protocol}
		conn, err := (&tls.Dialer{NetDialer: dialer, Config: config}).DialContext(ctx, "tcp", address)
		if secured, ok := conn.(*tls.Conn); ok && secured.ConnectionState().NegotiatedProtocol != Protocol {
			socket.HangUp(conn)
			return nil, errNoTable
		}
		return conn, err
	}
}

// Client is a router's way to the table. It is safe for concurrent use.
//
// Invariant: each call that has no result and has not been given up is either in waiting, or in one request of the chosen link.
type Client struct {
	ClientOptions

	mu      sync.Mutex
	links   []*link
	chosen  *link
	waiting []*call
	// due is set while waiting has a call that must be sent now.
	due bool
	// urgentAt is when Do was last given an operation other than Finish.
	urgentAt time.Time
	// seen is the table's progress as this client remembers it, which it shows to each new leader (see vouch.go). It is
	// replaced only by a vouched leader that has been shown the old value. seenAtS is when that last happened.
	seen    progress
	seenAtS float64
}

type call struct {
	op keytable.Op
	// Do sets life and result, which has room for one. Send sets until.
	life   context.Context
	result chan keytable.Result
	until  time.Time
}

func (c *call) givenUp(now time.Time) bool {
	if c.life == nil {
		return now.After(c.until)
	}
	return c.life.Err() != nil
}

// link is a connection to one controller. The client's lock guards it.
type link struct {
	address string
	// wake tells its writer that there may be something to send.
	wake chan struct{}
	// said is the progress that the controller last sent.
	said progress
	// requests has the calls of each unanswered request since the link was last chosen. They have ids up to lastID.
	requests map[uint64][]*call
	lastID   uint64
	// A newly chosen link sends Client.seen at once, even with no operations. greeted is set once it has, and witnessed once
	// the leader has replied.
	greeted, witnessed bool
}

// NewClient returns a client that reaches nobody until Run.
func NewClient(options ClientOptions) *Client {
	return &Client{ClientOptions: options}
}

// Run keeps a connection to every controller until ctx ends.
func (c *Client) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	stops := map[string]context.CancelFunc{}
	for more := true; more; more = clock.Wait(ctx, flushPeriod) {
		now := time.Now()
		c.mu.Lock()
		c.waiting = slices.DeleteFunc(c.waiting, func(waiting *call) bool { return waiting.givenUp(now) })
		c.flush()
		addresses := c.Addresses
		c.mu.Unlock()
		for _, address := range addresses {
			if stops[address] == nil {
				life, stop := context.WithCancel(ctx)
				stops[address] = stop
				running.Go(func() { c.keepLink(life, address) })
			}
		}
		for address, stop := range stops {
			if !slices.Contains(addresses, address) {
				stop()
				delete(stops, address)
			}
		}
	}
}

// SetAddresses follows a change of the controllers. Any of them may lead the table, and none passes an operation on.
func (c *Client) SetAddresses(addresses []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Addresses = addresses
}

// Do returns the table's answer, or Unknown if ctx ends first. Until then it sends the operation again to each new leader.
func (c *Client) Do(ctx context.Context, op keytable.Op) keytable.Result {
	if !op.Valid() {
		return keytable.Result{Outcome: keytable.Invalid}
	}
	own := &call{op: op, life: ctx, result: make(chan keytable.Result, 1)}
	c.mu.Lock()
	c.waiting = append(c.waiting, own)
	if op.Verb != keytable.Finish {
		c.urgentAt = time.Now()
	}
	if op.Verb == keytable.Finish && time.Since(c.urgentAt) < finishPause {
		defer time.AfterFunc(finishPause, c.lockAndFlush).Stop()
	} else {
		c.flush()
	}
	c.mu.Unlock()
	select {
	case result := <-own.result:
		return result
	case <-ctx.Done():
		return keytable.Result{Outcome: keytable.Unknown}
	}
}

// Send is Do for an operation whose loss is safe. It does not wait.
func (c *Client) Send(op keytable.Op) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if op.Valid() && len(c.waiting) < mostWaiting {
		c.waiting = append(c.waiting, &call{op: op, until: time.Now().Add(sendPatience)})
	}
}

// Available reports whether a controller says that it leads the table.
func (c *Client) Available() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.chosen != nil
}

func (c *Client) lockAndFlush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flush()
}

// flush makes the chosen link send every waiting call. The caller holds the lock.
func (c *Client) flush() {
	c.due = len(c.waiting) > 0
	c.wake()
}

// wake wakes the chosen link if it has work. The caller holds the lock.
func (c *Client) wake() {
	if l := c.chosen; l != nil && len(l.requests) < window && (c.due || !l.greeted) {
		signal(l.wake)
	}
}

// choose picks the link to the latest leader, and queues again the calls that the previous one has not answered. The
// caller holds the lock.
func (c *Client) choose() {
	var best *link
	for _, l := range c.links {
		if l.said.leads() && (best == nil || l.said.compare(best.said) > 0) {
			best = l
		}
	}
	if best != c.chosen {
		c.takeBack()
		c.chosen = best
	}
	c.wake()
}

func (c *Client) takeBack() {
	if l := c.chosen; l != nil {
		for _, calls := range l.requests {
			c.waiting = append(calls, c.waiting...)
		}
		clear(l.requests)
		l.greeted, l.witnessed = false, false
	}
}

func (c *Client) keepLink(ctx context.Context, address string) {
	for wait := time.Duration(0); clock.Wait(ctx, wait); {
		dialing, cancel := context.WithTimeout(ctx, silence)
		conn, err := c.Dial(dialing, address)
		cancel()
		_, unreachable := errors.AsType[*net.OpError](err)
		if wait = redialPause; err == nil {
			err = c.use(ctx, address, conn)
		} else if !unreachable && !stopped(err) || errors.Is(err, errNoTable) {
			wait = silence // Each handshake that fails costs the other end CPU.
		}
		c.Log.Debug("no connection to the key table", "address", address, "error", err)
	}
}

// stopped reports whether a dial found no process. A proxy with nothing behind it hangs up.
func stopped(err error) bool {
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) || errors.Is(err, io.EOF)
}

func (c *Client) use(ctx context.Context, address string, conn net.Conn) error {
	l := &link{address: address, wake: make(chan struct{}, 1), requests: map[uint64][]*call{}}
	c.mu.Lock()
	c.links = append(c.links, l)
	c.mu.Unlock()
	ctx, end := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { socket.HangUp(conn) })
	var writing sync.WaitGroup
	writing.Go(func() {
		defer end()
		c.write(ctx, l, conn)
	})
	err := c.read(l, conn)
	end()
	writing.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.links = slices.DeleteFunc(c.links, func(other *link) bool { return other == l })
	c.choose()
	return err
}

func (c *Client) write(ctx context.Context, l *link, conn net.Conn) {
	for frame := []byte(nil); ; {
		select {
		case <-l.wake:
		case <-ctx.Done():
			return
		}
		if frame = c.nextRequest(l, frame[:0]); len(frame) > 0 {
			if _, err := conn.Write(frame); err != nil {
				return
			}
		}
	}
}

// nextRequest appends a request of the waiting calls, if the link is to send one.
func (c *Client) nextRequest(l *link, frame []byte) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l != c.chosen || len(l.requests) >= window || l.greeted && len(c.waiting) == 0 {
		return frame
	}
	if c.Clock.NowS() > c.seenAtS+keytable.KeepS {
		c.seen = progress{} // The answers that it stood for have lapsed.
	}
	now, count := time.Now(), min(len(c.waiting), requestOps)
	calls := slices.DeleteFunc(c.waiting[:count:count], func(waiting *call) bool { return waiting.givenUp(now) })
	l.lastID, l.greeted = l.lastID+1, true
	l.requests[l.lastID], c.waiting = calls, c.waiting[count:]
	frame = startFrame(frame, header{l.lastID, c.seen})
	for _, sent := range calls {
		frame = keytable.AppendOp(frame, &sent.op)
	}
	c.flush()
	return endFrame(frame)
}

func (c *Client) read(l *link, conn net.Conn) (err error) {
	var h header
	var payload []byte
	var results []keytable.Result
	for from := bufio.NewReader(conn); err == nil; {
		_ = conn.SetReadDeadline(time.Now().Add(silence)) // It fails only on a closed connection, as the read then does.
		if h, payload, err = readFrame(from, payload); err == nil {
			results, err = keytable.DecodeResults(results[:0], payload)
		}
		if err == nil {
			err = c.hear(l, h, results)
		}
	}
	return err
}

// hear takes a status or a reply.
func (c *Client) hear(l *link, h header, results []keytable.Result) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if calls, asked := l.requests[h.ID]; asked && h.Progress.leads() {
		if len(calls) != len(results) {
			return keytable.ErrMalformed
		}
		for i, answered := range calls {
			if answered.result != nil {
				answered.result <- results[i]
			}
		}
		delete(l.requests, h.ID)
		l.witnessed = true
	}
	if l == c.chosen && h.Progress.LeadID != l.said.LeadID {
		c.takeBack()
	}
	if l.said = h.Progress; l == c.chosen && l.witnessed && h.Progress.Vouched {
		c.seen, c.seenAtS = h.Progress, c.Clock.NowS()
	}
	c.choose()
	return nil
}
