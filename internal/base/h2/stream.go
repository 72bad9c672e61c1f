package h2

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/url"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// connectionHeaders are HTTP/1's, and must not appear in HTTP/2.
var connectionHeaders = []string{"connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade"}

// stream is one request and its response. Its connection's mutex guards it.
type stream struct {
	conn    *conn
	id      uint32
	changed sync.Cond
	cancel  context.CancelFunc
	// closed, once set, is why nothing more can be read or written.
	closed error
	response

	unread  bytes.Buffer
	receive window
	// owedBytes are what is left of the body's declared length, and negative without one.
	owedBytes int64
	bodyEnded bool
	// awaitsContinue is set while the client waits for a 100 before it sends the body.
	awaitsContinue bool
	readDeadline   time.Time
	// discarding is set if the response has ended before the body.
	discarding bool
}

// open starts the handler of a new stream.
func (c *conn) open(f *http2.MetaHeadersFrame) error {
	request, wellFormed := newRequest(f)
	handler := c.handler
	if f.Truncated {
		request, handler = new(http.Request), http.HandlerFunc(rejectHeaders)
		request.ContentLength = -1
	} else if !wellFormed {
		return streamError(f.StreamID, http2.ErrCodeProtocol)
	}
	ctx, cancel := context.WithCancel(c.ctx)
	s := &stream{
		conn: c, id: f.StreamID, cancel: cancel, owedBytes: request.ContentLength, bodyEnded: f.StreamEnded(),
		awaitsContinue: strings.EqualFold(request.Header.Get("Expect"), "100-continue"),
		response:       response{header: http.Header{}, sendWindow: c.streamWindow, bodiless: request.Method == http.MethodHead},
	}
	s.changed.L = &c.mu
	request.Body = body{s}
	if len(c.streams) == 0 {
		_ = c.socket.SetReadDeadline(time.Time{}) // the read reports a closed connection
	}
	c.streams[s.id] = s
	c.fragile = c.fragile || failsAtGoAway(request.UserAgent())
	c.handlers++
	go s.serve(handler, request.WithContext(ctx))
	return nil
}

func rejectHeaders(w http.ResponseWriter, _ *http.Request) {
	http.Error(w, "the request's headers are too large", http.StatusRequestHeaderFieldsTooLarge)
}

func newRequest(f *http2.MetaHeadersFrame) (request *http.Request, wellFormed bool) {
	request = &http.Request{
		Method: f.PseudoValue("method"), Host: f.PseudoValue("authority"), RequestURI: f.PseudoValue("path"),
		Proto: "HTTP/2.0", ProtoMajor: 2, Header: http.Header{}, ContentLength: -1,
	}
	for _, field := range f.RegularFields() {
		if slices.Contains(connectionHeaders, field.Name) || field.Name == "te" && field.Value != "trailers" {
			return nil, false
		}
		request.Header.Add(field.Name, field.Value)
	}
	if declared := request.Header["Content-Length"]; declared != nil {
		length, err := strconv.ParseUint(declared[0], 10, 63)
		if err != nil || len(declared) > 1 || length > 0 && f.StreamEnded() {
			return nil, false
		}
		request.ContentLength = int64(length)
	} else if f.StreamEnded() {
		request.ContentLength = 0
	}
	var err error
	request.URL, err = url.ParseRequestURI(request.RequestURI)
	return request, err == nil && request.Method != "" && f.PseudoValue("scheme") != "" && f.PseudoValue("status") == ""
}

func (s *stream) serve(handler http.Handler, request *http.Request) {
	defer func() {
		failure := recover()
		if log := s.conn.server.ErrorLog; failure != nil && failure != any(http.ErrAbortHandler) && log != nil {
			log.Printf("panic in an HTTP/2 handler: %v\n%s", failure, debug.Stack())
		}
		s.conn.mu.Lock()
		defer s.conn.mu.Unlock()
		s.finish(failure == nil)
		s.conn.handlers--
	}()
	handler.ServeHTTP(s, request)
}

// close takes the stream off its connection. It sends nothing to say so.
func (s *stream) close(cause error) {
	if s.closed != nil {
		return
	}
	c := s.conn
	s.closed, s.spooled = cause, nil
	c.free(&c.receive, 0, s.unread.Len())
	s.unread = bytes.Buffer{}
	delete(c.streams, s.id)
	c.limitIdle()
	s.cancel()
	s.changed.Broadcast()
}

// await returns nil once ready, and otherwise why it never will be. The deadline may change meanwhile.
func (s *stream) await(deadline *time.Time, ready func() bool) error {
	for s.closed == nil && !ready() {
		wait := time.Until(*deadline)
		switch {
		case deadline.IsZero():
			s.changed.Wait()
		case wait <= 0:
			return os.ErrDeadlineExceeded
		default:
			timer := time.AfterFunc(wait, func() { s.update(func() {}) })
			s.changed.Wait()
			timer.Stop()
		}
	}
	return s.closed
}

func (s *stream) update(change func()) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	change()
	s.changed.Broadcast()
}

func (s *stream) handleData(f *http2.DataFrame) error {
	data := f.Data()
	fits := s.receive.use(int(f.Length))
	if s.discarding {
		data = nil
	}
	s.unread.Write(data)
	s.consumed(int(f.Length) - len(data)) // what is not kept, such as padding
	switch {
	case !fits:
		return streamError(s.id, http2.ErrCodeFlowControl)
	case s.owedBytes < 0:
	case s.owedBytes < int64(len(data)):
		return streamError(s.id, http2.ErrCodeProtocol)
	default:
		s.owedBytes -= int64(len(data))
	}
	return s.arrived(f.StreamEnded())
}

func (s *stream) handleTrailers(f *http2.MetaHeadersFrame) error {
	switch {
	case s.bodyEnded:
		return streamError(s.id, http2.ErrCodeStreamClosed)
	case !f.StreamEnded() || len(f.PseudoFields()) > 0:
		return streamError(s.id, http2.ErrCodeProtocol)
	}
	return s.arrived(true)
}

func (s *stream) arrived(last bool) error {
	s.bodyEnded = last
	if last && s.discarding { // A client that has its answer may cut the body short.
		s.close(errFinished)
		_ = s.conn.frames.WritePing(false, [8]byte{}) // curl 7.88 sees that the stream has closed only at its next read.
		s.conn.flush(true)
	} else if last && s.owedBytes > 0 {
		return streamError(s.id, http2.ErrCodeProtocol)
	}
	s.changed.Broadcast()
	return nil
}

// consumed lets the client send as much again.
func (s *stream) consumed(bytes int) {
	s.conn.free(&s.conn.receive, 0, bytes)
	if !s.bodyEnded {
		s.conn.free(&s.receive, s.id, bytes)
	}
}

// SetReadDeadline serves http.ResponseController.
func (s *stream) SetReadDeadline(deadline time.Time) error {
	s.update(func() { s.readDeadline = deadline })
	return nil
}

// body is a stream as its request's Body.
type body struct{ *stream }

func (b body) Read(into []byte) (int, error) {
	c := b.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if b.awaitsContinue && !b.started && b.closed == nil {
		b.awaitsContinue = false
		c.sendHeaders(b.id, []hpack.HeaderField{{Name: ":status", Value: "100"}}, false)
		c.flush(true)
	}
	err := b.await(&b.readDeadline, func() bool { return b.unread.Len() > 0 || b.bodyEnded })
	if err != nil {
		return 0, err
	}
	if b.unread.Len() == 0 {
		b.unread = bytes.Buffer{} // The response may last for long.
		return 0, io.EOF
	}
	n, err := b.unread.Read(into)
	b.consumed(n)
	return n, err
}

// Close does nothing: what is unread is dropped when the handler returns.
func (body) Close() error { return nil }
