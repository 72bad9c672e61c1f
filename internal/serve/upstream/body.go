package upstream

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/serve/sse"
)

// drainTimeout is how long a finished stream waits for the end of its HTTP
// body, without which the connection cannot be used again.
const drainTimeout = 200 * time.Millisecond

var errChunks = errors.New("the engine's reply is not in well-formed chunks")

// bodyState is where a body's next byte belongs.
type bodyState uint8

const (
	inPlain     bodyState = iota // of a body that is not chunked
	inFirstSize                  // a chunk's first digit
	inSize
	inExtension
	inData
	inDataEnd
	inTrailerStart
	inTrailer
	bodyEnded // the body has ended
)

// body reads a response's body, and can stop and go on at any byte.
type body struct {
	conn  *conn
	state bodyState
	// leftBytes are those of the chunk or of a plain body. They are negative if that ends with its connection.
	leftBytes int64
	// reusable is whether the connection can carry another request, once the body has ended.
	reusable bool

	transport *transport
	ctx       context.Context //nolint:containedctx // it is the request's, which lasts until its body has been read
	// detach stops ctx from closing the connection, and reports false if that is too late or has been done.
	detach func() bool
}

func (b *body) begin(response *http.Response) {
	b.reusable, b.leftBytes = !response.Close, response.ContentLength
	switch {
	case response.Body == http.NoBody:
		b.state = bodyEnded
	case slices.Contains(response.TransferEncoding, "chunked"):
		b.state, b.leftBytes = inFirstSize, 0
	}
}

// Read returns sse.ErrNotYet during a poll that has found all there is.
func (b *body) Read(into []byte) (n int, err error) {
	for n == 0 && err == nil && b.state != bodyEnded && len(into) > 0 {
		n, err = b.conn.read(into)
		var malformed error
		n, malformed = b.decode(into[:n])
		if malformed != nil {
			return n, malformed
		}
	}
	switch {
	case b.state == bodyEnded:
		return n, io.EOF
	case err == nil:
		return n, nil
	case errors.Is(err, errNotYet):
		return n, sse.ErrNotYet
	case errors.Is(err, io.EOF) && b.leftBytes >= 0:
		err = io.ErrUnexpectedEOF
	}
	return n, b.explain(err)
}

// explain blames the request's end for a connection that it closed.
func (b *body) explain(err error) error {
	if err != nil && b.ctx.Err() != nil {
		return context.Cause(b.ctx)
	}
	return err
}

// decode moves the content in raw to its front, and returns its length.
func (b *body) decode(raw []byte) (n int, err error) {
	if b.leftBytes < 0 {
		return len(raw), nil
	}
	for at := 0; at < len(raw) && err == nil; {
		if b.state != inData && b.state != inPlain {
			err = b.frame(raw[at])
			at++
			continue
		}
		count := int(min(b.leftBytes, int64(len(raw)-at)))
		n += copy(raw[n:], raw[at:at+count])
		at += count
		b.leftBytes -= int64(count)
		switch {
		case b.leftBytes > 0:
		case b.state == inData:
			b.state = inDataEnd
		default:
			b.state = bodyEnded
		}
	}
	return n, err
}

// frame takes a byte that is not content, as RFC 9112 section 7.1 lays them out.
func (b *body) frame(next byte) error {
	digit := -1
	if next > ' ' && (b.state == inFirstSize || b.state == inSize) {
		digit = strings.IndexByte("0123456789abcdef", next|0x20)
	}
	switch {
	case digit >= 0 && b.leftBytes <= math.MaxInt32:
		b.state, b.leftBytes = inSize, b.leftBytes<<4|int64(digit)
	case digit >= 0, b.state == inFirstSize:
		return errChunks
	case b.state == bodyEnded:
		b.reusable = false
	case next == '\r':
	case next == '\n':
		b.state = b.afterLine()
	case b.state == inSize && (next == ';' || next == ' ' || next == '\t'):
		b.state = inExtension
	case b.state == inSize, b.state == inDataEnd:
		return errChunks
	case b.state == inTrailerStart:
		b.state = inTrailer
	}
	return nil
}

func (b *body) afterLine() bodyState {
	switch {
	case b.state == inDataEnd:
		return inFirstSize
	case b.state == inTrailerStart:
		return bodyEnded
	case b.leftBytes > 0:
		return inData
	}
	return inTrailerStart
}

// interrupt makes a waiting read fail.
func (b *body) interrupt() { _ = b.conn.wire.SetReadDeadline(time.Unix(1, 0)) } // a closed connection has no such read

// Close keeps the connection if the body has ended. It never waits.
func (b *body) Close() error {
	if b.detach() {
		b.release()
	}
	return nil
}

// finish is Close for a caller that has all the content, so that only the body's end is left.
func (b *body) finish() {
	switch {
	case !b.detach():
	case b.state == bodyEnded:
		b.release()
	default:
		go func() {
			_ = b.conn.wire.SetReadDeadline(time.Now().Add(drainTimeout)) // the read reports a closed connection
			_, _ = io.Copy(io.Discard, b)                                 // a failure only costs the connection
			b.release()
		}()
	}
}

// keep is Close for a caller that wants the connection for its own next request. It is closed if it can carry none.
func (b *body) keep() {
	if !b.detach() || !b.leavesOpen() {
		b.conn.close()
	}
}

func (b *body) release() {
	if b.leavesOpen() {
		b.transport.putIdle(b.conn)
		return
	}
	b.conn.close()
}

func (b *body) leavesOpen() bool {
	return b.state == bodyEnded && b.reusable && len(b.conn.ahead) == 0 && b.conn.wire.SetReadDeadline(time.Time{}) == nil
}
