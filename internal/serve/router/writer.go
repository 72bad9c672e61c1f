package router

import (
	"net/http"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/socket"
)

// A client's write deadline is moved at most once a deadlineStep of real time.
const deadlineStep = 10 * time.Second

// writer is the last stage of every response, after which nothing grows. It gives the connection one part at a time, and
// the next only when that has been taken. After a failure it writes nothing more.
type writer struct {
	w          http.ResponseWriter
	control    *http.ResponseController
	request    *http.Request
	extendedAt time.Time
	failed     bool
	// spooler lets a stream be written to without waiting. HTTP/2 has none, since its streams share a socket.
	spooler socket.Spooler
}

func newWriter(w http.ResponseWriter, r *http.Request) writer {
	return writer{w: w, control: http.NewResponseController(w), request: r}
}

// beginStream must be followed by endStream.
func (w *writer) beginStream() {
	node.ResetOnClose(w.request, true)
	if spooler, ok := socket.Beneath(node.Conn(w.request.Context())).(socket.Spooler); ok && w.request.ProtoMajor == 1 {
		w.spooler = spooler
		spooler.Spool(true)
	}
}

func (w *writer) endStream() {
	w.extendDeadline() // also for the last chunk, which net/http writes
	if w.spooler != nil {
		w.drain()
		w.spooler.Spool(false)
	}
	node.ResetOnClose(w.request, false)
}

// ready reports whether writePart would return without waiting.
func (w *writer) ready() bool { return w.spooler != nil && !w.failed && !w.spooler.Spooled() }

// write waits for the client to take all but the last part.
func (w *writer) write(data []byte, flush bool) {
	for part := range slices.Chunk(data, socket.PartBytes) {
		w.drain()
		w.writePart(part, flush)
	}
}

// writePart takes at most socket.PartBytes.
func (w *writer) writePart(part []byte, flush bool) {
	if w.failed {
		return
	}
	w.extendDeadline()
	_, err := w.w.Write(part)
	if err == nil && flush {
		err = w.control.Flush()
	}
	w.failed = err != nil
}

func (w *writer) drain() {
	if w.spooler != nil && w.spooler.Drain() != nil {
		w.failed = true
	}
}

func (w *writer) extendDeadline() {
	if time.Since(w.extendedAt) > deadlineStep {
		w.extendedAt = time.Now()
		_ = w.control.SetWriteDeadline(w.extendedAt.Add(node.WriteTimeout)) // not every writer has deadlines
	}
}
