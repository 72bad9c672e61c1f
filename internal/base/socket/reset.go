package socket

import (
	"net"
	"syscall"
	"time"
)

// AwaitReset reports whether a peer that has ended its side of a connection resets it within wait.
// TCP does that when a socket is closed with data unread, or data comes to one that is closed.
func AwaitReset(conn net.Conn, wait time.Duration) (reset bool) {
	const step = 2 * time.Millisecond
	q, isQuick := Beneath(conn).(*quick)
	for end := time.Now().Add(wait); isQuick && time.Now().Before(end); time.Sleep(step) {
		closed := q.raw.Control(func(fd uintptr) {
			errno, _ := syscall.GetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_ERROR) // the socket is open
			reset = errno > 0
		})
		if reset || closed != nil {
			break
		}
	}
	return reset
}
