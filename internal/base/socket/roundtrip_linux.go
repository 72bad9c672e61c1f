package socket

import (
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// RoundTrip returns the kernel's smoothed round trip on a TCP connection, and the least that it has seen.
// Neither counts the time that data waits for a reader who is slow. ok is false if there is no such figure.
func RoundTrip(conn net.Conn) (smoothed, least time.Duration, ok bool) {
	info := tcpInfo(conn)
	if info == nil || info.Rtt == 0 {
		return 0, 0, false
	}
	return time.Duration(info.Rtt) * time.Microsecond, time.Duration(info.Min_rtt) * time.Microsecond, true
}

// Packets counts the data segments that a TCP connection has sent, and those that it sent again and the peer did not have already.
// Both wrap around. ok is false if there are no such figures, and while a resend is unanswered: the peer may be dead, or only slow.
func Packets(conn net.Conn) (sent, resent uint32, ok bool) {
	info := tcpInfo(conn)
	if info == nil || info.Retransmits > 0 || info.Retrans > 0 {
		return 0, 0, false
	}
	return info.Data_segs_out, info.Total_retrans - info.Dsack_dups, true
}

// silence is the time since a TCP connection's peer last acknowledged anything, or 0 if there is no such figure.
func silence(conn net.Conn) time.Duration {
	info := tcpInfo(conn)
	if info == nil {
		return 0
	}
	return time.Duration(info.Last_ack_recv) * time.Millisecond
}

func tcpInfo(conn net.Conn) (info *unix.TCPInfo) {
	tcp, isSocket := Beneath(conn).(syscall.Conn)
	if !isSocket {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	_ = raw.Control(func(fd uintptr) { // it fails only once the connection is closed
		read, size := new(unix.TCPInfo), uint32(unix.SizeofTCPInfo)
		_, _, errno := syscall.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(read)), uintptr(unsafe.Pointer(&size)), 0)
		if errno == 0 {
			info = read
		}
	})
	return info
}
