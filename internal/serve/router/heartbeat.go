package router

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// A stream that has been quiet for heartbeatBeats shows its client, and any proxy between, that it is alive. Each stream
// needs its own comment line, but those of one connection leave in one write. See journal/quiet-streams.md.
const (
	beatS          = 0.1
	heartbeatBeats = 5
	// A stream with no idempotency key cannot go on at another router, so its client need not notice a silence as soon.
	unkeyedBeats = 8
	// A heartbeat sends the status, which an engine may yet make a 400, as after fetching an image. So the
	// first waits for the engine's first event, or for statusBeats, which is less than proxies wait.
	statusBeats = 200
	// heartbeatsARound take about a millisecond. More at once would hold up tokens, and pass for an overload.
	heartbeatsARound = 100
)

var heartbeatLine = []byte(chat.Heartbeat)

// heartbeats watches the clients of accepted requests. A timer for each would wake the router as often as its tokens do.
// Those that do not stream get no heartbeat, and are only checked for having left.
type heartbeats struct {
	beats atomic.Int64

	mu sync.Mutex
	// wheel has each watch at the beat of its next look, modulo its length. A write does not move a watch: the look does.
	wheel [unkeyedBeats + 1][]*watch
}

// watch is one client's place in the wheel.
type watch struct {
	all *heartbeats
	// client is nil once it has stopped. heartbeats.mu guards it.
	client      *client
	conn        net.Conn
	periodBeats int64
	// dueBeat is that of its next heartbeat, and wroteBeat that of its last output.
	dueBeat, wroteBeat atomic.Int64
}

// wrote puts off the next heartbeat. The watch may be nil.
func (w *watch) wrote() {
	if w != nil {
		beat := w.all.beats.Load()
		w.wroteBeat.Store(beat)
		w.dueBeat.Store(beat + w.periodBeats)
	}
}

func (h *heartbeats) start(c *client) {
	if c.watch != nil {
		return
	}
	w, header := &watch{all: h, client: c, conn: node.Conn(c.request.Context()), periodBeats: heartbeatBeats}, c.request.Header
	if c.stream && header.Get(chat.HeaderIdempotencyKey) == "" {
		w.periodBeats = unkeyedBeats
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	c.watch = w
	w.wrote()
	// The client of a repeat has only so much patience, and a heartbeat renews it.
	if header.Get(chat.HeaderLastEventID) == "" && header.Get(chat.HeaderRepeat) == "" {
		w.dueBeat.Store(h.beats.Load() + statusBeats)
	}
	h.schedule(w, h.beats.Load()+w.periodBeats)
}

func (h *heartbeats) schedule(w *watch, beat int64) {
	slot := &h.wheel[beat%int64(len(h.wheel))]
	*slot = append(*slot, w)
}

func (h *heartbeats) stop(c *client) {
	if c.watch != nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		c.watch.client = nil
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
	for conn, streams := range h.look() {
		if sent >= heartbeatsARound {
			nextRound()
			sent = 0
		}
		sendTogether(conn, streams)
		sent += len(streams)
	}
}

// look counts a beat, and returns the streams that are to get a heartbeat, by connection.
func (h *heartbeats) look() map[net.Conn][]*client {
	h.mu.Lock()
	defer h.mu.Unlock()
	beat, due := h.beats.Add(1), map[net.Conn][]*client{}
	slot := &h.wheel[beat%int64(len(h.wheel))]
	for _, w := range *slot {
		c, next := w.client, beat+w.periodBeats
		if c == nil {
			continue
		}
		if beat >= w.wroteBeat.Load()+w.periodBeats {
			c.cancelIfLeft(w.conn)
		}
		if dueBeat := w.dueBeat.Load(); dueBeat > beat {
			next = min(next, dueBeat)
		} else if c.stream {
			due[w.conn] = append(due[w.conn], c)
		}
		h.schedule(w, next)
	}
	clear(*slot)
	*slot = (*slot)[:0]
	return due
}

// sendTogether gives a heartbeat to some streams of one connection. It does not wait for their client.
func sendTogether(conn net.Conn, streams []*client) {
	if len(streams) == 1 {
		if !streams[0].writeNow(heartbeatLine) {
			go streams[0].heartbeat()
		}
		return
	}
	defer node.HoldWrites(conn)()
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

// cancelIfLeft looks at a client that is sent no output. net/http stops watching a connection of HTTP/1
// at any byte past the request, such as a stray line break. It always reads one of HTTP/2.
func (c *client) cancelIfLeft(conn net.Conn) {
	if c.request.ProtoMajor == 1 && socket.PeerLeft(conn) {
		c.cancel()
	}
}
