package resume

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/core/failover"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

const (
	// A watch looks five times in Config.Notice. Silence takes up to two looks
	// to see, and the probe that confirms it gets the rest less one look of slack.
	looksPerNotice = 5
	probeLooks     = 2
	// In a hurry a probe gets one look, and hurriedTrips of the time that the last took.
	hurriedTrips = 4
	// stall is over two of a router's heartbeats, and with one more look is the default notice.
	stall = DefaultNotice - DefaultNotice/looksPerNotice
	// statusStalls is over the 20 s for which a router may withhold a new stream's status, and so its heartbeats.
	statusStalls = 18
)

var errSilent = errors.New("the router has gone silent")

// attempt is one request to one router.
type attempt struct {
	router   *router
	resuming bool // whether the caller has had part of the stream
	response *http.Response
	// whole is the body of a response that is not a stream.
	whole []byte
	ctx   context.Context
	stop  context.CancelCauseFunc

	// reads is odd while a read waits for the router. A slow caller leaves it even.
	reads atomic.Uint64
	// written is set once the request has left, and open once a stream has begun.
	written, open atomic.Bool
	// held is set once a live router has had the request for a while, and sent nothing.
	held atomic.Bool
	conn atomic.Pointer[net.Conn]
}

func (c *call) send(target *router) (*attempt, error) {
	try := &attempt{router: target, resuming: len(c.lastID) > 0}
	c.sent.Store(false)
	try.ctx, try.stop = context.WithCancelCause(c.ctx)
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		// An error cannot tell: net/http itself sends a keyed request again when a reused connection breaks.
		c.sent.Store(true)
		try.conn.Store(&info.Conn)
	}, WroteRequest: func(httptrace.WroteRequestInfo) { try.written.Store(true) }}
	request, err := c.build(httptrace.WithClientTrace(try.ctx, trace), target)
	if err != nil {
		try.stop(err)
		return nil, err
	}
	try.reads.Add(1)
	go try.watch(c, c.look())
	try.response, err = c.base.RoundTrip(request) //nolint:bodyclose // close does
	try.reads.Add(1)
	if err == nil {
		target.noteAdvice(try.response)
	}
	if err == nil && try.streaming() {
		try.open.Store(true)
		return try, nil
	}
	if err == nil {
		try.whole, err = io.ReadAll(io.LimitReader(try, 2*chat.MaxAnswerBytes))
	}
	err = try.explain(err)
	try.close()
	if err != nil {
		// An answer that is not streamed has no heartbeats to show that it was being worked on.
		c.search.Kept = try.held.Load() && !gjson.GetBytes(c.body, "stream").Bool()
		return nil, err
	}
	try.response.Body = io.NopCloser(bytes.NewReader(try.whole))
	return try, nil
}

func (a *attempt) streaming() bool {
	return a.response.StatusCode == http.StatusOK &&
		strings.HasPrefix(a.response.Header.Get("Content-Type"), "text/event-stream")
}

// Read reads the response's body under watch. It costs no timer.
func (a *attempt) Read(into []byte) (int, error) {
	a.reads.Add(1)
	defer a.reads.Add(1)
	began := time.Now()
	n, err := a.response.Body.Read(into)
	// Bytes that were waiting for a slow caller say nothing of the router now.
	if n > 0 && !a.router.heard.Load() && time.Since(began) > time.Millisecond {
		a.router.heard.Store(true)
	}
	return n, err
}

func (a *attempt) watch(c *call, look time.Duration) {
	look = max(look, time.Millisecond)
	ticker := time.NewTicker(look)
	defer ticker.Stop()
	// trustedAt is when there was last no reason to leave.
	seen := a.reads.Load()
	heardAt := time.Now()
	trustedAt := time.Now()
	for {
		if !c.stalls.await(a.ctx, ticker) {
			return
		}
		reads := a.reads.Load()
		hurried := failover.Hurried(float64(c.waited()) / float64(c.notice))
		quiet := reads == seen && reads%2 == 1
		seen = reads
		if !quiet || !a.written.Load() && !a.open.Load() {
			heardAt, trustedAt = time.Now(), time.Now()
		}
		period, timeout := a.router.pace(look, hurried)
		ticker.Reset(period)
		if reads%2 == 0 || !quiet && !hurried {
			continue
		}
		found := a.router.check(c.base, period/2, timeout)
		// Behind a balancer, another router answers the probe. Leaving a slow router would only give it, or this process, more to do.
		stalled := found == prompt && a.overdue(c, time.Since(heardAt), look)
		if !stalled && found != silent {
			trustedAt = time.Now()
			a.held.Store(a.held.Load() || time.Since(heardAt) > c.notice)
		}
		excused := c.stalls.excuses(time.Since(trustedAt), c.patience)
		if (stalled || found == silent) && !excused && a.reads.Load() == seen {
			a.stop(errSilent)
			if found == silent {
				a.hangUp()
			}
		}
	}
}

// overdue reports whether a live router would have sent a heartbeat in so long a silence.
func (a *attempt) overdue(c *call, silence, look time.Duration) bool {
	switch {
	case a.open.Load():
		return silence >= max(c.stall, 2*look)
	case a.resuming && len(c.routers) == 1: // A balancer may not know yet, and choose the same router again.
		return silence >= max(c.stall*2/3, look*4/3)
	case a.resuming:
		return silence >= max(c.stall, 4*look)
	}
	return silence >= statusStalls*c.stall && gjson.GetBytes(c.body, "stream").Bool()
}

// hangUp closes the connection, which under HTTP/2 a cancel does not. Left open, it would get
// every later try and probe, and with its send buffer full even the cancel would wait for it.
func (a *attempt) hangUp() {
	if conn := a.conn.Load(); conn != nil {
		socket.HangUp(*conn)
	}
}

// explain replaces a bare "context canceled" with its cause.
func (a *attempt) explain(err error) error {
	if err != nil && a.ctx.Err() != nil {
		return context.Cause(a.ctx)
	}
	return err
}

func (a *attempt) close() {
	a.stop(nil)
	if a.response != nil {
		_ = a.response.Body.Close() // nothing was written to it
	}
}
