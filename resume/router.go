package resume

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// router is what all requests know of one router.
type router struct {
	name string
	base url.URL
	// failed is set from a failure until the router answers a probe, and distant while it says that it is.
	failed, distant atomic.Bool
	// heard is set when any answer gets bytes from the router.
	heard atomic.Bool
	// took is the duration of the last probe.
	took atomic.Int64

	probing  sync.Mutex
	probedAt time.Time
	verdict  verdict
}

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
	return &router{name: address, base: *base}, nil
}

func (r *router) at(path, query string) *url.URL {
	target := r.base
	target.Path, target.RawQuery = target.Path+path, query
	return &target
}

func (r *router) noteAdvice(response *http.Response) {
	r.distant.Store(response.Header.Get(chat.HeaderDistant) != "")
}

// pace gives the time between a watch's looks, and its probes' timeout.
func (r *router) pace(look time.Duration, hurried bool) (period, timeout time.Duration) {
	period, timeout = look, probeLooks*look
	if hurried {
		period = look / 2
		timeout = min(timeout, look+hurriedTrips*cmp.Or(time.Duration(r.took.Load()), look))
	}
	return period, timeout
}

// check probes the router, which tells a hung router from a slow
// answer. Callers share a verdict that is no older than fresh, so a thousand quiet streams cost one probe.
func (r *router) check(base http.RoundTripper, fresh, timeout time.Duration) verdict {
	r.probing.Lock()
	defer r.probing.Unlock()
	if time.Since(r.probedAt) > fresh {
		r.probe(base, timeout)
	}
	return r.verdict
}

// recheck probes a failed router in the background, so that no request has to find out whether it is back.
func (r *router) recheck(base http.RoundTripper, period time.Duration) {
	if !r.probing.TryLock() {
		return
	}
	if time.Since(r.probedAt) < period {
		r.probing.Unlock()
		return
	}
	go func() {
		defer r.probing.Unlock()
		r.probe(base, period)
	}()
}

func (r *router) probe(base http.RoundTripper, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	request := &http.Request{Method: http.MethodGet, URL: r.at("/readyz", ""), Header: http.Header{}}
	began := time.Now()
	r.heard.Store(false)
	response, err := base.RoundTrip(request.WithContext(ctx))
	r.probedAt = time.Now()
	took := r.probedAt.Sub(began)
	r.took.Store(int64(took))
	switch {
	case err == nil && took < timeout/2:
		r.verdict = prompt
	case err == nil:
		r.verdict = slow
	// A router that still sends other answers is not hung. And a timeout that came late was this process's own stall.
	case ctx.Err() != nil && (r.heard.Load() || took > timeout+timeout/2):
		r.verdict = slow
		return
	default:
		r.verdict = silent
	}
	// A router that is draining is not ready for new requests, but will finish those it has.
	r.failed.Store(err != nil || response.StatusCode >= http.StatusInternalServerError)
	if err == nil {
		r.noteAdvice(response)
		_, _ = io.CopyN(io.Discard, response.Body, 1<<16) // only so that the connection is kept
		_ = response.Body.Close()
	}
}
