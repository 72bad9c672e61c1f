package socket

import (
	"net"

	"golang.org/x/sys/unix"
)

// PeerLeft reports whether a TCP connection's peer has closed or reset it, even behind data that nobody has read.
func PeerLeft(conn net.Conn) bool {
	info := tcpInfo(conn)
	return info != nil && (info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_CLOSE)
}
