package h2

import (
	"bytes"
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/ebbgate/ebbgate/internal/base/socket"
)

var errFinished = errors.New("the response has ended")

// response is the part of a stream that its handler writes. A stream is an http.ResponseWriter and a socket.Spooler.
type response struct {
	sendWindow int
	// spooled waits for room. While it holds anything, the stream is among its connection's blocked ones.
	spooled       []byte
	writeDeadline time.Time
	// started is set once the headers are queued, and flushed once they have been hurried.
	started, flushed, spooling, bodiless bool

	header http.Header
	status int
}

func (s *stream) Header() http.Header { return s.header }

// WriteHeader sends no informational status.
func (s *stream) WriteHeader(status int) {
	if s.status == 0 && status >= http.StatusOK {
		s.status = status
	}
}

// start queues the headers, if that is still to do. firstData may show what the body is.
func (s *stream) start(firstData []byte, endsStream bool) {
	if s.started || s.closed != nil {
		return
	}
	s.started = true
	fields := []hpack.HeaderField{
		{Name: ":status", Value: strconv.Itoa(cmp.Or(s.status, http.StatusOK))},
		{Name: "date", Value: time.Now().UTC().Format(http.TimeFormat)},
	}
	if _, typed := s.header["Content-Type"]; !typed && len(firstData) > 0 {
		s.header.Set("Content-Type", http.DetectContentType(firstData))
	}
	for name, values := range s.header {
		name = strings.ToLower(name)
		for _, value := range values {
			if httpguts.ValidHeaderFieldName(name) && httpguts.ValidHeaderFieldValue(value) && !slices.Contains(connectionHeaders, name) {
				fields = append(fields, hpack.HeaderField{Name: name, Value: value})
			}
		}
	}
	s.conn.sendHeaders(s.id, fields, endsStream)
	if s.header.Get("Connection") == "close" {
		s.conn.goAway(http2.ErrCodeNo)
	}
}

func (s *stream) Write(data []byte) (written int, err error) {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	s.start(data, false)
	if s.bodiless {
		return len(data), s.closed
	}
	for part := range slices.Chunk(data, socket.PartBytes) {
		// One part is all that is ever spooled, whatever the writer does.
		if s.drain() != nil {
			return written, s.closed
		}
		if sent := c.sendData(s, part); sent < len(part) {
			s.spooled = slices.Clone(part[sent:])
			c.blocked = append(c.blocked, s)
			c.flush(true)
		}
		written += len(part)
	}
	if !s.spooling {
		return written, s.drain()
	}
	return written, s.closed
}

// drain resets a stream whose client has left it waiting past the deadline.
func (s *stream) drain() error {
	if len(s.spooled) == 0 {
		return s.closed
	}
	err := s.await(&s.writeDeadline, func() bool { return len(s.spooled) == 0 })
	if err != nil && s.closed == nil {
		s.conn.reset(s.id, http2.ErrCodeCancel)
	}
	return s.closed
}

// FlushError serves http.ResponseController. It never waits.
func (s *stream) FlushError() error {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.start(nil, false)
	s.conn.flush(!s.flushed)
	s.flushed = true
	return s.closed
}

// SetWriteDeadline serves http.ResponseController.
func (s *stream) SetWriteDeadline(deadline time.Time) error {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.writeDeadline = deadline
	if len(s.spooled) > 0 {
		s.changed.Broadcast()
	}
	return nil
}

func (s *stream) Spool(on bool) { s.update(func() { s.spooling = on }) }

func (s *stream) Spooled() bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return len(s.spooled) > 0 || s.closed != nil
}

func (s *stream) Drain() error {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return s.drain()
}

// finish ends the stream of a handler that has returned. Only a response that is whole ends as one.
func (s *stream) finish(whole bool) {
	c := s.conn
	switch {
	case s.closed != nil:
		return
	case !whole:
		c.reset(s.id, http2.ErrCodeInternal)
		return
	case s.drain() != nil:
		return
	case s.started:
		_ = c.frames.WriteData(s.id, true, nil)
	default:
		s.start(nil, true)
	}
	c.flush(true)
	if !s.bodyEnded {
		s.discardBody()
	}
	s.close(errFinished)
}

// discardBody lets the client end a body that nobody will read. A prompt reset is allowed, but curl then drops the response.
func (s *stream) discardBody() {
	s.cancel()
	s.discarding = true
	s.consumed(s.unread.Len())
	s.unread = bytes.Buffer{}
	deadline := time.Now().Add(discardTimeout)
	_ = s.await(&deadline, func() bool { return false }) // the body's end closes the stream
	if s.closed == nil {
		s.conn.reset(s.id, http2.ErrCodeNo)
	}
}
