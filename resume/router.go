package resume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

var errNoConnection = errors.New("no new connection could be made to the router")

// router is what all requests know of one router.
type router struct {
	name string
	base url.URL
	// failed is set from a failure until the router answers a probe, and distant while it says that it is.
	failed, distant atomic.Bool
	// unready is set while it has failed its last probe, which ended at judgedAt.
	unready  atomic.Bool
	judgedAt atomic.Pointer[time.Time]
	// heard goes up when the router sends or takes any request's bytes, but only once each time that a probe sets listening.
	heard     atomic.Uint64
	listening atomic.Bool
	// took is the duration of the last probe.
	took atomic.Int64
	// tries has each *attempt that is under way as a key.
	tries sync.Map

	// checks has a prober for each doubling of the timeout, so that no request waits for a more patient one's probe, or takes a hastier one's verdict.
	checks   [maxDoublings + 1]prober
	rechecks prober
}

// prober sends one probe at a time, and keeps what the last one found.
type prober struct {
	// turn is a lock. Unlike a mutex, it lets fake time pass in tests.
	turn     chan struct{}
	probedAt time.Time
	verdict  verdict
	// cause is why the verdict is silent.
	cause error
}

func (p *prober) done() { <-p.turn }

// verdict is what a probe found.
type verdict int

const (
	silent verdict = iota
	// slow is a router that is alive, but it, the network or this process is behind.
	slow
	prompt
)

func newRouter(address string) (*router, error) {
	base, err := url.Parse(address)
	if err != nil || (base.Scheme != "http" && base.Scheme != "https") || base.Host == "" {
		return nil, fmt.Errorf("router %q: write it like http://127.0.0.1:8080", address)
	}
	base.Path = strings.TrimSuffix(strings.TrimRight(base.Path, "/"), "/v1")
	r := &router{name: address, base: *base}
	r.rechecks.turn = make(chan struct{}, 1)
	for i := range r.checks {
		r.checks[i].turn = make(chan struct{}, 1)
	}
	return r, nil
}

func (r *router) at(path, query string) *url.URL {
	target := r.base
	target.Path, target.RawQuery = target.Path+path, query
	return &target
}

func (r *router) noteAdvice(response *http.Response) {
	r.distant.Store(response.Header.Get(chat.HeaderDistant) != "")
}

// hangUpUnused closes a connection on which a probe had no answer, since under HTTP/2 it would get every later one.
// A try that shares it knows more, and closes it itself.
func (r *router) hangUpUnused(conn *net.Conn) {
	if conn == nil || *conn == nil {
		return
	}
	for try := range r.tries.Range {
		if used := try.(*attempt).upload.conn.Load(); used != nil && *used == *conn {
			return
		}
	}
	socket.HangUp(*conn)
}

func (r *router) hear() {
	r.listening.Store(false)
	r.heard.Add(1)
}

// pace gives the time between a watch's looks, and its probes' timeout.
func (r *router) pace(look time.Duration, doublings int, hurried bool) (period, timeout time.Duration) {
	period, timeout = look, probeLooks*look
	if hurried {
		period = look / 2
		timeout = min(timeout, look+hurriedTrips*cmp.Or(time.Duration(r.took.Load()), look))
	}
	return period, timeout << doublings
}

// check probes the router, which tells a hung router from a slow
// answer. Callers share a verdict that is no older than fresh, so a thousand quiet streams cost one probe.
func (r *router) check(base http.RoundTripper, doublings int, fresh, timeout time.Duration) (verdict, error) {
	p := &r.checks[doublings]
	p.turn <- struct{}{}
	defer p.done()
	if time.Since(p.probedAt) > fresh {
		r.probe(p, base, timeout)
	}
	return p.verdict, p.cause
}

// recheck probes a failed router in the background, so that no request has to find out whether it is back.
func (r *router) recheck(base http.RoundTripper, period time.Duration) {
	p := &r.rechecks
	select {
	case p.turn <- struct{}{}:
	default:
		return
	}
	if time.Since(p.probedAt) < period {
		p.done()
		return
	}
	go func() {
		defer p.done()
		r.probe(p, base, period)
	}()
}

func (r *router) probe(p *prober, base http.RoundTripper, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var conn atomic.Pointer[net.Conn]
	var dialling atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn:      func(info httptrace.GotConnInfo) { conn.Store(&info.Conn) },
		ConnectStart: func(_, _ string) { dialling.Store(true) },
		ConnectDone:  func(_, _ string, _ error) { dialling.Store(false) },
	})
	request := &http.Request{Method: http.MethodGet, URL: r.at("/readyz", ""), Header: http.Header{}}
	began := time.Now()
	heard := r.heard.Load()
	r.listening.Store(true)
	response, err := base.RoundTrip(request.WithContext(ctx))
	p.probedAt, p.cause = time.Now(), nil
	took := p.probedAt.Sub(began)
	r.took.Store(int64(took))
	switch {
	case err == nil && took < timeout/2:
		p.verdict = prompt
	case err == nil:
		p.verdict = slow
	// A router that still sends other answers is not hung. And a timeout that came late was this process's own stall.
	case ctx.Err() != nil && (r.heard.Load() != heard || took > timeout+timeout/2):
		p.verdict = slow
		return
	case ctx.Err() != nil && dialling.Load() && conn.Load() == nil: // a hung router's host would have taken the connection
		p.verdict, p.cause = silent, errNoConnection
	case ctx.Err() != nil:
		p.verdict, p.cause = silent, errSilent
		r.hangUpUnused(conn.Load())
	default:
		p.verdict, p.cause = silent, err
	}
	// A router that is draining is not ready for new requests, but will finish those it has.
	unready := err != nil || response.StatusCode >= http.StatusInternalServerError
	r.judgedAt.Store(new(p.probedAt))
	r.failed.Store(unready)
	r.unready.Store(unready)
	if err == nil {
		r.noteAdvice(response)
		_, _ = io.CopyN(io.Discard, response.Body, 1<<16) // only so that the connection is kept
		_ = response.Body.Close()
	}
}
