package registrar

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A diary has a line for each change of a memo: hashes and names of gates, and no text. A seal is written before it is voted for,
// so it outlives the process. It is synced just after, so it nearly always outlives the host. The next process takes up whatever
// it finds, but votes as if there had been no restart only if it can tell that no line is missing: see read.
//
// So a process that cannot write must spoil the diary before it votes. Lines go to one page for attempt.RememberS, and two are kept.

const (
	// syncPause spares the disk. It is real time, as is abandonedAge, after which another site's diary is removed.
	syncPause    = 50 * time.Millisecond
	abandonedAge = 24 * time.Hour
	// checkEvery is how often a diary looks for a change of the site's authority, and tries a slow disk.
	checkEvery = time.Second
	// A seal that waits for one slowWrite outlasts the gap that an answer is allowed.
	slowWrite   = 3 * time.Second
	earlierPage = ".old"
	// spoiledMode marks a diary that lacks lines. The next process still has those that it has.
	spoiledMode = 0o400
)

var errReplaced = errors.New("the file has been removed or replaced")

type diary struct {
	Options
	// path is empty if the node has no directory. Only keepUp changes it, holding mu.
	path          string
	due, stop     chan struct{}
	writer        sync.WaitGroup
	added, stored atomic.Uint64
	// stuck is set while it can be neither written nor spoiled.
	stuck atomic.Bool

	// waiting has the lines that have yet to be written. Its mutex is never held while the disk is used.
	waitingMu sync.Mutex
	waiting   []line
	// writeBegan is zero unless a write is going on, and written signals its end. The last one took lastWrite.
	writeBegan time.Time
	lastWrite  time.Duration
	written    sync.Cond

	mu sync.Mutex
	// file is nil while the diary cannot be written. It was begun, or failed, at begunS.
	file     *os.File
	heading  heading
	begunS   float64
	standing attempt.Standing
	closed   bool
}

// CheckDir fails if a registrar with that data directory would give no votes for lack of permission.
func CheckDir(dir string) error {
	if dir == "" {
		return nil
	}
	keys := filepath.Join(dir, "keys")
	if _, err := os.Stat(keys + "/."); errors.Is(err, fs.ErrPermission) { // the dot needs the permission to search it
		return fmt.Errorf("this user may not look into %s, and so could not serve idempotency keys: change the owner or mode of that directory, or of one above it", keys)
	}
	return nil
}

func openDiary(options Options) (*diary, past) {
	nowS := options.Clock.NowS()
	d := &diary{Options: options, due: make(chan struct{}, 1), stop: make(chan struct{}), begunS: nowS}
	d.written.L = &d.waitingMu
	if options.Dir == "" {
		return d, past{sinceS: nowS, memory: plan.Memory("").With(options.Boot)}
	}
	dir, site := filepath.Join(options.Dir, "keys"), options.Identity.Site()
	removeAbandoned(dir, site)
	d.path = d.pathFor(site)
	paths := []string{d.path} // its last process may have had a certificate of the site's other authority
	for _, trusted := range options.Identity.TrustedSites() {
		if trusted != site {
			paths = append(paths, d.pathFor(trusted))
		}
	}
	latest := slices.MaxFunc(paths, func(a, b string) int { return modifiedAt(a).Compare(modifiedAt(b)) })
	found := read(latest, options.Clock, options.Boot)
	d.standing = found.standing
	var lines []line
	for _, line := range found.memos {
		lines = append(lines, line)
	}
	if err := d.begin(found.sinceS, found.memory, 0, lines); err != nil {
		d.path = latest // the one that must be spoiled
		d.fail(err)
	} else {
		for _, path := range paths[1:] { // begin has just shown that the directory can be changed
			_, _ = os.Remove(path), os.Remove(path+earlierPage)
		}
	}
	d.writer.Go(d.keepUp)
	return d, found
}

func (d *diary) pathFor(site string) string {
	return filepath.Join(d.Dir, "keys", site+"-"+d.Identity.Name+".bin")
}

// followAuthority renames the diary once an enrolled gate has a certificate of a new authority. Its next process may trust no other.
func (d *diary) followAuthority() {
	path := d.pathFor(d.Identity.Site())
	if path == d.path {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if os.Rename(d.path, path) != nil {
		return
	}
	_ = os.Rename(d.path+earlierPage, path+earlierPage) // without it, the diary counts as having a gap
	d.path = path
	d.add(line{atS: d.Clock.NowS()}) // or the file would seem to have been changed by another
}

// modifiedAt is the zero time for a file that is not there.
func modifiedAt(path string) time.Time {
	info, err := os.Stat(path)
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

func removeAbandoned(dir, site string) {
	entries, _ := os.ReadDir(dir) // they only take room
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && !strings.HasPrefix(entry.Name(), site) && time.Since(info.ModTime()) > abandonedAge {
			_ = os.Remove(filepath.Join(dir, entry.Name()))
		}
	}
}

// add returns the line's number. The caller orders the calls.
func (d *diary) add(next line) uint64 {
	if d.Dir == "" {
		return 0
	}
	d.waitingMu.Lock()
	defer d.waitingMu.Unlock()
	d.waiting = append(d.waiting, next)
	select {
	case d.due <- struct{}{}:
	default:
	}
	return d.added.Add(1)
}

// flush reports whether the next process will either have the lines up to a number, or know that it lacks some.
func (d *diary) flush(number uint64) bool {
	if d.stored.Load() >= number {
		return true
	}
	d.waitingMu.Lock()
	defer d.waitingMu.Unlock()
	for !d.writeBegan.IsZero() && d.stored.Load() < number {
		d.written.Wait()
	}
	if d.stored.Load() >= number {
		return true
	}
	lines, last := d.waiting, d.added.Load()
	d.waiting, d.writeBegan = nil, time.Now()
	d.waitingMu.Unlock()
	stored := d.store(lines, last)
	d.waitingMu.Lock()
	d.lastWrite, d.writeBegan = time.Since(d.writeBegan), time.Time{}
	d.written.Broadcast()
	return stored
}

// slow reports whether the last write, or the present one, has taken too long.
func (d *diary) slow() bool {
	d.waitingMu.Lock()
	defer d.waitingMu.Unlock()
	return d.lastWrite > slowWrite || !d.writeBegan.IsZero() && time.Since(d.writeBegan) > slowWrite
}

func (d *diary) store(lines []line, last uint64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closed {
		return false
	}
	if err := d.write(lines); err != nil {
		d.fail(err)
	}
	d.stuck.Store(d.file == nil && !d.spoil())
	if d.stuck.Load() {
		return false
	}
	d.stored.Store(last)
	return true
}

func (d *diary) write(lines []line) error {
	for _, next := range lines {
		if next.Standing != nil {
			d.standing = *next.Standing
		}
	}
	nowS := d.Clock.NowS()
	if d.file == nil {
		if nowS < d.begunS+attempt.RememberS {
			return nil
		}
		return d.begin(nowS, "", 0, lines)
	}
	if len(lines) > 0 && d.Clock.Real(nowS-lines[len(lines)-1].atS) > touchSlack/4 { // or the file would seem to have been changed by another
		lines = append(lines, line{atS: nowS})
	}
	if _, err := d.file.Write(d.heading.encode(nil, lines, d.Clock)); err != nil {
		return err
	}
	// Checked after the write, since another process of this name may take the diary at any time.
	if there, err := os.Stat(d.path); err != nil || fileIDOf(there) != d.heading.File {
		return errReplaced
	}
	if nowS < d.begunS+attempt.RememberS {
		return nil
	}
	if err := os.Rename(d.path, d.path+earlierPage); err != nil {
		return err
	}
	return d.begin(d.heading.sinceS, d.heading.Memory, d.heading.Page, nil)
}

// begin starts a page. It and the page that it follows, unless that is 0, have every seal since sinceS.
func (d *diary) begin(sinceS float64, memory plan.Memory, follows uint64, lines []line) error {
	if err := os.MkdirAll(filepath.Dir(d.path), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(d.path), "new-")
	if err != nil {
		return err
	}
	d.release()
	d.file, d.begunS = file, d.Clock.NowS()
	info, err := file.Stat()
	if err == nil {
		d.heading = newHeading(d.Clock, sinceS, rand.Uint64()|1, follows, fileIDOf(info))
		d.heading.Address, d.heading.Memory = d.Address, memory
		lines = append(lines, line{atS: d.begunS, Standing: &d.standing})
		_, err = file.Write(d.heading.encode(appendRecord(nil, d.heading), lines, d.Clock))
	}
	if err == nil && follows == 0 && len(lines) > 1 { // it replaces the only copy of those seals
		err = file.Sync()
	}
	if err == nil {
		err = unix.Flock(int(file.Fd()), unix.LOCK_EX)
	}
	if err == nil {
		err = os.Rename(file.Name(), d.path)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // it only takes room
	}
	return err
}

func (d *diary) fail(err error) {
	d.Log.Warn("cannot keep idempotency keys on disk, so a restart will forget them", "path", d.path, "error", err)
	d.release()
	d.begunS = d.Clock.NowS()
}

func (d *diary) release() {
	if d.file != nil {
		d.file.Close()
		d.file = nil
	}
}

// spoil reports whether there is no diary left for a later process to trust. One that it may not reach can still be there.
func (d *diary) spoil() bool {
	if os.Chmod(d.path, spoiledMode) == nil || os.Remove(d.path) == nil {
		return true
	}
	_, err := os.Stat(d.path)
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR)
}

// keepUp writes the lines that nobody waits for, and syncs them all.
func (d *diary) keepUp() {
	var synced *os.File
	checks := time.NewTicker(checkEvery)
	defer checks.Stop()
	for {
		select {
		case <-checks.C:
			d.followAuthority()
			if d.slow() { // so that an idle gate finds out when its disk is well again
				d.add(line{atS: d.Clock.NowS()})
			}
			continue
		case <-d.due:
		case <-d.stop:
			return
		}
		d.flush(d.added.Load())
		d.mu.Lock()
		file := d.file
		d.mu.Unlock()
		// Nothing rests on these: after a reboot the diary is taken to have gaps.
		if file != nil {
			_ = file.Sync()
		}
		if dir, err := os.Open(filepath.Dir(d.path)); err == nil {
			if file != synced {
				_ = dir.Sync()
			}
			synced = file
			dir.Close()
		}
		time.Sleep(syncPause)
	}
}

func (d *diary) close() {
	close(d.stop)
	d.writer.Wait()
	d.flush(d.added.Load())
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed = true
	d.release()
}
