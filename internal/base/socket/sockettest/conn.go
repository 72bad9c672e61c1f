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
	// latency is the longest that anything takes to arrive. With none, a reply would come at the very time of its request,
	// and code that asks again until a reply is newer than some event would hold fake time still.
	latency = 50 * time.Microsecond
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
	// unread has what the peer has sent. Only its first arrivedBytes can be read.
	unread       bytes.Buffer
	arrivedBytes int
	// ending is how the peer has ended the connection, and arrivedEnding is what this end has heard of that.
	ending, arrivedEnding ending
	// awaitsArrival is set while a timer runs for what is on its way.
	awaitsArrival bool
	// wakeUps counts the events that end a wait in Watch.
	wakeUps int
	muted   bool
	// writing is set while one WriteAll is under way, so that two do not interleave.
	writing              bool
	closed, resetOnClose bool
}

type ending int

const (
	stillOpen ending = iota
	finished
	reset
)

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
	case c.arrivedBytes > 0:
		n := copy(into, c.unread.Next(min(len(into), c.arrivedBytes)))
		c.arrivedBytes -= n
		c.peer.writers.Broadcast()
		return n, nil
	case c.arrivedEnding == reset:
		return 0, c.opError("read", syscall.ECONNRESET)
	case c.arrivedEnding == finished:
		return 0, io.EOF
	}
	return 0, nil
}

func (c *conn) Mute(on bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.muted = on; !on && c.arrivedBytes > 0 {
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
		if c.cannotWrite() {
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
	if c.writing || c.cannotWrite() {
		return 0
	}
	return c.give(data)
}

func (c *conn) cannotWrite() bool { return c.peer.ending != stillOpen || c.arrivedEnding == reset }

// give sends as much as the peer has room for. As with TCP, writes to a closed peer seem to succeed until its reset arrives.
func (c *conn) give(data []byte) int {
	if c.peer.closed {
		c.end(reset)
		return len(data)
	}
	data = data[:min(len(data), BufferBytes-c.peer.unread.Len())]
	if len(data) > 0 {
		c.peer.unread.Write(data)
		c.peer.expectArrival()
	}
	return len(data)
}

// end puts the news of an ending on its way to c.
func (c *conn) end(how ending) {
	c.ending = max(c.ending, how)
	c.expectArrival()
}

func (c *conn) expectArrival() {
	if c.awaitsArrival {
		return
	}
	c.awaitsArrival = true
	time.AfterFunc(latency, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.awaitsArrival, c.arrivedBytes, c.arrivedEnding = false, c.unread.Len(), c.ending
		if !c.muted || c.arrivedBytes >= mutedBytes || c.ending != stillOpen {
			c.wake()
		}
		if c.ending == reset {
			c.writers.Broadcast()
		}
	})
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
	c.peer.end(finished)
	c.writers.Broadcast()
	return nil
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
		c.peer.end(reset)
	}
	c.peer.end(finished)
	c.closed, c.unread, c.arrivedBytes = true, bytes.Buffer{}, 0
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
