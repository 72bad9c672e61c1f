package h2

import (
	"bytes"
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/ebbgate/ebbgate/internal/base/socket"
)

const (
	firstWindowBytes = 65_535
	// writeInterval is the least time between two writes that hold only the middle of responses.
	writeInterval = time.Millisecond
)

// conn is one connection. It has a goroutine that reads, one that writes, and one for each handler.
type conn struct {
	settings
	ctx    context.Context //nolint:containedctx // the requests' own derive from it
	socket net.Conn
	// wake and hurry tell the writer that the queue has something, and that this should not wait for more.
	wake, hurry chan struct{}

	// mu guards the rest, and all streams.
	mu sync.Mutex
	// frames writes to queue, and so never fails. encoder writes to block.
	frames       *http2.Framer
	encoder      *hpack.Encoder
	queue, block bytes.Buffer
	// queueEmptied is signalled when the writer has emptied the queue.
	queueEmptied sync.Cond

	streams map[uint32]*stream
	// blocked streams have data for which the queue or a window had no room.
	blocked []*stream
	lastID  uint32
	// handlers counts the running handlers, including those whose streams have been reset.
	handlers int
	// sendWindow is the connection's, and streamWindow what a new stream starts with.
	sendWindow, streamWindow int
	receive                  window
	// leaving is set once GOAWAY has been sent, and ended once nothing more will be read.
	leaving, ended bool
	// fragile is set if the client would fail its open streams at a GOAWAY, and owesGoAway while one waits for them to end.
	fragile, owesGoAway bool
	// leaveBy is set once the connection is leaving and has no streams.
	leaveBy time.Time
}

func newConn(ctx context.Context, socket net.Conn, s settings) *conn {
	c := &conn{
		settings: s, ctx: ctx, socket: socket, wake: make(chan struct{}, 1), hurry: make(chan struct{}, 1),
		streams: map[uint32]*stream{}, sendWindow: firstWindowBytes, streamWindow: firstWindowBytes,
	}
	c.frames, c.encoder, c.queueEmptied.L = http2.NewFramer(&c.queue, nil), hpack.NewEncoder(&c.block), &c.mu
	_ = c.frames.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreams},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindowBytes},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: uint32(s.server.MaxHeaderBytes)})
	_ = c.frames.WriteWindowUpdate(0, receiveWindowBytes-firstWindowBytes)
	c.flush(true)
	return c
}

// flush has the queue written soon, or at once if it is urgent.
func (c *conn) flush(urgent bool) {
	notify(c.wake)
	if urgent {
		notify(c.hurry)
	}
}

func notify(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// writeAll returns when the connection has ended and its queue has been written, or a write has failed.
func (c *conn) writeAll() {
	var writing bytes.Buffer
	var extendedAt time.Time
	pause := time.NewTimer(0)
	defer pause.Stop()
	for last := false; !last; {
		<-c.wake
		select {
		case <-pause.C:
		case <-c.hurry:
		}
		pause.Reset(writeInterval)
		last = c.swapQueue(&writing)
		if time.Since(extendedAt) > time.Second {
			extendedAt = time.Now()
			_ = c.socket.SetWriteDeadline(extendedAt.Add(c.writeTimeout)) // the write reports a closed connection
		}
		if _, err := writing.WriteTo(c.socket); err != nil {
			socket.HangUp(c.socket)
			c.end(err)
			return
		}
		if writing.Cap() > frameBytes {
			writing = bytes.Buffer{}
		}
	}
}

// swapQueue swaps the queue with an empty buffer, and reports whether nothing can follow it.
func (c *conn) swapQueue(empty *bytes.Buffer) (last bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue, *empty = *empty, c.queue
	c.unblock()
	c.queueEmptied.Broadcast()
	return c.ended
}

// unblock gives each stream that waits for room a turn. One that used it goes to the back.
func (c *conn) unblock() {
	waiting := c.blocked
	c.blocked = nil
	var served []*stream
	for _, s := range waiting {
		sent := c.sendData(s, s.spooled)
		s.spooled = s.spooled[sent:]
		switch {
		case len(s.spooled) == 0:
			s.spooled = nil
			s.changed.Broadcast()
		case sent > 0:
			served = append(served, s)
		default:
			c.blocked = append(c.blocked, s)
		}
		if sent > 0 {
			c.flush(true)
		}
	}
	c.blocked = append(c.blocked, served...)
}

// sendData queues as much as there is room for, and returns how much that was.
func (c *conn) sendData(s *stream, data []byte) (sent int) {
	for c.queue.Len() < queueBytes {
		size := min(len(data)-sent, frameBytes, c.sendWindow, s.sendWindow)
		if size <= 0 {
			break
		}
		_ = c.frames.WriteData(s.id, false, data[sent:sent+size])
		c.sendWindow -= size
		s.sendWindow -= size
		sent += size
	}
	return sent
}

func (c *conn) sendHeaders(id uint32, fields []hpack.HeaderField, endsStream bool) {
	for _, field := range fields {
		_ = c.encoder.WriteField(field) // it writes to a buffer
	}
	first := http2.HeadersFrameParam{StreamID: id, BlockFragment: c.block.Next(frameBytes), EndStream: endsStream}
	first.EndHeaders = c.block.Len() == 0
	_ = c.frames.WriteHeaders(first)
	for c.block.Len() > 0 {
		next := c.block.Next(frameBytes)
		_ = c.frames.WriteContinuation(id, c.block.Len() == 0, next)
	}
}

// reset ends a stream, which need not be open.
func (c *conn) reset(id uint32, code http2.ErrCode) {
	_ = c.frames.WriteRSTStream(id, code)
	c.flush(true)
	if s := c.streams[id]; s != nil {
		s.close(http2.StreamError{StreamID: id, Code: code})
	}
}

// failsAtGoAway reports whether a client may be built on Python's h2, as httpx is, which takes no frame after a GOAWAY.
// Others get theirs at once, so that they send new requests elsewhere while a long answer finishes here.
func failsAtGoAway(userAgent string) bool {
	return userAgent == "" || strings.Contains(strings.ToLower(userAgent), "python")
}

// goAway lets the open streams finish, and takes no others. A fragile client is served as before until it has none.
func (c *conn) goAway(code http2.ErrCode) {
	if c.leaving && code == http2.ErrCodeNo {
		return
	}
	c.owesGoAway = code == http2.ErrCodeNo && c.fragile && len(c.streams) > 0
	if c.owesGoAway {
		return
	}
	c.leaving = true
	_ = c.frames.WriteGoAway(c.lastID, code, nil)
	c.flush(true)
	c.limitIdle()
}

// limitIdle ends the reading of a connection that stays without streams. Deadlines fail only once it is closed.
func (c *conn) limitIdle() {
	switch {
	case len(c.streams) > 0:
	case c.owesGoAway:
		c.goAway(http2.ErrCodeNo)
	case c.leaving:
		if c.leaveBy.IsZero() {
			c.leaveBy = time.Now().Add(c.writeTimeout)
		}
		_ = c.socket.SetReadDeadline(time.Now().Add(min(goAwayTimeout, time.Until(c.leaveBy))))
	default:
		_ = c.socket.SetReadDeadline(time.Now().Add(c.server.IdleTimeout))
	}
}

// end fails every stream, and tells the client why if the fault was its own.
func (c *conn) end(cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	code, _ := errors.AsType[http2.ConnectionError](cause) // no error, for any other cause
	if errors.Is(cause, http2.ErrFrameTooLarge) {
		code = http2.ConnectionError(http2.ErrCodeFrameSize)
	}
	c.goAway(http2.ErrCode(code))
	for _, s := range c.streams {
		s.close(net.ErrClosed)
	}
	c.ended = true
	c.flush(true)
	c.queueEmptied.Broadcast()
}
