package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// message is what one call sends. Only a change has a ticket.
type message struct {
	method, path, ticket string
	request              any
}

// do tries controllers until one gives a final answer. Every request is safe to repeat, so tries are hedged: if a
// controller is slow to answer, as a paused one is, the next is tried while the first try goes on.
func (c *Client) do(ctx context.Context, m message, reply any) (int, error) {
	const hedgeAfter, roundPause = 500 * time.Millisecond, 100 * time.Millisecond
	body, err := json.Marshal(m.request)
	switch {
	case err != nil:
		return 0, refusal(http.StatusBadRequest, "invalid_request", err.Error())
	case len(c.urls) == 0:
		return 0, refusal(http.StatusBadRequest, "invalid_request", "no controller's URL was given")
	case m.request == nil:
		body = nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.Patience)
	defer cancel()
	tries, busy := make(chan try, len(c.urls)), make([]bool, len(c.urls))
	var failed failures
	untrusted := map[int]bool{}
	next, start := int(c.preferred.Load()), time.NewTimer(0)
	defer start.Stop()
	for {
		select {
		case <-start.C:
			if i := next % len(c.urls); !busy[i] {
				busy[i] = true
				go func() { tries <- c.try(ctx, i, m, body) }()
			}
			next++
			start.Reset(hedgeAfter)
		case t := <-tries:
			busy[t.controller] = false
			if t.decides(failed.unknown || slices.Contains(busy, true)) {
				c.preferred.Store(int64(t.controller))
				return t.status, t.decode(reply)
			}
			failed.add(t)
			if t.untrusted() {
				untrusted[t.controller] = true
				if len(untrusted) == len(c.urls) {
					cancel() // waiting will not mend that
				}
			}
			start.Reset(roundPause / time.Duration(len(c.urls)))
		case <-ctx.Done():
			for _, waiting := range busy {
				if waiting {
					failed.add(<-tries)
				}
			}
			return 0, failed.problem(m.method)
		}
	}
}

// try is one request to one controller.
type try struct {
	controller int
	connected  bool
	status     int
	body       []byte
	err        error
	// settled is set if the reply holds for every copy of the request. That is true of any reply to a read.
	settled bool
}

func (c *Client) try(ctx context.Context, controller int, m message, body []byte) (t try) {
	ctx, connected := watchConnection(ctx)
	defer func() { t.controller, t.connected = controller, connected.Load() }()
	request, err := http.NewRequestWithContext(ctx, m.method, strings.TrimSuffix(c.urls[controller], "/")+m.path, bytes.NewReader(body))
	if err != nil {
		return try{err: err}
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	request.Header.Set("Content-Type", "application/json")
	if m.ticket != "" {
		request.Header.Set(TicketHeader, m.ticket)
		tellWait(request)
	}
	response, err := c.http.Do(request)
	if err != nil {
		return try{err: err}
	}
	defer response.Body.Close()
	t.status = response.StatusCode
	t.settled = t.status < http.StatusMultipleChoices || response.Header.Get(TicketHeader) == m.ticket
	t.body, t.err = io.ReadAll(response.Body)
	return t
}

// watchConnection reports whether a request got a connection, and so may have been sent. The request's error does not
// say.
func watchConnection(ctx context.Context) (_ context.Context, connected *atomic.Bool) {
	connected = new(atomic.Bool)
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }}), connected
}

func (t try) final() bool { return t.err == nil && t.status < http.StatusInternalServerError }

// decides reports whether this try's reply is the call's result. A refusal that the leader did not make, such as that of
// a wrong token, decides nothing while another copy of the change may be recorded.
func (t try) decides(othersInDoubt bool) bool { return t.final() && (t.settled || !othersInDoubt) }

func (t try) untrusted() bool {
	_, is := errors.AsType[*tls.CertificateVerificationError](t.err)
	return is
}

func (t try) decode(reply any) error {
	if t.status >= http.StatusMultipleChoices {
		return t.problem()
	}
	if err := json.Unmarshal(t.body, reply); err != nil {
		return unknownOutcome("the reply is not a controller's: " + err.Error())
	}
	return nil
}

func (t try) problem() *Error {
	p := &Error{Status: t.status, Outcome: Refused}
	if t.connected && !t.final() {
		p.Outcome = Unknown
	}
	switch {
	case t.untrusted():
		p.Detail = Detail{"unreachable", t.err.Error() + "; if its authority is private, give that with --ca-file"}
	case t.err != nil:
		p.Detail = Detail{"unreachable", t.err.Error()}
	case json.Unmarshal(t.body, p) != nil || p.Detail.Message == "":
		p.Detail = Detail{"unexpected_reply", fmt.Sprintf("HTTP %d, with a body that is not a controller's", t.status)}
	}
	return p
}

// failures sums up the tries of one call.
type failures struct {
	unknown bool
	// telling is the most useful cause: a controller's own words, if any answered.
	telling *Error
}

func (f *failures) add(t try) {
	p := t.problem()
	// A success that came as the call gave up was not passed on.
	f.unknown = f.unknown || p.Outcome == Unknown || t.final() && t.status < http.StatusMultipleChoices
	cutShort := errors.Is(t.err, context.DeadlineExceeded) || errors.Is(t.err, context.Canceled)
	if f.telling == nil || !t.final() && !cutShort && (t.status != 0 || f.telling.Status == 0) {
		f.telling = p
	}
}

func (f *failures) problem(method string) *Error {
	cause := "the call was cancelled"
	if f.telling != nil {
		cause = f.telling.Error()
	}
	switch {
	case !f.unknown || method == http.MethodGet:
		return refusal(http.StatusServiceUnavailable, codeNoLeader, "no controller could answer: "+cause)
	case f.telling.Detail.Code == "outcome_unknown":
		return f.telling
	default:
		return unknownOutcome(cause)
	}
}
