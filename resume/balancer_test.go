//go:build long

package resume_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/resume"
)

// balancer gives its first requests and probes to a router that hangs, and the rest to a healthy one.
type balancer struct {
	hung, healthy    hangsAt
	requests, probes atomic.Int32
	rescued          func()
}

func (b *balancer) RoundTrip(request *http.Request) (*http.Response, error) {
	left := &b.requests
	if request.Method == http.MethodGet {
		left = &b.probes
	}
	if left.Add(-1) >= 0 {
		return b.hung.RoundTrip(request)
	}
	if request.Method == http.MethodPost {
		b.rescued()
	}
	return b.healthy.RoundTrip(request)
}

// rescuedAfter is how long after its router hangs a stream reaches a healthy one.
func rescuedAfter(t *testing.T, hangsIn time.Duration, requests, probes int32) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		hung := time.Now().Add(hangsIn)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		b := &balancer{hung: hangsAt(hung), healthy: hangsAt(hung.Add(30 * time.Second)), rescued: cancel}
		b.requests.Store(requests)
		b.probes.Store(probes)
		transport, err := resume.New(resume.Config{Routers: []string{"http://balancer"}, Base: traced{b}})
		require.NoError(t, err)
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://balancer/v1/chat/completions", strings.NewReader(streamedBody))
		require.NoError(t, err)
		if hangsIn > 0 {
			request.Header.Set(chat.HeaderLastEventID, "e1")
		}
		if response, err := transport.RoundTrip(request); err == nil {
			_, _ = io.Copy(io.Discard, response.Body)
			_ = response.Body.Close()
		}
		took = time.Since(hung)
		cancel()
		time.Sleep(time.Minute)
	})
	return took
}

// traced says that each request got a connection and was sent, as net/http does.
type traced struct{ http.RoundTripper }

func (t traced) RoundTrip(request *http.Request) (*http.Response, error) {
	arrive(request)
	return t.RoundTripper.RoundTrip(request)
}

func TestAHungRouterBehindABalancerIsLeftInTime(t *testing.T) {
	for hangsIn := 200 * time.Millisecond; hangsIn < 4*time.Second; hangsIn += 130 * time.Millisecond {
		assert.Less(t, rescuedAfter(t, hangsIn, 1, 0), 1800*time.Millisecond, "at %v", hangsIn)
		assert.Less(t, rescuedAfter(t, hangsIn, 2, 0), 2900*time.Millisecond, "at %v, with the repeat sent there too", hangsIn)
	}
	assert.InDelta(t, 22, rescuedAfter(t, 0, 1, 0).Seconds(), 1.5, "before the status, which may take 20 s")
}

// As when a balancer stops gently: it closes its listener, and finishes what it has.
func TestAQuietAnswerIsKeptWhileNoNewConnectionCanBeMade(t *testing.T) {
	for addresses := 1; addresses <= 2; addresses++ {
		const notice = 250 * time.Millisecond
		var routers []*fakeRouter
		for range addresses {
			router := newRouter(t, 0, nil)
			router.before = func(http.ResponseWriter) {
				for _, each := range routers {
					each.dead.Store(true)
				}
				time.Sleep(10 * notice)
			}
			routers = append(routers, router)
		}
		transport := newTransport(t, resume.Config{Notice: notice, Patience: 20 * notice}, routers...)
		reply, err := official(routers[0].URL, transport).Chat.Completions.New(t.Context(), question)
		require.NoError(t, err)
		assert.Equal(t, wholeText(), reply.Choices[0].Message.Content)
	}
}

// A firewall whose table is full drops new connections without a word, and keeps those that it has.
func TestAQuietAnswerIsKeptWhileNewConnectionsAreDropped(t *testing.T) {
	const notice = 250 * time.Millisecond
	router := newRouter(t, 0, nil)
	router.before = func(http.ResponseWriter) {
		router.dead.Store(true)
		time.Sleep(10 * notice)
	}
	dialer := net.Dialer{Control: func(_, _ string, _ syscall.RawConn) error {
		if router.dead.Load() {
			<-t.Context().Done()
		}
		return t.Context().Err()
	}}
	base := &http.Transport{DialContext: dialer.DialContext}
	defer base.CloseIdleConnections()
	transport, err := resume.New(resume.Config{Routers: []string{router.URL}, Base: base, Notice: notice, Patience: 20 * notice})
	require.NoError(t, err)
	reply, err := official(router.URL, transport).Chat.Completions.New(t.Context(), question)
	require.NoError(t, err)
	assert.Equal(t, wholeText(), reply.Choices[0].Message.Content)
}
