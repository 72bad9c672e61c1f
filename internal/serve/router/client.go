package router

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// client is the response to one request. All that it sends takes one path: chat's events or body, then
// the form of the API that was asked, then the writer.
//
// The status waits for the first event or heartbeat, so that an engine's own 400 reaches the client as a 400.
type client struct {
	w       http.ResponseWriter
	request *http.Request
	peer    string
	// handshakeWait is how long the request waited for its connection to be secured.
	handshakeWait time.Duration
	// translator is nil for the engines' own APIs. chargeMemory, if set, is told how many bytes it holds.
	translator   *dialect.Translator
	chargeMemory func(bytes int)
	// stream is set once the request has been read.
	stream bool
	// cancel ends the request, as its client's leaving does.
	cancel context.CancelFunc
	// watch is set once the request has been accepted.
	watch *watch

	mu  sync.Mutex
	out writer
	// translated is reused for each piece of a stream.
	translated []byte
	// began is when its headers came. arrived and accepted are for the Server-Timing header. All are in real time.
	began, arrived, accepted time.Time
	// started is whether the status has been sent, and ended whether nothing more may be.
	started, ended bool
}

func newClient(w http.ResponseWriter, r *http.Request) *client {
	return &client{
		w: w, request: r, peer: peerOf(r), handshakeWait: node.HandshakeWait(r), translator: dialect.For(r.URL.Path), out: newWriter(w, r),
		began: time.Now(),
	}
}

// accept notes that a gate has the request. The heartbeats have not started yet.
func (c *client) accept() { c.accepted = time.Now() }

// nameRevision is called as the client gets some of the answer. Until then it could still start again on another revision.
func (c *client) nameRevision(revision string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.started && revision != "" {
		c.w.Header().Set(chat.HeaderRevision, revision)
	}
}

// heartbeat does nothing while a write is under way, since that shows life too.
func (c *client) heartbeat() {
	if c.mu.TryLock() {
		defer c.mu.Unlock()
		c.send(heartbeatLine, true)
	}
}

// answersWithin reports whether the client's host shows within wait that it can still be reached.
func (c *client) answersWithin(ctx context.Context, wait time.Duration) bool {
	since := time.Now()
	if c.stream { // which is quicker than a keep-alive probe
		c.heartbeat()
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	return socket.AwaitPeer(ctx, node.Conn(c.request.Context()), since)
}

func (c *client) pass(events *gatelink.Events) bool    { return c.write(events.Bytes, events.Final) }
func (c *client) passNow(events *gatelink.Events) bool { return c.writeNow(events.Bytes) }

func (c *client) copies() int {
	if c.translator != nil && !c.stream {
		return dialect.WholeCopies
	}
	return 1
}

// write sends whole events of a stream, or the whole of any other answer. It reports false if the client has gone.
func (c *client) write(data []byte, last bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(data) > 0 {
		c.send(data, !last) // The last write leaves with the end of the response, in one packet.
	}
	ok := !c.ended && !c.out.failed
	c.ended = c.ended || last
	return ok
}

// writeNow is write for a caller that must not wait. It reports false if it has done nothing.
func (c *client) writeNow(events []byte) bool {
	if len(events) == 0 || len(events) > socket.PartBytes || !c.mu.TryLock() {
		return false
	}
	if c.ended || !c.out.ready() || c.translator != nil && c.translator.Large() {
		c.mu.Unlock()
		return false
	}
	c.watch.wrote()
	data, _ := c.translate(events, nil) // a stream holds its own errors
	if len(data) <= socket.PartBytes {
		c.out.writePart(data, true)
		c.mu.Unlock()
		return true
	}
	// A small event can become a large one. The lock goes with it, so that nothing overtakes it.
	go func() {
		defer c.mu.Unlock()
		c.out.write(data, true)
	}()
	return true
}

func (c *client) send(data []byte, flush bool) {
	if c.ended || c.out.failed {
		return
	}
	data, err := c.translate(data, func(part []byte) { c.sendTranslated(part, flush) })
	if err != nil {
		c.started = true
		dialect.WriteError(c.w, c.request.URL.Path, err.For(c.request.Header))
		return
	}
	c.sendTranslated(data, flush)
}

func (c *client) sendTranslated(data []byte, flush bool) {
	if !c.started {
		c.start(len(data))
	}
	c.watch.wrote()
	c.out.write(data, flush)
}

// translate puts chat's events or body in the API's own form. The result is valid until the next call.
// The start of a long stream may go to spill, if that is set. The error is for a body that the API cannot give.
func (c *client) translate(data []byte, spill func([]byte)) ([]byte, *chat.Error) {
	if c.translator == nil {
		return data, nil
	}
	if !c.stream {
		return c.translator.Whole(data)
	}
	data = c.translator.SpillLines(c.translated[:0], data, spill)
	if cap(data) <= socket.PartBytes {
		c.translated = data
	}
	if c.chargeMemory != nil {
		c.chargeMemory(c.translator.PeakBytes())
	}
	return data, nil
}

func (c *client) start(firstBytes int) {
	c.started = true
	header := c.w.Header()
	if !c.accepted.IsZero() {
		place, total := c.accepted.Sub(c.arrived), time.Since(c.arrived)
		header.Set("Server-Timing", fmt.Sprintf("place;dur=%d, total;dur=%d", place.Milliseconds(), total.Milliseconds()))
	}
	if c.stream {
		chat.SetStreamHeaders(header)
		c.out.beginStream()
		return
	}
	header.Set("Content-Type", "application/json")
	header.Set("Content-Length", strconv.Itoa(firstBytes))
}

// withdraw stops the heartbeats if the status has not been sent, and reports whether that was so.
func (c *client) withdraw() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ended = c.ended || !c.started
	return !c.started
}

func (c *client) gone() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ended || c.out.failed
}

// finish ends the response, with err if it is not nil.
func (c *client) finish(err *chat.Error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case err == nil:
	case c.started:
		c.send(err.Event(), false)
	default:
		dialect.WriteError(c.w, c.request.URL.Path, err.For(c.request.Header))
	}
	if c.started && c.stream {
		c.out.endStream()
	}
	c.ended = true
}
