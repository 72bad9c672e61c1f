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

// Packets returns a TCP connection's counts. ok is false if there are none, and while a resend is unanswered: the peer may be dead, or only slow.
func Packets(conn net.Conn) (counts PacketCounts, ok bool) {
	info := tcpInfo(conn)
	if info == nil || info.Retransmits > 0 || info.Retrans > 0 {
		return counts, false
	}
	return PacketCounts{Sent: info.Data_segs_out, Resent: info.Total_retrans, Needless: info.Dsack_dups}, true
}

// silence is the time since a TCP connection's peer last acknowledged anything, or 0 if there is no such figure.
func silence(conn net.Conn) time.Duration {
	info := tcpInfo(conn)
	if info == nil {
		return 0
	}
	return time.Duration(info.Last_ack_recv) * time.Millisecond
}

// SinceData is the least time that has passed since data last reached a TCP connection, whenever it was read. It is 0 if that is unknown.
func SinceData(conn net.Conn) time.Duration {
	info := tcpInfo(conn)
	if info == nil {
		return 0
	}
	return max(time.Duration(info.Last_data_recv)*time.Millisecond-kernelTick, 0)
}

// Undelivered reports whether a TCP connection holds data that its peer has not acknowledged, and for how long none has moved.
func Undelivered(conn net.Conn) (holds bool, stalled time.Duration) {
	info := tcpInfo(conn)
	if info == nil || info.State == unix.BPF_TCP_CLOSE {
		return false, 0
	}
	return info.Notsent_bytes > 0 || info.Unacked > 0, time.Duration(max(info.Last_data_sent, info.Last_ack_recv)) * time.Millisecond
}

// AcknowledgedBytes is how much a TCP connection's peer has acknowledged in all, or 0 if that is unknown.
func AcknowledgedBytes(conn net.Conn) uint64 {
	info := tcpInfo(conn)
	if info == nil {
		return 0
	}
	return info.Bytes_acked
}

// LimitUnsent keeps a TCP connection from holding more than about PartBytes beyond what its peer has room for. Otherwise Linux takes
// megabytes, and wakes the writer only once a third of them has gone, so that a slow reader looks like one that has stopped.
func LimitUnsent(conn net.Conn) {
	control(conn, func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, PartBytes) // without it, only very slow readers suffer
	})
}

// control calls use, unless conn is no socket or is closed.
func control(conn net.Conn, use func(fd uintptr)) {
	tcp, isSocket := Beneath(conn).(syscall.Conn)
	if !isSocket {
		return
	}
	raw, err := tcp.SyscallConn()
	if err == nil {
		_ = raw.Control(use)
	}
}

func tcpInfo(conn net.Conn) (info *unix.TCPInfo) {
	control(conn, func(fd uintptr) {
		read, size := new(unix.TCPInfo), uint32(unix.SizeofTCPInfo)
		_, _, errno := syscall.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(read)), uintptr(unsafe.Pointer(&size)), 0)
		if errno == 0 {
			info = read
		}
	})
	return info
}
