package resume

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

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
	// soleNotices is how long the only address may answer no probe. It is longer than a balancer takes to pass over a hung router.
	soleNotices = 4
	// lostAfter is how long the kernel's probes, one a second, go unanswered on a connection that is lost.
	lostAfter = 4500 * time.Millisecond
	// maxWholeBytes leaves room for what a gate adds to an engine's reply.
	maxWholeBytes = chat.MaxReplyBytes + 1<<20
)

var (
	errSilent   = errors.New("the router has gone silent")
	errTooLarge = fmt.Errorf("the reply is larger than the limit of %d MiB", chat.MaxReplyBytes>>20)
	errOldConn  = errors.New("a reused connection broke")
	errCutReply = errors.New("the reply ended before its JSON did")
)

// attempt is one request to one router.
type attempt struct {
	router *router
	// site is the router's, if the call could leave it for another.
	site     *site
	resuming bool // whether the caller has had part of the stream
	response *http.Response
	// whole is the body of a response that is not a stream.
	whole []byte
	ctx   context.Context
	stop  context.CancelCauseFunc

	// reads is odd while a read waits for the router. A slow caller leaves it even.
	reads  atomic.Uint64
	upload upload
	// reused and http2 describe its connection.
	reused, http2 atomic.Bool
	// open is set once a stream has begun.
	open atomic.Bool
	// held is set once a live router has had the request for a while, and sent nothing.
	held atomic.Bool
	// sentAt is when it began, and asking is set while its router is asked how long it may wait.
	sentAt time.Time
	asking atomic.Bool
	// peerProbedAt is when the kernel began to probe the connection. Only the watch uses it.
	peerProbedAt time.Time
}

func (c *call) send(target *router) (*attempt, error) {
	try := &attempt{router: target, site: c.leavableSite(), resuming: len(c.lastID) > 0, sentAt: time.Now()}
	c.sent.Store(false)
	if !c.homePermits(c.at.Load()) {
		return nil, errPinned
	}
	try.ctx, try.stop = context.WithCancelCause(c.ctx)
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		c.sent.Store(true)
		try.reused.Store(info.Reused)
		try.upload.begin(info.Conn)
	}, WroteHeaderField: func(name string, _ []string) {
		if name == ":method" {
			try.http2.Store(true)
		}
	}, WroteRequest: func(httptrace.WroteRequestInfo) { try.upload.written.Store(true) }}
	request, err := c.build(httptrace.WithClientTrace(try.ctx, trace), target)
	if err != nil {
		try.stop(err)
		return nil, err
	}
	if !c.atHome() {
		c.bind(request.Header)
	}
	if c.search.Works {
		try.forbidResend(request)
	}
	try.reads.Add(1)
	go try.watch(c)
	try.response, err = c.base.RoundTrip(request) //nolint:bodyclose // close does
	try.reads.Add(1)
	c.http2 = try.http2.Load()
	if err == nil {
		target.noteAdvice(try.response)
	} else if c.repeats && !c.search.Works && try.reused.Load() {
		err = fmt.Errorf("%w: %w", errOldConn, err)
	}
	if err == nil && try.streaming() {
		c.noteTerms(try)
		try.open.Store(true)
		return try, nil
	}
	if err == nil {
		try.whole, err = try.readWhole()
	}
	err = try.explain(err)
	try.close()
	// An answer that is not streamed has no heartbeats to show that it was being worked on.
	c.search.Kept = try.held.Load() && !c.streamed() || try.upload.long.Load()
	if try.waited(c) {
		c.search.Waited()
	}
	if err != nil {
		return nil, err
	}
	c.noteTerms(try)
	try.response.Body = io.NopCloser(bytes.NewReader(try.whole))
	return try, nil
}

// forbidResend stops net/http from sending a keyed request again by itself when a reused connection breaks.
// Neither the router nor the call would know that the answer may have begun. HTTP/2 resends only what was not begun.
func (a *attempt) forbidResend(request *http.Request) {
	rewind := request.GetBody
	request.GetBody = func() (io.ReadCloser, error) {
		if a.upload.written.Load() && !a.http2.Load() {
			return nil, errOldConn
		}
		return rewind()
	}
}

// readWhole reads a body that is not a stream. It never returns part of one without an error.
func (a *attempt) readWhole() ([]byte, error) {
	whole, err := io.ReadAll(io.LimitReader(a, maxWholeBytes+1))
	isJSON := a.response.StatusCode == http.StatusOK && strings.HasPrefix(a.response.Header.Get("Content-Type"), "application/json")
	switch {
	case err != nil:
		return nil, err
	case len(whole) > maxWholeBytes:
		return nil, errTooLarge
	// Where no length was declared, a proxy can end half a body cleanly.
	case isJSON && a.response.ContentLength < 0 && a.response.Body != http.NoBody && !json.Valid(whole):
		return nil, errCutReply
	}
	return whole, nil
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
	if n > 0 && a.router.listening.Load() && time.Since(began) > time.Millisecond {
		a.router.hear()
	}
	return n, err
}

func (a *attempt) watch(c *call) {
	a.router.tries.Store(a, nil)
	defer a.router.tries.Delete(a)
	ticker := time.NewTicker(a.period(c, c.look()))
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
		uploading := a.uploading(c)
		quiet := reads == seen && reads%2 == 1 && !uploading
		seen = reads
		if !quiet || !a.upload.written.Load() && !a.open.Load() {
			heardAt = time.Now()
		}
		if !quiet {
			trustedAt = time.Now()
		}
		doublings := c.doublings()
		period, timeout := a.router.pace(c.look(), doublings, hurried)
		ticker.Reset(a.period(c, period))
		if reads%2 == 0 || uploading || !quiet && !hurried {
			continue
		}
		cancel := a.suspectSite(c, seen)
		found, unreachable := a.probe(c, doublings, period/2, timeout)
		cancel()
		if a.uploading(c) { // the probe waited behind it
			heardAt, trustedAt = time.Now(), time.Now()
			continue
		}
		// Behind a balancer, another router answers the probe. Leaving a slow router would only give it, or this process, more to do.
		stalled := found == prompt && a.overdue(c, time.Since(heardAt), c.look()<<doublings)
		if !stalled && found != silent {
			trustedAt = time.Now()
			a.noteLive(c, time.Since(heardAt), unreachable)
			a.learnWait(c, time.Since(heardAt))
		}
		hung := found == silent && a.blamed(c, time.Since(trustedAt))
		excused := c.stalls.excuses(time.Since(trustedAt), c.patience)
		if (stalled || hung) && !excused && a.reads.Load() == seen {
			a.abandon(hung, unreachable)
		}
	}
}

// probe checks the try's router. If no new connection can be made anywhere, as when a balancer
// stops, the try's own is the best that there is, for as long as it is heard from.
// But hosts that do not even refuse a connection, while another site answers, have lost their power or their network.
func (a *attempt) probe(c *call, doublings int, fresh, timeout time.Duration) (found verdict, unreachable bool) {
	found, cause := a.router.check(c.base, doublings, fresh, timeout)
	if found != silent || errors.Is(cause, errSilent) || c.reachesOtherThan(a.router) {
		return found, false
	}
	if !errors.Is(cause, syscall.ECONNREFUSED) && c.reachesOtherSite() {
		return silent, false
	}
	return prompt, true
}

// abandon ends the try, and if its router is hung or out of reach its connection too.
func (a *attempt) abandon(hung, unreachable bool) {
	a.stop(errSilent)
	if hung || unreachable {
		a.hangUp()
	}
}

// uploading reports whether the router has taken more of the request since the last call.
func (a *attempt) uploading(c *call) bool {
	moved := !a.open.Load() && a.upload.moved(c.notice)
	if moved {
		a.router.hear()
	}
	return moved
}

// noteLive records that nothing speaks against the router, though this try has had nothing for so long.
// Probes may use other connections, so the kernel is asked about the try's own.
func (a *attempt) noteLive(c *call, silence time.Duration, unreachable bool) {
	if silence <= c.notice {
		return
	}
	if conn := a.upload.conn.Load(); conn != nil {
		if a.peerProbedAt.IsZero() {
			socket.ProbePeer(*conn)
			a.peerProbedAt = time.Now()
		}
		probed := time.Since(a.peerProbedAt) > lostAfter/2 // after a stall of this process, the probes have only just begun
		if limit := c.notice + lostAfter; probed && silence > limit && !socket.HeardSince(*conn, time.Now().Add(-limit)) {
			a.abandon(false, true)
			return
		}
	}
	if unreachable {
		return
	}
	a.held.Store(true)
	// An answer that is not streamed has no event to show that the network is sound again.
	if c.doublings() > 0 && time.Duration(a.router.took.Load()) < c.look() && !c.streamed() {
		c.silences.Store(0)
	}
}

// blamed reports whether probes that have gone unanswered for so long speak of this try's router. The only
// address may be a balancer, which gave them to another. A stream that has begun is cheap to resume, so it takes no such risk.
func (a *attempt) blamed(c *call, unanswered time.Duration) bool {
	return len(c.routers()) > 1 || a.open.Load() || a.resuming || unanswered >= soleNotices*c.notice
}

// overdue reports whether a live router would have sent a heartbeat in so long a silence.
func (a *attempt) overdue(c *call, silence, look time.Duration) bool {
	switch {
	case a.open.Load():
		return silence >= max(c.stall, 2*look)
	case a.resuming && len(c.routers()) == 1: // A balancer may not know yet, and choose the same router again.
		return silence >= max(c.stall*2/3, look*4/3)
	case a.resuming:
		return silence >= max(c.stall, 4*look)
	}
	return silence >= statusStalls*c.stall+a.waitLeft(c) && c.streamed()
}

// hangUp closes the connection, which under HTTP/2 a cancel does not. Left open, it would get
// every later try and probe, and with its send buffer full even the cancel would wait for it.
func (a *attempt) hangUp() {
	if conn := a.upload.conn.Load(); conn != nil {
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
