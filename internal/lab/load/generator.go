// Package load plays a drill's clients and its operator over real sockets, and
// records what they send and get. It uses only Ebbgate's public HTTP interface.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
	"github.com/ebbgate/ebbgate/resume"
)

// Arrivals yields requests in order of time, as traffic.Stream does.
type Arrivals interface {
	Next() (traffic.Arrival, bool)
	Err() error
}

// Generator sends each request when it is due, however slowly earlier ones are
// answered, and checks every token. Only FollowUps wait for an answer.
type Generator struct {
	Clock clock.Clock
	// OriginS is the clock's reading at the run's start.
	OriginS float64
	// Routers are base URLs. An arrival's router wraps around the list.
	Routers []string
	// TenantKeys holds the secrets of the keys that arrivals name. APIKey stands in for any other.
	TenantKeys map[string]string
	APIKey     string
	Targets    record.Targets
	// These are for a site of a fleet. ResidencyKeys takes the place of APIKey, by may_run_in. Fallbacks are nearest first.
	ResidencyKeys map[string]string
	Fallbacks     []Fallback
	// Of Shards generators given the same arrivals, this one sends those whose index leaves the remainder Shard.
	Shard, Shards int
	// FollowUps, if set, are the arrivals that wait for their conversation's last answer. The shard that got that answer sends each.
	FollowUps *traffic.FollowUps
	// Sampled makes engines choose each run's tag at random, so that an answer spliced from two runs shows.
	Sampled bool
	// Direct sends each request once, as a client without the resume package does.
	Direct bool
	// HangUpS, if set, is when answers that are still running are left unfinished.
	HangUpS float64
	// Sink must be safe for concurrent use.
	Sink record.Sink

	transport http.RoundTripper
}

// Fallback is another site, to which clients may turn while their own is down.
type Fallback struct {
	Site    string
	Routers []string
}

// SessionHeader names the conversation of a Direct request, for a proxy that cannot read bodies.
const SessionHeader = "X-Session"

const (
	// idleConnections is kept for each router: every open stream has a connection of its own.
	idleConnections = 1 << 14
	// heartbeatS is how often the generator checks that it is being given time to run.
	heartbeatS = 0.02
)

// Run returns once every request has ended, or ctx has. Requests under way then are recorded as lost.
func (g *Generator) Run(ctx context.Context, arrivals Arrivals) error {
	shards := cmp.Or(g.Shards, 1)
	if g.Shard < 0 || g.Shard >= shards {
		return fmt.Errorf("shard %d does not exist: %d shards count from 0", g.Shard, shards)
	}
	files := newDialer()
	sockets := &http.Transport{DialContext: files.dial, MaxIdleConnsPerHost: idleConnections, IdleConnTimeout: time.Minute, DisableCompression: true}
	defer sockets.CloseIdleConnections()
	if err := g.connect(sockets); err != nil {
		return err
	}

	account := record.Generator{Shard: g.Shard, Shards: shards}
	stopWatching := g.watchStalls(ctx)
	var clients sync.WaitGroup
	var counts sendCounts
	if len(g.Fallbacks) > 0 {
		clients.Go(func() { g.introduceKeys(ctx) })
	}
	for arrival, ok := arrivals.Next(); ok; arrival, ok = arrivals.Next() {
		if arrival.Index%shards != g.Shard || g.FollowUps.Waits(&arrival) {
			continue
		}
		if !g.awaitTurn(ctx, arrival.AtS, &counts) {
			break
		}
		clients.Go(func() { g.converse(ctx, arrival, &counts) })
	}
	clients.Wait()
	account.Sent, account.SentBehind = int(counts.sent.Load()), int(counts.behind.Load())
	account.Denied = int(files.denied.Load())
	account.AtS, account.MaxStallS = g.nowS(), stopWatching()
	g.Sink.Generator(account)
	return cmp.Or(arrivals.Err(), ctx.Err())
}

type sendCounts struct{ sent, behind atomic.Int64 }

// awaitTurn returns when a request is due, and counts it as sent. It returns false if ctx ends first.
func (g *Generator) awaitTurn(ctx context.Context, atS float64, counts *sendCounts) bool {
	if waitS := atS - g.nowS(); (waitS > 0 && !g.Clock.Sleep(ctx, waitS)) || ctx.Err() != nil {
		return false
	}
	counts.sent.Add(1)
	if g.nowS()-atS > record.BehindS {
		counts.behind.Add(1)
	}
	return true
}

// converse sends a request, and then each turn that waits for the one before.
func (g *Generator) converse(ctx context.Context, arrival traffic.Arrival, counts *sendCounts) {
	for more := true; more; more = more && g.awaitTurn(ctx, arrival.AtS, counts) {
		seen := g.ask(ctx, arrival)
		g.Sink.Request(seen)
		arrival, more = g.FollowUps.After(arrival.Index, seen.EndS)
	}
}

func (g *Generator) nowS() float64 { return g.Clock.NowS() - g.OriginS }

func (g *Generator) connect(sockets http.RoundTripper) error {
	if len(g.Routers) == 0 {
		return errors.New("there is no router to send to")
	}
	tracked, err := trackRouters(sockets, g.Routers, g.Fallbacks)
	if err != nil || g.Direct {
		g.transport = tracked
		return err
	}
	config := resume.Config{Routers: g.Routers, Base: tracked, ClockScale: g.Clock.Scale()}
	for _, fallback := range g.Fallbacks {
		config.Fallbacks = append(config.Fallbacks, fallback.Routers)
	}
	g.transport, err = resume.New(config)
	return err
}

// watchStalls measures how long this process is kept waiting, which its clients would blame on Ebbgate.
func (g *Generator) watchStalls(ctx context.Context) (stop func() (longestS float64)) {
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan float64)
	go func() {
		longestS, lastS := 0.0, g.nowS()
		g.Clock.Every(ctx, heartbeatS, func() {
			nowS := g.nowS()
			longestS, lastS = max(longestS, nowS-lastS-heartbeatS), nowS
		})
		result <- longestS
	}()
	return func() float64 {
		cancel()
		return <-result
	}
}
