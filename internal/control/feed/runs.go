package feed

import (
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// The roster lists each run of a router, and a change of the gates may wait for a silent one. So a router tells the leader
// which earlier runs it knows to have ended. Having a run's directory does not show that, since it may be a copy.

const runsFile = "runs.bin"

// mostEndedRuns outlasts hours of crashes with no leader.
const mostEndedRuns = 256

// runs is what a router's directory says of the processes that have used it.
type runs struct {
	Ended []uint64
	// Last has held Lock from its start. It has ended if another process can take that same lock.
	Last uint64
	Lock directoryLock
}

// directoryLock names a directory within one boot of its host.
type directoryLock struct {
	HostBoot      string
	Device, Inode uint64
}

// beginRun returns the earlier runs that have ended, and what to call once this one seals no more keys.
func (n *Node) beginRun() (ended []uint64, end func()) {
	var found runs
	n.load(runsFile, func(data []byte) (err error) {
		found, err = decode[runs](data)
		return err
	})
	dir, lock := lockDirectory(n.StateDir)
	if dir == nil {
		return found.Ended, func() {}
	}
	if ended = found.Ended; lock.HostBoot != "" && lock == found.Lock {
		ended = append(ended, found.Last)
	}
	ended = slices.Clip(ended[max(len(ended)-mostEndedRuns, 0):])
	n.save(runsFile, encode(runs{Ended: ended, Last: n.boot, Lock: lock}))
	n.unwritten.Delete(runsFile) // without it this run only counts as silent
	return ended, func() {
		n.save(runsFile, encode(runs{Ended: append(ended, n.boot)}))
		dir.Close()
	}
}

// lockDirectory returns nil if there is none, or another process has it.
func lockDirectory(path string) (*os.File, directoryLock) {
	_ = os.MkdirAll(path, 0o700) // Open then fails
	dir, err := os.Open(path)
	if err != nil {
		return nil, directoryLock{}
	}
	info, err := dir.Stat()
	if err != nil || unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		dir.Close()
		return nil, directoryLock{}
	}
	var lock directoryLock
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		lock.HostBoot, _ = clock.Boot()
		lock.Device, lock.Inode = uint64(stat.Dev), stat.Ino //nolint:unconvert // its type differs between systems
	}
	return dir, lock
}

// listedRuns returns those of some runs that a roster has.
func listedRuns(roster *plan.Roster, boots []uint64) (listed []uint64) {
	for _, router := range roster.Routers {
		if slices.Contains(boots, router.Boot) {
			listed = append(listed, router.Boot)
		}
	}
	return listed
}
