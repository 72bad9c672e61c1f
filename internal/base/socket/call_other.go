//go:build !linux

package socket

import (
	"errors"
	"syscall"
)

// Only Linux has system calls that a program may make directly.

func receive(fd uintptr, into []byte) (int, syscall.Errno) {
	return withErrno(syscall.Read(int(fd), into))
}

const canGather = false

func push(uintptr) {}

func send(fd uintptr, data []byte, _ bool) (int, syscall.Errno) {
	return withErrno(syscall.Write(int(fd), data))
}

func withErrno(n int, err error) (int, syscall.Errno) {
	errno, _ := errors.AsType[syscall.Errno](err)
	return n, errno
}

// setLowWater does nothing, since elsewhere the mark can also hold data back from a read. Tokens are then read as they come.
func setLowWater(uintptr, int32) {}
