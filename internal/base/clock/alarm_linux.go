package clock

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// timerFile is the kernel's timer. It is read without telling the scheduler, for the reason that package socket gives.
type timerFile struct {
	*os.File
	raw   syscall.RawConn
	rings uint64
}

func newAlarm(period time.Duration) (alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	t := &timerFile{File: os.NewFile(uintptr(fd), "alarm")}
	times := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(period)), Interval: unix.NsecToTimespec(int64(period))}
	err = unix.TimerfdSettime(fd, 0, &times, nil)
	if err == nil {
		t.raw, err = t.SyscallConn()
	}
	if err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

func (t *timerFile) wait() bool {
	return t.raw.Read(func(fd uintptr) bool {
		_, _, errno := syscall.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&t.rings)), unsafe.Sizeof(t.rings))
		return errno == 0
	}) == nil
}
