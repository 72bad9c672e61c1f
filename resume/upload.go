package resume

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/socket"
)

// leastMovedBytes is more than the probes that share an HTTP/2 connection, which a hung router's kernel still acknowledges.
const leastMovedBytes = 1 << 10

// upload follows a request on its way to a router. On a slow link it fills the queue that probes wait in, so it must speak for itself.
type upload struct {
	conn atomic.Pointer[net.Conn]
	// written is set once the kernel has all of the request, and long once it has been moving for a while.
	written, long atomic.Bool
	// ackedBytes is the connection's count when the request last moved.
	ackedBytes atomic.Uint64

	// Only the watch uses these.
	pendingSince time.Time
	arrived      bool
}

func (u *upload) begin(conn net.Conn) {
	if conn == nil { // Config.Base need not have one
		return
	}
	u.ackedBytes.Store(socket.AcknowledgedBytes(conn))
	u.conn.Store(&conn)
}

// moved reports whether more of the request has been acknowledged. One that arrived before the first look says nothing.
func (u *upload) moved(longAfter time.Duration) bool {
	conn := u.conn.Load()
	if conn == nil || u.arrived {
		return false
	}
	written := u.written.Load()
	holds, _ := socket.Undelivered(*conn)
	u.arrived = written && !holds
	if !u.arrived && u.pendingSince.IsZero() {
		u.pendingSince = time.Now()
	}
	ackedBytes := socket.AcknowledgedBytes(*conn)
	if u.pendingSince.IsZero() || ackedBytes < u.ackedBytes.Load()+leastMovedBytes {
		return false
	}
	u.ackedBytes.Store(ackedBytes)
	u.long.Store(time.Since(u.pendingSince) > longAfter)
	return true
}
