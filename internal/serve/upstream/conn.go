package upstream

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/serve/sse"
)

// conn is a connection to an engine.
type conn struct {
	// stream is wire, or TLS above it.
	stream io.ReadWriter
	wire   *wire
	// ahead came with the response's header, and has not been read yet.
	ahead     []byte
	idleSince time.Time
	// used is set once the engine has answered on it, and listed once it has listed its models on it.
	used   bool
	listed *listed
	closed atomic.Bool
	// probed is set once Models has used it.
	probed bool
}

func (c *conn) close() {
	c.closed.Store(true)
	_ = c.wire.Close() // someone else may have been first
}

// quiet reports whether an idle connection is still open, and the engine has said nothing on it.
func (c *conn) quiet() bool {
	c.wire.beginPoll()
	defer c.wire.endPoll()
	_, err := c.stream.Read(make([]byte, 1))
	return errors.Is(err, errNotYet)
}

func (c *conn) write(request *http.Request) error {
	writer := writers.Get().(*bufio.Writer)
	defer writers.Put(writer)
	defer writer.Reset(nil)
	writer.Reset(c.stream)
	err := request.Write(writer)
	if err != nil {
		return err
	}
	return writer.Flush()
}

func (c *conn) readHeader(request *http.Request) (response *http.Response, heard bool, err error) {
	limited := &io.LimitedReader{R: c.stream, N: maxHeaderBytes}
	reader := readers.Get().(*bufio.Reader)
	defer readers.Put(reader)
	defer reader.Reset(nil)
	reader.Reset(limited)
	for err == nil && (response == nil || response.StatusCode < http.StatusOK) {
		response, err = http.ReadResponse(reader, request)
	}
	ahead, _ := reader.Peek(reader.Buffered()) // they are there
	c.ahead = bytes.Clone(ahead)
	return response, limited.N < maxHeaderBytes, err
}

func (c *conn) read(into []byte) (int, error) {
	if len(c.ahead) == 0 {
		return c.stream.Read(into)
	}
	n := copy(into, c.ahead)
	c.ahead = c.ahead[n:]
	return n, nil
}

// wire is a socket whose reads can be made not to wait.
type wire struct {
	net.Conn
	socket.Poller
	// During a poll, drained is set once another read would probably find nothing.
	polling, drained bool
	polledBytes      int
}

// notYetError is temporary, so that TLS will read on after it.
type notYetError struct{ error }

func (notYetError) Timeout() bool   { return true }
func (notYetError) Temporary() bool { return true }

var errNotYet error = &notYetError{sse.ErrNotYet}

func (w *wire) beginPoll() { w.polling, w.drained, w.polledBytes = true, false, 0 }

func (w *wire) endPoll() { w.polling = false }

func (w *wire) Read(into []byte) (int, error) {
	if !w.polling {
		return w.Conn.Read(into)
	}
	if w.drained {
		return 0, errNotYet
	}
	n, err := w.ReadNow(into)
	w.polledBytes += n
	w.drained = n < len(into) || w.polledBytes >= pollBytes
	if n == 0 && err == nil {
		return 0, errNotYet
	}
	return n, err
}
