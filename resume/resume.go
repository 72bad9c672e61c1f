// Package resume lets an answer outlive the router that was serving it.
//
// Its Transport goes under any OpenAI or Anthropic client. It spreads requests over several
// Ebbgate routers and gives each an Idempotency-Key. When a router dies, hangs
// or is cut off, it asks another for exactly the rest of the answer. A stream
// that it cannot finish ends in an error, never in a clean close.
package resume

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/failover"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// The defaults of Config.
const (
	DefaultNotice   = failover.NoticeS * 1000 * time.Millisecond
	DefaultPatience = failover.PatienceS * time.Second
)

const idleConnections = 256

// ErrUnreachable means that no router took the request, so no work has started.
var ErrUnreachable = errors.New("no router can be reached")

// Config sets up a Transport. Only Routers is required.
type Config struct {
	// Routers are base URLs, such as http://10.0.0.1:8080, with or without /v1.
	Routers []string
	// Fallbacks are other sites, nearest first, each as its routers. While Routers are down or answer 503, a request goes to the first
	// that is up and that its API key's may_run_in allows. One with its caller's own Idempotency-Key never does.
	Fallbacks [][]string
	// Base carries the requests. The default is like http.DefaultTransport, with more idle connections.
	Base http.RoundTripper
	// Notice is the longest that a hung router goes unnoticed. The default is 1.5 s.
	// Behind a load balancer, or in a client that is short of CPU, it takes longer: see docs/clients.md.
	Notice time.Duration
	// Patience is how long to keep trying to finish a broken answer. The default is 30 s.
	Patience time.Duration
	// ClockScale divides every period, for a simulated site. The default is 1.
	ClockScale float64
}

// Transport is an http.RoundTripper that is safe for concurrent use. It sends
// every request to a router, whatever host its URL names, so give it a client of its own.
type Transport struct {
	stalls           stalls
	base             http.RoundTripper
	notice, patience time.Duration
	// sites has the home site, and then the fallbacks.
	sites []*site
	// stall is the silence that ends a stream even if probes are answered. Heartbeats come no faster for a shorter notice.
	stall time.Duration
}

// New checks config and returns its Transport.
func New(config Config) (*Transport, error) {
	scale := cmp.Or(config.ClockScale, 1)
	if config.Notice < 0 || config.Patience < 0 || scale < 0 || math.IsNaN(scale) || math.IsInf(scale, 0) {
		return nil, errors.New("notice, patience and clock scale must be positive")
	}
	transport := &Transport{
		base:     config.Base,
		notice:   time.Duration(float64(cmp.Or(config.Notice, DefaultNotice)) / scale),
		patience: time.Duration(float64(cmp.Or(config.Patience, DefaultPatience)) / scale),
	}
	transport.stall = max(time.Duration(float64(stall)/scale), transport.notice-transport.notice/looksPerNotice)
	if transport.base == nil {
		setup := cmp.Or(config.Patience, DefaultPatience) // it goes on after its request has given up
		transport.base = &http.Transport{
			DialContext: (&net.Dialer{Timeout: setup}).DialContext, TLSHandshakeTimeout: setup,
			Proxy: http.ProxyFromEnvironment, ForceAttemptHTTP2: true,
			MaxIdleConnsPerHost: idleConnections, IdleConnTimeout: time.Minute,
		}
	}
	for _, addresses := range append([][]string{config.Routers}, config.Fallbacks...) {
		next, err := newSite(addresses)
		if err != nil {
			return nil, err
		}
		transport.sites = append(transport.sites, next)
	}
	return transport, nil
}

// exchange gets the response to a request whose body has been read.
func (t *Transport) exchange(request *http.Request, body []byte) (*http.Response, error) {
	call := t.newCall(request, body)
	repeat := call.search.InDoubt || request.Header.Get(chat.HeaderRepeat) != ""
	if wait := t.stalls.swampedFor(); wait > 0 && call.search.Works && !repeat {
		call.cancel()
		return failure(chat.Overloaded("the process that sends this request is too short of CPU to read another answer", wait)), nil
	}
	call.chooseSite()
	try, err := call.connect()
	if err != nil {
		call.cancel()
		switch {
		case request.Context().Err() != nil:
			return nil, err
		case call.search.InDoubt:
			return failure(chat.Failed("no router gave the answer, which may have started: %v", err).For(request.Header)), nil
		}
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	response := *try.response
	if !try.streaming() {
		call.cancel()
		return &response, nil
	}
	response.Body, response.ContentLength = newStream(call, try), -1
	response.Header.Del("Content-Length")
	return &response, nil
}

// failure is a response and not an error, because clients repeat a request
// after a transport's error, and it would then run again under a new key.
func failure(err *chat.Error) *http.Response {
	body := err.JSON()
	response := &http.Response{
		StatusCode: err.Status, Status: fmt.Sprint(err.Status, " ", http.StatusText(err.Status)),
		Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Header: http.Header{},
		Body: io.NopCloser(bytes.NewReader(body)), ContentLength: int64(len(body)),
	}
	err.SetHeaders(response.Header)
	return response
}

// CloseIdleConnections closes those of the base transport.
func (t *Transport) CloseIdleConnections() { (&http.Client{Transport: t.base}).CloseIdleConnections() }

// Failover describes one router that a request gave up on.
type Failover struct {
	// Router is its URL, as in Config.
	Router string
	Cause  error
	// Sent is false if no connection was made, so that the router cannot have seen the request.
	Sent bool
}

type traceKey struct{}

// WithTrace returns a context whose requests call observe at each failover,
// from RoundTrip or from a read of the response's body.
func WithTrace(ctx context.Context, observe func(Failover)) context.Context {
	return context.WithValue(ctx, traceKey{}, observe)
}

// apiPath drops whatever the client's base URL put before /v1.
func apiPath(path string) string {
	if start := strings.LastIndex(path, "/v1/"); start >= 0 {
		return path[start:]
	}
	return "/v1" + path
}
