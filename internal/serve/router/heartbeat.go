package router

import (
	"sync"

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
	mu      sync.Mutex
	clients map[*client]struct{}
}

func (h *heartbeats) start(c *client) {
	if !c.stream {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.clients == nil {
		h.clients = map[*client]struct{}{}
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
}

func (h *heartbeats) beat() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for c := range h.clients {
		if c.quietBeats.Add(1) >= heartbeatBeats {
			go c.heartbeat()
		}
	}
}
