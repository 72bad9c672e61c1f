package resume

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/core/failover"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
	"github.com/ebbgate/ebbgate/internal/serve/sse"
)

const (
	// codeBusy marks, in a Failover's cause, a 429 that holds for one router only.
	codeBusy = "router_busy"
	// codeProxy is given to an error that is not in a router's words: a proxy's, for a router that is down.
	codeProxy = "engine_error"
	// After maxOldConns have broken in a row, the router is taken to have failed.
	maxOldConns = 8
)

// call is one request of the caller's, over all the routers that it tries.
type call struct {
	*Transport
	request *http.Request
	ctx     context.Context
	cancel  context.CancelFunc
	header  http.Header
	body    []byte
	repeats bool // whether it is safe to send twice

	// at is the site whose routers it tries. passed has the fallbacks that may not have it, or have not served it.
	at     atomic.Pointer[site]
	passed []*site
	// downSince is when it found that site down, or zero.
	downSince time.Time
	// unavailable is set if a router has answered 503 since the last progress, as one does while its engines load.
	unavailable bool
	// noReplacement is set if the latest router has said that its whole site cannot take the answer over.
	noReplacement bool
	// try names the latest try to the routers.
	try chat.Try
	// sent is whether the latest try got a connection, and http2 whether it spoke HTTP/2.
	sent  atomic.Bool
	http2 bool
	// resent is set while the latest try follows one that broke on an old connection to the same router.
	resent bool
	search failover.Search
	began  time.Time
	// progressed is when the answer last grew, as a duration since began.
	progressed atomic.Int64
	// silences counts the times that routers were found silent, since one was last heard working on the answer.
	silences atomic.Int32
	// mayWait is how long a router may keep the request unstarted. It is nil until one has been asked.
	mayWait atomic.Pointer[time.Duration]
	// streamed reports whether the request asks for a stream.
	streamed func() bool

	// What the caller has been given.
	lastID   []byte
	received chat.Received
}

func (t *Transport) newCall(request *http.Request, body []byte) *call {
	c := &call{Transport: t, request: request, header: request.Header, body: body, began: time.Now()}
	c.at.Store(t.sites[0])
	c.search = failover.Search{Routers: len(c.routers()), NoticeS: t.notice.Seconds(), PatienceS: t.patience.Seconds()}
	c.search.MayBeBalanced = len(t.sites) == 1  // otherwise a refusal leads to a fallback
	c.header.Set("Accept-Encoding", "identity") // events must be readable here
	_, works := chat.EndpointAt(apiPath(request.URL.Path))
	c.search.Works = works && request.Method == http.MethodPost
	reads := request.Method == http.MethodGet || request.Method == http.MethodHead || apiPath(request.URL.Path) == dialect.CountPath
	c.repeats = c.search.Works || reads
	c.streamed = sync.OnceValue(func() bool { return gjson.GetBytes(body, "stream").Bool() })
	if c.search.Works && c.header.Get(chat.HeaderIdempotencyKey) == "" {
		c.header.Set(chat.HeaderIdempotencyKey, chat.PrivateKeyPrefix+rand.Text())
	}
	c.try.Call = rand.Text()
	if id := c.header.Get(chat.HeaderLastEventID); id != "" { // the caller is itself resuming
		c.search.InDoubt = true
		c.lastID, c.received = []byte(id), chat.ReceivedIn(c.body)
		c.received.Reach(c.lastID)
	}
	c.ctx, c.cancel = context.WithCancel(request.Context())
	return c
}

// connect tries routers until one gives a response to pass on: an open stream, or any other read whole.
func (c *call) connect() (*attempt, error) {
	var refused *attempt
	for {
		try, err := c.tryNext()
		if err == nil {
			return try, nil
		}
		refused = cmp.Or(try, refused)
		if c.mayGoOn(err) {
			continue
		}
		if c.ctx.Err() != nil {
			return nil, context.Cause(c.ctx)
		}
		if refused != nil && !c.search.InDoubt {
			return refused, nil
		}
		return nil, c.explainStay(err)
	}
}

// tryNext asks one more router. With an error it also returns the try, if that got a response.
func (c *call) tryNext() (*attempt, error) {
	target, err := c.pick()
	if err != nil {
		return nil, err
	}
	try, err := c.send(target)
	// Each such try uses up one old connection, unless it is the caller's base transport that resends.
	for lost := 0; errors.Is(err, errOldConn) && lost < c.mostOldConns(); lost++ {
		c.search.LostConnection(time.Since(c.began).Seconds())
		c.resent = true
		try, err = c.send(target)
	}
	defer func() { c.resent = false }()
	if err == nil {
		err = c.judge(try)
	}
	if err != nil {
		c.leave(target, err)
	}
	return try, err
}

// mostOldConns is how many may break in a row. A read gets only one round of the routers, so it must outlast every idle one.
// Under HTTP/2 a try can break and leave its connection for the next.
func (c *call) mostOldConns() int {
	if c.search.Works || c.http2 {
		return maxOldConns
	}
	return idleConnections
}

// judge returns why another router should be asked, or nil if this response is the outcome.
func (c *call) judge(try *attempt) error {
	status := try.response.StatusCode
	busy := try.response.Header.Get(chat.HeaderBusy) != ""
	// A gateway that has just started gives a 404 until it has its routes. That is no verdict on an answer that may have begun.
	stray := status >= http.StatusBadRequest && c.search.InDoubt && !gjson.GetBytes(try.whole, "error").Exists()
	if status < http.StatusTooManyRequests && !stray || status == http.StatusTooManyRequests && !busy && c.atHome() && c.search.Settles(failover.Full) {
		return nil
	}
	failure := chat.ParseError(status, try.whole)
	if failure.Code == chat.CodeFailed {
		return nil
	}
	if busy {
		failure.Code = codeBusy
	}
	if failure.Code == codeProxy {
		failure.Message = http.StatusText(status)
	}
	return fmt.Errorf("status %d: %w", status, failure)
}

// leave records the end of a try that did not serve the call.
func (c *call) leave(target *router, cause error) {
	if errors.Is(cause, errSilent) {
		c.silences.Add(1)
	}
	c.giveUp(target, cause)
}

// giveUp records that target did not serve the call.
func (c *call) giveUp(target *router, cause error) {
	if c.ctx.Err() != nil {
		return
	}
	miss := c.missOf(cause)
	c.unavailable = c.unavailable || miss == failover.Unavailable
	if miss < failover.Busy {
		target.failed.Store(true)
	} else if miss > failover.Full { // the fault may be the site's: only its /readyz can tell
		target.recheck(c.base, c.notice)
	}
	reply, answered := errors.AsType[*chat.Error](cause)
	c.noReplacement = answered && failover.HoldsForSite(reasonOf(reply))
	if answered {
		c.search.Told(time.Since(c.began).Seconds(), reasonOf(reply))
	}
	c.search.Missed(time.Since(c.began).Seconds(), slices.Index(c.routers(), target), miss)
	if observe, ok := c.ctx.Value(traceKey{}).(func(Failover)); ok {
		observe(Failover{Router: target.name, Cause: cause, Sent: miss != failover.Unreached || c.resent})
	}
}

// reasonOf is what a client decides by. Only a router of 0.7.0, which gives no reason, has its message read.
func reasonOf(reply *chat.Error) wire.Reason {
	return cmp.Or(reply.Reason, wire.ReasonOfOldMessage(reply.Message))
}

func (c *call) missOf(cause error) failover.Miss {
	reply, answered := errors.AsType[*chat.Error](cause)
	switch {
	case !answered && !c.sent.Load():
		return failover.Unreached
	case !answered:
		return failover.Broken
	case reply.Code == codeBusy:
		return failover.Busy
	case reply.Status == http.StatusTooManyRequests:
		return failover.Full
	case reply.Refusal():
		return failover.Unavailable
	case reply.Code == codeProxy && reply.Status != http.StatusGatewayTimeout: // the next try may well take as long
		return failover.Dropped
	}
	return failover.Interruption(reasonOf(reply))
}

// mayGoOn reports whether to try another router, after any pause that is due.
func (c *call) mayGoOn(cause error) bool {
	if errors.Is(cause, errTooLarge) || errors.Is(cause, sse.ErrTooLarge) { // every router would send the same
		return false
	}
	if c.stalls.starved(time.Now()) { // its tries may be failing only for their own slowness
		c.search.PatienceS = starvedFactor * c.patience.Seconds()
	}
	if c.chooseSite() {
		return false
	}
	pauseS, goOn := c.search.Next(time.Since(c.began).Seconds(), mathrand.Float64())
	if !goOn || !c.repeats && c.sent.Load() || c.ctx.Err() != nil {
		return false
	}
	select {
	case <-c.ctx.Done():
		return false
	case <-time.After(time.Duration(pauseS * float64(time.Second))):
		return true
	}
}

func (c *call) progress() {
	c.search.Progressed()
	c.silences.Store(0)
	c.downSince, c.unavailable, c.noReplacement, c.passed = time.Time{}, false, false, nil
	c.progressed.Store(int64(time.Since(c.began)))
}

// waited is the time since the last progress. Any goroutine may call it.
func (c *call) waited() time.Duration {
	return time.Since(c.began) - time.Duration(c.progressed.Load())
}

// build returns the request for the rest of the answer.
func (c *call) build(ctx context.Context, target *router) (*http.Request, error) {
	body, header := c.body, c.header.Clone()
	if c.search.Works {
		c.try.Number++
		header.Set(chat.HeaderTry, c.try.String())
	}
	if c.try.Number > 1 {
		header.Set(chat.HeaderAge, strconv.FormatInt(time.Since(c.began).Milliseconds(), 10))
	}
	if c.search.InDoubt {
		header.Set(chat.HeaderRepeat, "1")
	}
	if c.search.InDoubt || c.search.TurnedAway() {
		header.Set(chat.HeaderWaited, strconv.FormatInt(max(c.waited().Milliseconds(), 1), 10))
	}
	if c.search.BlindS > 0 {
		header.Set(chat.HeaderBlind, strconv.Itoa(int(1000*c.search.BlindS)))
	}
	if len(c.lastID) > 0 {
		header.Set(chat.HeaderLastEventID, string(c.lastID))
		body = c.received.Body(body)
	}
	address := target.at(apiPath(c.request.URL.Path), c.request.URL.RawQuery)
	request, err := http.NewRequestWithContext(ctx, c.request.Method, address.String(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = header
	return request, nil
}
