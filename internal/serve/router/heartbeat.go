package router

import (
	"sync"

	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// A stream that has been quiet for heartbeatBeats shows its client, and any proxy between, that it is alive.
const (
	beatS          = 0.1
	heartbeatBeats = 5
	// A heartbeat sends the status, which an engine may yet make a 400, as after fetching an image. So the
	// first waits for the engine's first event, or for statusBeats, which is less than proxies wait.
	statusBeats = 200
)

// heartbeats watches the streams of accepted requests. A timer for each would wake the router as often as its tokens do.
type heartbeats struct {
	mu sync.Mutex
	// whole are the clients that do not stream. They get none, and are only watched.
	clients, whole map[*client]struct{}
}

func (h *heartbeats) start(c *client) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.clients == nil {
		h.clients, h.whole = map[*client]struct{}{}, map[*client]struct{}{}
	}
	if !c.stream {
		h.whole[c] = struct{}{}
		return
	}
	// The client of a repeat has only so much patience, and a heartbeat renews it.
	header := c.request.Header
	if header.Get(chat.HeaderLastEventID) == "" && header.Get(chat.HeaderRepeat) == "" {
		c.quietBeats.Store(heartbeatBeats - statusBeats)
	}
	h.clients[c] = struct{}{}
}

func (h *heartbeats) stop(c *client) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.clients, c)
	delete(h.whole, c)
}

func (h *heartbeats) beat() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for c := range h.clients {
		beats := c.quietBeats.Add(1)
		c.cancelIfLeft(beats)
		if beats >= heartbeatBeats {
			go c.heartbeat()
		}
	}
	for c := range h.whole {
		c.cancelIfLeft(c.quietBeats.Add(1))
	}
}

// cancelIfLeft looks, as often as a heartbeat would, at a client that is sent no output. net/http stops
// watching a connection at any byte past the request, such as a stray line break.
func (c *client) cancelIfLeft(beats int32) {
	if beats%heartbeatBeats == 0 && socket.PeerLeft(node.Conn(c.request.Context())) {
		c.cancel()
	}
}
