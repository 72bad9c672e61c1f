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

func send(fd uintptr, data []byte) (int, syscall.Errno) {
	n, _, errno := syscall.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	return int(n), errno
}

// setLowWater fails only once the connection is closed.
func setLowWater(fd uintptr, bytes int32) {
	value := unsafe.Pointer(&bytes)
	_, _, _ = syscall.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, uintptr(value), unsafe.Sizeof(bytes), 0)
}
