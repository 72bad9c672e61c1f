package socket

import (
	"net"
	"runtime"
	"sync/atomic"
	"time"
)

// Most of a small write's cost is its packet, and the wake-up of its reader. So writes that come close together are given to the
// kernel with word that more will follow, and are pushed out once the goroutines that are ready have had their turn.
// The data is the kernel's all along, and it sends it by itself if the process stands still for 0.2 s.

// closeTogether is about what a busy node takes for one request. A wait that is no longer is likely to be shared.
const closeTogether = 200 * time.Microsecond

// gathering is a connection's part in that.
type gathering struct {
	// always is set if even a write that follows no other is likely to be followed.
	always atomic.Bool
	// pushDue is set from a write that said that more would follow, until its push begins.
	pushDue atomic.Bool
	// wroteAt is guarded by the lock of the connection's writes.
	wroteAt time.Time
}

// GatherWrites is for a connection on which one message takes several writes, as in HTTP/2.
func GatherWrites(conn net.Conn) {
	if q, ok := Beneath(conn).(*quick); ok {
		q.gathering.always.Store(true)
	}
}

// beginWrite must be followed by endWrite.
func (q *quick) beginWrite(data []byte) {
	q.out.mu.Lock()
	q.out.data, q.out.done, q.out.errno = data, 0, 0
	q.out.more = canGather && (q.gathering.always.Load() || time.Since(q.gathering.wroteAt) < closeTogether)
}

func (q *quick) endWrite() {
	q.out.data, q.gathering.wroteAt = nil, time.Now()
	if q.out.more && !q.gathering.pushDue.Swap(true) {
		go q.pushSoon()
	}
	q.out.mu.Unlock()
}

func (q *quick) pushSoon() {
	runtime.Gosched()
	q.gathering.pushDue.Store(false)
	_ = q.raw.Control(push) // it fails only once the connection is closed
}

// Close pushes first. If the peer has sent anything that is unread, a close resets the connection and drops what is unsent.
func (q *quick) Close() error {
	_ = q.raw.Control(push) // the close reports that it was closed already
	return q.TCPConn.Close()
}
