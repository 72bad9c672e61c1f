package router

import (
	"context"
	"net"
	"sync"

	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// A stream that has been quiet for heartbeatBeats shows its client, and any proxy between, that it is alive. Each stream
// needs its own comment line, but those of one connection leave together. See journal/quiet-streams.md.
const (
	beatS          = 0.1
	heartbeatBeats = 5
	// A request with no idempotency key cannot go on at another router, so its client need not notice a silence as soon.
	unkeyedBeats = 9
	// A heartbeat sends the status, which an engine may yet make a 400, as after fetching an image. So the
	// first waits for the engine's first event, or for statusBeats, which is less than proxies wait.
	statusBeats = 200
	// heartbeatsARound take about a millisecond. More at once would hold up tokens, and pass for an overload.
	heartbeatsARound = 100
)

var heartbeatLine = []byte(chat.Heartbeat)

// heartbeats watches the clients of accepted requests. A timer for each would wake the router as often as its tokens do.
type heartbeats struct {
	mu    sync.Mutex
	conns map[net.Conn]*watchedConn
}

// watchedConn is a connection with accepted requests. Those that do not stream get no heartbeat, and are only watched.
type watchedConn struct {
	clients map[*client]struct{}
	// restingBeats must pass before the kernel is asked about it again.
	restingBeats int
}

func (h *heartbeats) start(c *client) {
	c.mostQuietBeats = heartbeatBeats
	if c.request.Header.Get(chat.HeaderIdempotencyKey) == "" {
		c.mostQuietBeats = unkeyedBeats
	}
	// The client of a repeat has only so much patience, and a heartbeat renews it.
	if header := c.request.Header; c.stream && header.Get(chat.HeaderLastEventID) == "" && header.Get(chat.HeaderRepeat) == "" {
		c.quietBeats.Store(c.mostQuietBeats - statusBeats)
	}
	conn := node.Conn(c.request.Context())
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.conns == nil {
		h.conns = map[net.Conn]*watchedConn{}
	}
	if h.conns[conn] == nil {
		h.conns[conn] = &watchedConn{clients: map[*client]struct{}{}}
	}
	h.conns[conn].clients[c] = struct{}{}
}

func (h *heartbeats) stop(c *client) {
	conn := node.Conn(c.request.Context())
	h.mu.Lock()
	defer h.mu.Unlock()
	if watched := h.conns[conn]; watched != nil {
		if delete(watched.clients, c); len(watched.clients) == 0 {
			delete(h.conns, conn)
		}
	}
}

// sendHeartbeats runs until ctx ends.
func (rt *Router) sendHeartbeats(ctx context.Context) {
	nextRound := func() {}
	if rounds, err := socket.NewRounds(); err == nil { // without files, they all go at once
		defer rounds.Close()
		nextRound = rounds.Next
	}
	rt.Clock.Every(ctx, beatS, func() { rt.heartbeats.beat(nextRound) })
}

func (h *heartbeats) beat(nextRound func()) {
	sent := 0
	for _, together := range h.look() {
		if sent >= heartbeatsARound {
			nextRound()
			sent = 0
		}
		sendTogether(together)
		sent += len(together)
	}
}

// sendTogether gives a heartbeat to some streams of one connection. It does not wait for their client.
func sendTogether(streams []*client) {
	if len(streams) == 1 && !streams[0].writeNow(heartbeatLine) {
		go streams[0].heartbeat()
	}
	if len(streams) <= 1 {
		return
	}
	defer node.HoldWrites(node.Conn(streams[0].request.Context()))()
	var begun sync.WaitGroup
	begun.Add(len(streams))
	for _, c := range streams {
		go func() {
			begun.Done()
			c.heartbeat()
		}()
	}
	begun.Wait()
}

// look counts a beat, and returns the streams that are to get a heartbeat, by connection.
func (h *heartbeats) look() (due [][]*client) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for conn, watched := range h.conns {
		var quiet, overdue bool
		for c := range watched.clients {
			beats := c.quietBeats.Add(1)
			quiet = quiet || beats%heartbeatBeats == 0
			overdue = overdue || c.stream && beats >= c.mostQuietBeats
		}
		if watched.restingBeats--; quiet && watched.restingBeats <= 0 {
			watched.restingBeats = heartbeatBeats
			watched.cancelIfLeft(conn)
		}
		if overdue {
			due = append(due, watched.quietStreams())
		}
	}
	return due
}

// quietStreams has those that are over halfway to a heartbeat. They take it early, and so fall into step.
func (w *watchedConn) quietStreams() []*client {
	streams := make([]*client, 0, len(w.clients))
	for c := range w.clients {
		if c.stream && 2*c.quietBeats.Load() > c.mostQuietBeats {
			streams = append(streams, c)
		}
	}
	return streams
}

// cancelIfLeft is for a connection on which some client is sent no output. net/http stops
// watching a connection at any byte past the request, such as a stray line break.
func (w *watchedConn) cancelIfLeft(conn net.Conn) {
	if socket.PeerLeft(conn) {
		for c := range w.clients {
			c.cancel()
		}
	}
}
