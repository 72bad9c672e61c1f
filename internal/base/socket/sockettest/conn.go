package sockettest

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/socket"
)

const (
	// BufferBytes is what one direction of a connection holds unread, before its writer must wait.
	BufferBytes = 256 << 10
	// mutedBytes is what a muted connection gathers before it wakes Watch.
	mutedBytes = 32 << 10
)

// conn is one end of a connection. Like a socket.Quick connection, it is a socket.Spooler and a socket.Poller.
type conn struct {
	*socket.SpoolWriter
	network *Network
	addr    net.Addr
	peer    *conn

	// mu is shared by the two ends, and guards the rest. It is never held during a wait.
	mu *sync.Mutex
	// readers and writers wait for this end's reads and writes to become possible.
	readers, writers waiters
	unread           bytes.Buffer
	// wakeUps counts the events that end a wait in Watch.
	wakeUps int
	muted   bool
	// writing is set while one WriteAll is under way, so that two do not interleave.
	writing bool
	// sentEnd is set by CloseWrite and Close, and wasReset once the peer has reset the connection.
	closed, sentEnd, wasReset bool
	resetOnClose              bool
}

var (
	_ socket.Spooler = (*conn)(nil)
	_ socket.Poller  = (*conn)(nil)
)

func newPair(network *Network, nearAddr, farAddr net.Addr) (near, far *conn) {
	mu := new(sync.Mutex)
	near, far = &conn{addr: nearAddr}, &conn{addr: farAddr}
	near.peer, far.peer = far, near
	for _, c := range []*conn{near, far} {
		c.network, c.SpoolWriter = network, socket.NewSpoolWriter(c)
		c.mu, c.readers.L, c.writers.L = mu, mu, mu
	}
	return near, far
}

func (c *conn) LocalAddr() net.Addr  { return c.addr }
func (c *conn) RemoteAddr() net.Addr { return c.peer.addr }

func (c *conn) opError(op string, cause error) error {
	if errno, ok := cause.(syscall.Errno); ok { //nolint:errorlint // only this file's callers, which wrap nothing, give the cause
		cause = os.NewSyscallError(op, errno)
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.addr, Addr: c.peer.addr, Err: cause}
}

// interruption is why a wait cannot begin or go on, or nil.
func (c *conn) interruption(op string, w *waiters) error {
	switch {
	case c.closed:
		return c.opError(op, net.ErrClosed)
	case w.expired():
		return c.opError(op, os.ErrDeadlineExceeded)
	}
	return nil
}

func (c *conn) Read(into []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		if err := c.interruption("read", &c.readers); err != nil {
			return 0, err
		}
		if n, err := c.take(into); n > 0 || err != nil || len(into) == 0 {
			return n, err
		}
		c.readers.Wait()
	}
}

func (c *conn) ReadNow(into []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.take(into)
}

// take gives what has arrived before it gives an error, as Linux does.
func (c *conn) take(into []byte) (int, error) {
	switch {
	case c.closed:
		return 0, c.opError("read", net.ErrClosed)
	case c.unread.Len() > 0:
		c.peer.writers.Broadcast()
		return c.unread.Read(into)
	case c.wasReset:
		return 0, c.opError("read", syscall.ECONNRESET)
	case c.peer.sentEnd:
		return 0, io.EOF
	}
	return 0, nil
}

func (c *conn) Mute(on bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.muted = on; !on && c.unread.Len() > 0 {
		c.wake()
	}
}

func (c *conn) Watch(look func() (done bool)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for seen := c.wakeUps - 1; ; {
		if err := c.interruption("read", &c.readers); err != nil {
			return err
		}
		if seen == c.wakeUps {
			c.readers.Wait()
			continue
		}
		seen = c.wakeUps
		c.mu.Unlock()
		done := look()
		c.mu.Lock()
		if done {
			return nil
		}
	}
}

func (c *conn) wake() {
	c.wakeUps++
	c.readers.Broadcast()
}

func (c *conn) WriteAll(data []byte) (written int, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.writing {
		c.writers.Wait()
	}
	c.writing = true
	defer func() {
		c.writing = false
		c.writers.Broadcast()
	}()
	for {
		if err := c.interruption("write", &c.writers); err != nil {
			return written, err
		}
		if c.sentEnd || c.wasReset {
			return written, c.opError("write", syscall.EPIPE)
		}
		if written += c.give(data[written:]); written == len(data) {
			return written, nil
		}
		c.writers.Wait()
	}
}

func (c *conn) WriteNow(data []byte) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.writing || c.sentEnd || c.wasReset {
		return 0
	}
	return c.give(data)
}

// give passes the peer as much as it has room for. As with TCP, the first write to a closed peer seems to succeed.
func (c *conn) give(data []byte) int {
	if c.peer.closed {
		c.reset()
		return len(data)
	}
	data = data[:min(len(data), BufferBytes-c.peer.unread.Len())]
	c.peer.unread.Write(data)
	if len(data) > 0 && (!c.peer.muted || c.peer.unread.Len() >= mutedBytes) {
		c.peer.wake()
	}
	return len(data)
}

func (c *conn) reset() {
	c.wasReset = true
	c.wake()
	c.writers.Broadcast()
}

// SetLinger with 0 makes Close reset the connection.
func (c *conn) SetLinger(seconds int) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.resetOnClose = seconds == 0
	return nil
}

func (c *conn) CloseWrite() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return c.opError("close", net.ErrClosed)
	}
	c.sendEnd()
	return nil
}

func (c *conn) sendEnd() {
	c.sentEnd = true
	c.writers.Broadcast()
	c.peer.wake()
}

// Close resets the connection if data is left unread.
func (c *conn) Close() error {
	c.network.forget(c)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return c.opError("close", net.ErrClosed)
	}
	if c.resetOnClose || c.unread.Len() > 0 {
		c.peer.reset()
	}
	c.closed, c.unread = true, bytes.Buffer{}
	c.sendEnd()
	c.readers.setDeadline(time.Time{})
	c.writers.setDeadline(time.Time{})
	return nil
}

func (c *conn) SetReadDeadline(at time.Time) error  { return c.setDeadlines(at, &c.readers) }
func (c *conn) SetWriteDeadline(at time.Time) error { return c.setDeadlines(at, &c.writers) }
func (c *conn) SetDeadline(at time.Time) error      { return c.setDeadlines(at, &c.readers, &c.writers) }

func (c *conn) setDeadlines(at time.Time, kinds ...*waiters) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return c.opError("set", net.ErrClosed)
	}
	for _, w := range kinds {
		w.setDeadline(at)
	}
	return nil
}

// waiters are the goroutines that wait on one direction of a connection, until its deadline. Its methods need L held.
type waiters struct {
	sync.Cond
	deadline time.Time
	timer    *time.Timer
}

func (w *waiters) expired() bool { return !w.deadline.IsZero() && !time.Now().Before(w.deadline) }

func (w *waiters) setDeadline(at time.Time) {
	if w.timer != nil {
		w.timer.Stop()
	}
	if w.deadline = at; !at.IsZero() && !w.expired() {
		w.timer = time.AfterFunc(time.Until(at), func() {
			w.L.Lock()
			defer w.L.Unlock()
			w.Broadcast()
		})
	}
	w.Broadcast()
}
