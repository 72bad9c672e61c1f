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

// newAlarm also returns when the first ring is due.
func newAlarm(period time.Duration) (alarm, time.Time, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, time.Time{}, os.NewSyscallError("timerfd_create", err)
	}
	t := &timerFile{File: os.NewFile(uintptr(fd), "alarm")}
	first, err := setTimer(fd, period)
	if err == nil {
		t.raw, err = t.SyscallConn()
	}
	if err != nil {
		t.Close()
		return nil, first, err
	}
	return t, first, nil
}

// setTimer tries again if the process stalled meanwhile, since every ring would seem late by that stall.
func setTimer(fd int, period time.Duration) (first time.Time, err error) {
	const tries, longestSetting = 10, 200 * time.Microsecond
	times := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(period)), Interval: unix.NsecToTimespec(int64(period))}
	for range tries {
		began := time.Now()
		first, err = began.Add(period), unix.TimerfdSettime(fd, 0, &times, nil)
		if err != nil || time.Since(began) < longestSetting {
			break
		}
	}
	return first, err
}

func (t *timerFile) wait() int {
	err := t.raw.Read(func(fd uintptr) bool {
		_, _, errno := syscall.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&t.rings)), unsafe.Sizeof(t.rings))
		return errno == 0
	})
	if err != nil {
		return 0
	}
	return int(t.rings)
}
