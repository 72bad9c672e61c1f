package node

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/lobby"
)

// These limits are in real time: they guard against clients, who keep no site clock.
const (
	// A body's deadline starts bodyTimeout ahead. Each leastBytesPerS received adds a second, up to bodyTimeout from now.
	bodyTimeout    = time.Minute
	leastBytesPerS = 8 << 10
	// unreadTimeout is how long a reply waits for the rest of a body that nobody wants, in the hope of keeping the connection.
	unreadTimeout = time.Second
	// skippedBytes is the longest body that SkipBody reads.
	skippedBytes = 1 << 20
	// mostOwedBytes keeps one large body from counting as a queue.
	mostOwedBytes = 1 << 20
	// Each writeBytes of a reply has a deadline, which is moved at most once a deadlineStep.
	writeBytes   = 64 << 10
	deadlineStep = time.Second
	// unchargedTimeout is the deadline of a reply that the lobby has no room for. Such a reply is sent only if the client
	// can take it at once.
	unchargedTimeout = 10 * time.Millisecond
)

// WriteTimeout is how long a client may take nothing. One that reads the promised 64 KiB in each 30 s can look idle for
// four minutes, since its kernel reopens a full window only once a sixteenth of its buffer is free, which may be 512 KiB.
const WriteTimeout = 5 * time.Minute

// dropStalled ends requests whose client has stopped sending or reading. The server's own
// ReadTimeout and WriteTimeout would also end long streams and slow uploads.
// Deadlines fail only on a connection that is closed, which the next read or write reports.
func dropStalled(next http.Handler, visit *lobby.Visit, w http.ResponseWriter, r *http.Request) {
	control := http.NewResponseController(w)
	reply := &timedWriter{ResponseWriter: w, control: control, conn: connOf(r.Context()), multiplexed: r.ProtoMajor > 1, visit: visit}
	defer func() {
		for _, release := range reply.releases {
			release()
		}
	}()
	if r.ContentLength == 0 {
		next.ServeHTTP(reply, r)
		reply.finish()
		return
	}
	body := &timedBody{ReadCloser: r.Body, control: control, conn: reply.conn, declaredBytes: r.ContentLength}
	defer body.owe(0)
	reply.body, r.Body = body, body
	if !reply.multiplexed { // where net/http itself may read the body
		body.extendDeadline(bodyTimeout)
	}
	next.ServeHTTP(reply, r)
	reply.finish()
	switch {
	case body.whole:
	case !reply.multiplexed:
		_ = control.SetReadDeadline(time.Now().Add(unreadTimeout))
		reply.conn.unread.Store(true)
	// net/http resets the stream when this returns, and Python then loses the reply. Other clients stop sending at a refusal,
	// so a wait for their body would only delay the reply's end.
	case mayBePython(r):
		defer context.AfterFunc(r.Context(), func() { _ = body.Close() })()
		drain(body.ReadCloser, control.SetReadDeadline)
	}
}

// SkipBody discards the body of a request that is about to be refused, so that its connection can be used again: on HTTP/1 that
// costs less than the next handshake. A body that is long, slow or not yet sent is left, and the connection then ends after the reply.
func SkipBody(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor > 1 || r.ContentLength > skippedBytes || r.Header.Get("Expect") != "" {
		return
	}
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(unreadTimeout)) // the read reports a closed connection
	_, _ = io.CopyN(io.Discard, r.Body, skippedBytes+1)                              // dropStalled sees whether it was whole
}

type timedBody struct {
	io.ReadCloser
	control  *http.ResponseController
	conn     *conn
	due, set time.Time
	// owedBytes is set while the body is being read. A proxy may still read it as its handler returns.
	owedBytes     atomic.Int64
	declaredBytes int64
	// whole is set at the body's end, and handlerDeadline once the handler has set a deadline of its own.
	whole, handlerDeadline bool
}

func (b *timedBody) Read(into []byte) (int, error) {
	if b.set.IsZero() && !b.handlerDeadline {
		b.extendDeadline(bodyTimeout)
	}
	if !b.whole {
		b.owe(min(max(b.declaredBytes, 0), mostOwedBytes))
	}
	n, err := b.ReadCloser.Read(into)
	if err != nil {
		b.owe(0)
	}
	switch {
	case b.whole, b.handlerDeadline && err == nil:
	case err == io.EOF:
		b.whole = true
		_ = b.control.SetReadDeadline(time.Time{}) // from here on it would cancel the request
	case err == nil:
		b.extendDeadline(time.Duration(n) * time.Second / leastBytesPerS)
	}
	return n, err
}

func (b *timedBody) owe(bytes int64) {
	if before := b.owedBytes.Swap(bytes); before != bytes {
		b.conn.uploadingBytes.Add(bytes - before)
	}
}

// UploadingBytes is about the size of the bodies that are being read on a request's connection.
func UploadingBytes(r *http.Request) int64 {
	if Conn(r.Context()) == nil {
		return 0
	}
	return connOf(r.Context()).uploadingBytes.Load()
}

func (b *timedBody) extendDeadline(credit time.Duration) {
	b.due = b.due.Add(credit)
	if latest := time.Now().Add(bodyTimeout); b.set.IsZero() || b.due.After(latest) {
		b.due = latest
	}
	if b.due.Sub(b.set) > deadlineStep {
		b.set = b.due
		_ = b.control.SetReadDeadline(b.due)
	}
}

// timedWriter gives each write a deadline, until the handler sets one of its own.
type timedWriter struct {
	http.ResponseWriter
	control *http.ResponseController
	conn    *conn
	// multiplexed is set for HTTP/2, where a deadline ends a stream even if nothing is being written.
	multiplexed     bool
	handlerDeadline bool
	armedAt         time.Time
	body            *timedBody
	visit           *lobby.Visit
	refused         bool
	// releases are AfterReply's.
	releases []func()
}

// AfterReply calls release once a reply no longer waits for its reader. A handler defers it to give back what it has charged,
// since on HTTP/2 the end of a reply can wait for minutes after the handler has returned.
func AfterReply(w http.ResponseWriter, release func()) {
	switch writer := w.(type) {
	case *timedWriter:
		writer.releases = append(writer.releases, release)
	case interface{ Unwrap() http.ResponseWriter }:
		AfterReply(writer.Unwrap(), release)
	default:
		release()
	}
}

func (w *timedWriter) WriteHeader(status int) {
	w.refused = status >= http.StatusMultipleChoices
	if w.refused {
		w.conn.dismissAtRefusal(w.Header())
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *timedWriter) arm() {
	if w.multiplexed && !w.visit.MayWait(w.refused) {
		_ = w.control.SetWriteDeadline(time.Now().Add(unchargedTimeout))
	} else if time.Since(w.armedAt) > deadlineStep {
		w.armedAt = time.Now()
		_ = w.control.SetWriteDeadline(w.armedAt.Add(WriteTimeout))
	}
}

// finish sets a deadline for what net/http still has to write. On HTTP/2 it first waits for the client to take the rest,
// since a request is charged to the lobby only until its handler returns.
func (w *timedWriter) finish() {
	w.arm()
	if w.multiplexed {
		_ = w.control.Flush() // the client has gone
	}
}

func (w *timedWriter) timed(write func() error) error {
	if w.handlerDeadline {
		return write()
	}
	w.arm()
	err := write()
	if w.multiplexed && !w.refused { // nothing follows a refusal
		w.armedAt = time.Time{}
		_ = w.control.SetWriteDeadline(time.Time{})
	}
	return err
}

func (w *timedWriter) Write(data []byte) (written int, err error) {
	for more := true; more; more = err == nil && written < len(data) {
		err = w.timed(func() error {
			n, err := w.ResponseWriter.Write(data[written:min(written+writeBytes, len(data))])
			written += n
			return err
		})
	}
	return written, err
}

// FlushError, the deadlines and Unwrap serve http.ResponseController.
func (w *timedWriter) FlushError() error { return w.timed(w.control.Flush) }

func (w *timedWriter) SetWriteDeadline(deadline time.Time) error {
	w.handlerDeadline = true
	return w.control.SetWriteDeadline(deadline)
}

func (w *timedWriter) SetReadDeadline(deadline time.Time) error {
	if w.body != nil {
		w.body.handlerDeadline = true
	}
	return w.control.SetReadDeadline(deadline)
}

func (w *timedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
