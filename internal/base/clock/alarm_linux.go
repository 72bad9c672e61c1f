package clock

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// timerFile is the kernel's timer. It is set and read without telling the scheduler, for the reason that package socket gives.
type timerFile struct {
	*os.File
	raw   syscall.RawConn
	rings uint64
}

func newTimerFile() (*timerFile, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	t := &timerFile{File: os.NewFile(uintptr(fd), "alarm")}
	t.raw, _ = t.SyscallConn() // the file is open
	return t, nil
}

func newAlarm(first, period time.Duration) (alarm, error) {
	t, err := newTimerFile()
	if err != nil {
		return nil, err
	}
	t.set(first, period)
	return t, nil
}

func newKernelTimer(rings chan<- time.Time) (resettable, error) {
	t, err := newTimerFile()
	if err != nil {
		return nil, err
	}
	go func() {
		for t.wait() {
			select {
			case rings <- time.Now():
			default:
			}
		}
	}()
	return t, nil
}

// set reports false once the file is closed. With a period of 0 it rings only once.
func (t *timerFile) set(first, period time.Duration) bool {
	const atOnce = 1 // 0 would be never
	times := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(first, atOnce))), Interval: unix.NsecToTimespec(int64(period))}
	return t.raw.Control(func(fd uintptr) {
		_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&times)), 0, 0, 0) // its arguments are right
	}) == nil
}

func (t *timerFile) Reset(after time.Duration) bool { return t.set(after, 0) }

func (t *timerFile) Stop() bool { return t.Close() == nil }

func (t *timerFile) wait() bool {
	return t.raw.Read(func(fd uintptr) bool {
		_, _, errno := syscall.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&t.rings)), unsafe.Sizeof(t.rings))
		return errno == 0
	}) == nil
}
