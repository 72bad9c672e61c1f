package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// maxCallBytes keeps one call short, since nothing can interrupt it.
const maxCallBytes = 256 << 10

// Quick wraps a TCP connection so that its reads and writes cost less CPU, and it can spool. Anything else is returned as it is.
func Quick(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	q := &quick{TCPConn: tcp, raw: raw}
	q.in.try, q.out.try = q.in.receive, q.out.send
	q.SpoolWriter = NewSpoolWriter(q)
	q.in.once = func(fd uintptr) { q.in.receive(fd) }
	q.out.once = func(fd uintptr) { q.out.send(fd) }
	return q
}

type quick struct {
	*net.TCPConn
	*SpoolWriter
	raw       syscall.RawConn
	in, out   transfer
	gathering gathering
}

// transfer is a Read or a Write under way. It is kept with the connection, so that neither allocates.
type transfer struct {
	mu    sync.Mutex
	data  []byte
	done  int
	errno syscall.Errno
	// empty is set if a read found nothing in the socket.
	empty bool
	// more is set if a write may wait for others.
	more bool
	// try reports false if the socket is not ready. once is try for a caller that will not wait.
	try  func(fd uintptr) bool
	once func(fd uintptr)
}

func (q *quick) Read(into []byte) (int, error) { return q.read(into, true) }

func (q *quick) read(into []byte, wait bool) (int, error) {
	if len(into) == 0 {
		return 0, nil
	}
	q.in.mu.Lock()
	defer q.in.mu.Unlock()
	q.in.data, q.in.done, q.in.errno = into, 0, 0
	var err error
	if wait {
		err = q.raw.Read(q.in.try)
	} else {
		err = q.raw.Control(q.in.once)
	}
	n, err := q.finish("read", &q.in, err)
	if n == 0 && err == nil && !q.in.empty {
		err = io.EOF
	}
	return n, err
}

func (q *quick) Write(data []byte) (int, error) { return q.SpoolWriter.Write(data) }

// WriteAll waits for room in the socket.
func (q *quick) WriteAll(data []byte) (int, error) {
	q.beginWrite(data)
	defer q.endWrite()
	return q.finish("write", &q.out, q.raw.Write(q.out.try))
}

// WriteNow writes as much as needs no waiting. After an error it writes nothing, and WriteAll would fail.
func (q *quick) WriteNow(data []byte) int {
	q.beginWrite(data)
	defer q.endWrite()
	_ = q.raw.Control(q.out.once) // it fails only once the connection is closed
	return q.out.done
}

// finish gives errors the form that they have in package net, on which net/http relies.
func (q *quick) finish(op string, t *transfer, err error) (int, error) {
	t.data = nil
	if err == nil && t.errno == 0 {
		return t.done, nil
	}
	cause := os.NewSyscallError(op, t.errno)
	if waiting, ok := errors.AsType[*net.OpError](err); ok {
		cause = waiting.Err
	}
	return t.done, &net.OpError{Op: op, Net: "tcp", Source: q.LocalAddr(), Addr: q.RemoteAddr(), Err: cause}
}

func (t *transfer) receive(fd uintptr) bool {
	t.moved(receive(fd, t.rest()))
	t.empty = !t.ready()
	return !t.empty
}

func (t *transfer) send(fd uintptr) bool {
	for t.done < len(t.data) && t.errno == 0 {
		t.moved(send(fd, t.rest(), t.more))
	}
	return t.ready()
}

func (t *transfer) rest() []byte { return t.data[t.done:min(len(t.data), t.done+maxCallBytes)] }

func (t *transfer) moved(n int, errno syscall.Errno) {
	if t.errno = errno; errno == 0 {
		t.done += n
	}
}

func (t *transfer) ready() bool {
	if t.errno == syscall.EAGAIN {
		t.errno = 0
		return false
	}
	return true
}
