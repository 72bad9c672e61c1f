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
	// These say when that was. SiteMS is by the router's last plan, or 0.
	HostBoot string
	Uptime   time.Duration
	UnixMS   int64
	SiteMS   int64 `cbor:",omitempty"`
}

// clockSlack is how far a host's clock may be ahead of another's, as plans show it. Seals that move are kept so much longer.
const clockSlack = time.Second

// inheritance has the earlier runs whose seals a router has taken over.
type inheritance struct {
	runs []uint64
	// If their age rests on a wall clock, it may be another host's, and ahead. They lapse too soon unless the site's time at atS was siteTime or later.
	atS      float64
	siteTime time.Time
}

// inherited returns those runs, if their seals last long enough. known is false until a plan can show that.
func (n *Node) inherited(view *View) (runs []uint64, known bool) {
	left := &n.inheritance
	if left.siteTime.IsZero() {
		return left.runs, true
	}
	siteTime, known := n.siteTime(view, left.atS)
	if !known || siteTime.Before(left.siteTime) {
		return nil, known
	}
	return left.runs, true
}

func (n *Node) siteTime(view *View, atS float64) (siteTime time.Time, known bool) {
	if view.sealed == nil || view.sealed.plan.MadeAtMS == 0 {
		return siteTime, false
	}
	return time.UnixMilli(view.sealed.plan.MadeAtMS).Add(n.Clock.Real(atS - view.sealedAtS)), true
}

// earlierRuns is for a report. The leader forgets a run as it hears of its end, so that waits until its heir is known.
func (n *Node) earlierRuns(view *View) (ended, inherited []uint64) {
	ended = listedRuns(view.Roster, n.ended)
	inherited, known := n.inherited(view)
	if !known {
		ended = slices.DeleteFunc(ended, func(boot uint64) bool { return slices.Contains(n.inheritance.runs, boot) })
	}
	return ended, listedRuns(view.Roster, inherited)
}

// age is sure unless it rests on a wall clock that may have stepped, so that seals would lapse too soon.
func (e *estate) age(hostBoot string, uptime time.Duration) (age time.Duration, sure bool) {
	if e.isOf(hostBoot) {
		return uptime - e.Uptime, true
	}
	age = max(time.Since(time.UnixMilli(e.UnixMS))-clockSlack, 0)
	return age, age <= uptime && e.SiteMS != 0
}

func (n *Node) inherit(left *estate, hostBoot string, uptime time.Duration) {
	age, sure := left.age(hostBoot, uptime)
	if n.Witness.InheritSeals(n.Clock.Seconds(age), left.Seals); !sure {
		return
	}
	n.inheritance = inheritance{runs: left.Runs, atS: n.Clock.NowS()}
	if !left.isOf(hostBoot) && age > 0 {
		n.inheritance.siteTime = time.UnixMilli(left.SiteMS).Add(age)
	}
}

func (e *estate) isOf(hostBoot string) bool { return hostBoot != "" && hostBoot == e.HostBoot }

// beginRun learns of the earlier runs. It returns what records this one's start, and then its end, once it seals no more keys.
func (n *Node) beginRun() (recordStart, recordEnd func()) {
	var found runs
	n.load(runsFile, func(data []byte) (err error) {
		found, err = decode[runs](data)
		return err
	})
	n.ended = found.Ended
	if left := found.Estate; left != nil && n.Witness != nil {
		hostBoot, uptime := clock.Boot()
		n.inherit(left, hostBoot, uptime)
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
	inherited, _ := n.inherited(n.View())
	left := &estate{Runs: withRun(inherited, n.boot), Seals: seals, UnixMS: time.Now().UnixMilli()}
	if siteTime, known := n.siteTime(n.View(), n.Clock.NowS()); known {
		left.SiteMS = siteTime.UnixMilli()
	}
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
