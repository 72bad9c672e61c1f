package feed

import (
	"crypto/tls"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// unread reports whether the kernel holds bytes that the process has yet to read.
func unread(conn net.Conn) (waiting bool) {
	socket, ok := beneath(conn).(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		waiting = ready > 0
	}) == nil && waiting
}

// hangUp closes at once. A TLS goodbye would wait for a peer that has stopped reading.
func hangUp(conn net.Conn) { beneath(conn).Close() }

func beneath(conn net.Conn) net.Conn {
	if secured, ok := conn.(*tls.Conn); ok {
		return secured.NetConn()
	}
	return conn
}
