package router

import (
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/socket"
)

// A client's write deadline is moved at most once a deadlineStep of real time.
const deadlineStep = time.Second

// writer is the last stage of every response, after which nothing grows. It gives the connection one part at a time, and
// the next only when that has been taken. After a failure it writes nothing more.
type writer struct {
	w          http.ResponseWriter
	control    *http.ResponseController
	request    *http.Request
	extendedAt time.Time
	failed     bool
	// spooler is what lets a stream be written to without waiting, if anything does.
	spooler socket.Spooler
	// chunks is the connection of an HTTP/1.1 stream, while net/http holds nothing of the response. Its two buffers
	// are cold at each piece, and cost a router a tenth of its time.
	chunks io.Writer
}

func newWriter(w http.ResponseWriter, r *http.Request) writer {
	return writer{w: w, control: http.NewResponseController(w), request: r}
}

// beginStream must be followed by endStream.
func (w *writer) beginStream() {
	w.resetOnClose(true)
	w.spooler = spoolerOf(w.w, w.request)
	if w.spooler != nil {
		w.spooler.Spool(true)
	}
}

// spoolerOf finds the socket of HTTP/1, or the stream of HTTP/2.
func spoolerOf(w http.ResponseWriter, r *http.Request) socket.Spooler {
	var beneath any = socket.Beneath(node.Conn(r.Context()))
	if wrapper, ok := w.(interface{ Unwrap() http.ResponseWriter }); ok && r.ProtoMajor > 1 {
		beneath = wrapper.Unwrap()
	}
	spooler, _ := beneath.(socket.Spooler)
	return spooler
}

func (w *writer) endStream() {
	w.extendDeadline() // also for the last chunk, which net/http writes
	if w.spooler != nil {
		w.drain()
		w.spooler.Spool(false)
	}
	w.resetOnClose(false)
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
	if w.chunks != nil && flush {
		w.failed = writeChunk(w.chunks, part) != nil // The spool has then closed the connection, so no last chunk can follow.
		return
	}
	_, err := w.w.Write(part)
	if err == nil && flush {
		err = w.control.Flush()
	}
	w.failed, w.chunks = err != nil, nil
	if flush && w.spooler != nil && w.request.ProtoMajor == 1 && w.request.ProtoMinor > 0 {
		w.chunks = node.Conn(w.request.Context())
	}
}

var chunkBuffers = sync.Pool{New: func() any { return new([]byte) }}

// writeChunk writes nothing for no data. An empty chunk ends the body, and what followed would be read as the next response.
func writeChunk(conn io.Writer, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	buffer := chunkBuffers.Get().(*[]byte)
	defer chunkBuffers.Put(buffer)
	chunk := append(strconv.AppendInt((*buffer)[:0], int64(len(data)), 16), "\r\n"...)
	*buffer = append(append(chunk, data...), "\r\n"...)
	_, err := conn.Write(*buffer)
	return err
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

// resetOnClose matters to HTTP/1.0, whose responses end with the connection. If
// the router dies, the kernel then sends a reset, which cannot be taken for the end.
func (w *writer) resetOnClose(reset bool) {
	if w.request.ProtoAtLeast(1, 1) {
		return
	}
	conn := socket.Beneath(node.Conn(w.request.Context()))
	if tcp, ok := conn.(interface{ SetLinger(seconds int) error }); ok {
		lingerS := -1
		if reset {
			lingerS = 0
		}
		_ = tcp.SetLinger(lingerS) // it fails only once the connection is closed
	}
}
