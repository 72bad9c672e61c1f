package feed

import (
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/attempt"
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
	// Estate is set after a clean stop.
	Estate *estate `cbor:",omitempty"`
}

// directoryLock names a directory within one boot of its host.
type directoryLock struct {
	HostBoot      string
	Device, Inode uint64
}

// Witness is a router's memory of the seals that it has won. Package attempt says what these do.
type Witness interface {
	LeaveSeals() (seals []attempt.Witnessed, whole bool)
	InheritSeals(downS float64, seals []attempt.Witnessed)
}

// estate has every seal that some runs had won, as the last of them stopped.
type estate struct {
	Runs  []uint64
	Seals []attempt.Witnessed
	// These say when that was.
	HostBoot string
	Uptime   time.Duration
	UnixMS   int64
}

// age is sure unless it rests on a wall clock that may have stepped, so that seals would lapse too soon.
func (e *estate) age(hostBoot string, uptime time.Duration) (age time.Duration, sure bool) {
	if hostBoot != "" && hostBoot == e.HostBoot {
		return uptime - e.Uptime, true
	}
	age = max(time.Since(time.UnixMilli(e.UnixMS)), 0)
	return age, age <= uptime
}

// beginRun learns of the earlier runs. It returns what records this one's start, and then its end, once it seals no more keys.
func (n *Node) beginRun() (recordStart, recordEnd func()) {
	var found runs
	n.load(runsFile, func(data []byte) (err error) {
		found, err = decode[runs](data)
		return err
	})
	n.ended = found.Ended
	if left := found.Estate; left != nil && n.Witness != nil {
		age, sure := left.age(clock.Boot())
		if n.Witness.InheritSeals(n.Clock.Seconds(age), left.Seals); sure {
			n.inherited = left.Runs
		}
	}
	dir, lock := lockDirectory(n.StateDir)
	if dir == nil {
		return func() {}, func() {}
	}
	if lock.HostBoot != "" && lock == found.Lock {
		n.ended = withRun(n.ended, found.Last)
	}
	recordStart = func() {
		n.save(runsFile, encode(runs{Ended: n.ended, Last: n.boot, Lock: lock}))
		n.unwritten.Delete(runsFile) // without it this run only counts as silent
	}
	return recordStart, func() {
		n.save(runsFile, encode(runs{Ended: withRun(n.ended, n.boot), Estate: n.estate()}))
		dir.Close()
	}
}

// estate is nil if the router cannot leave a whole one.
func (n *Node) estate() *estate {
	if n.Witness == nil {
		return nil
	}
	seals, whole := n.Witness.LeaveSeals()
	if !whole {
		return nil
	}
	left := &estate{Runs: withRun(n.inherited, n.boot), Seals: seals, UnixMS: time.Now().UnixMilli()}
	left.HostBoot, left.Uptime = clock.Boot()
	return left
}

func withRun(boots []uint64, boot uint64) []uint64 {
	return append(slices.Clip(boots[max(len(boots)+1-mostEndedRuns, 0):]), boot)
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
