package socket

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These cannot be interrupted by a signal, since they never sleep.

func receive(fd uintptr, into []byte) (int, syscall.Errno) {
	n, _, errno := syscall.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(&into[0])), uintptr(len(into)), 0, 0, 0)
	return int(n), errno
}

const canGather = true

// send lets the end of data wait for a push, if more is set.
func send(fd uintptr, data []byte, more bool) (int, syscall.Errno) {
	flags := uintptr(unix.MSG_NOSIGNAL)
	if more {
		flags |= unix.MSG_MORE
	}
	n, _, errno := syscall.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), flags, 0, 0)
	return int(n), errno
}

// push sends what waits for more. As tcp(7) says, setting TCP_NODELAY does that, and Go has it set already.
func push(fd uintptr) { setOption(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1) }

func setLowWater(fd uintptr, bytes int32) { setOption(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes) }

// setOption fails only once the connection is closed.
func setOption(fd, level, name uintptr, value int32) {
	_, _, _ = syscall.RawSyscall6(unix.SYS_SETSOCKOPT, fd, level, name, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}
