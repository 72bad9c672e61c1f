package raftgroup

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
)

// A disk cannot show that it was rolled back, but its host's memory can. So a member keeps a bookmark of its log's end in a
// file system that lives in memory. If the log still ends there at the next start, the disk is intact. A reboot or a new
// container loses the bookmark, and nothing is then known.

// A bookmark is written again each refreshPeriod, so one that is older than abandonedAge belongs to no running member.
// That one may have run on another host since.
const refreshPeriod, abandonedAge = time.Second, 2 * time.Minute

// logEnd is a bookmark's content. During an append the log may end anywhere from Least to Most.
type logEnd struct {
	Generation  uint64
	Least, Most entryID
}

// bookmark does nothing if its path is empty.
type bookmark struct {
	path  string
	store *store
	// sound reports whether a disk that was not found intact has since made up for all that it may have lost.
	sound func() bool
	// intact is set from when the disk is known to lack nothing. Only then is a bookmark written.
	intact atomic.Bool
	// mu is held throughout an append.
	mu sync.Mutex
}

// open compares the bookmark with the disk, which has been read.
func (b *bookmark) open(s *store, sound func() bool) {
	if b.store, b.sound = s, sound; s.cfg.MemoryDir == "" {
		return
	}
	if err := prepareMemoryDir(s.cfg.MemoryDir); err != nil {
		s.cfg.Log.Warn("a restart of all controllers will look like a rollback of the "+s.cfg.Noun, "error", err)
		return
	}
	// Only the directory's last name counts, which differs from site to site. So a run in a copy of it moves the same bookmark.
	b.path = filepath.Join(s.cfg.MemoryDir, fmt.Sprintf("%s-%s-%.8x", s.cfg.Noun, filepath.Base(s.cfg.Dir), sha256.Sum256([]byte(s.cfg.Name))))
	var end logEnd
	if data, err := os.ReadFile(b.path); err == nil {
		_, err = binary.Decode(data, binary.LittleEndian, &end)
		own := s.position()
		b.intact.Store(err == nil && own.Generation == end.Generation && !own.Last.before(end.Least) && !end.Most.before(own.Last))
	}
	if !b.intact.Load() {
		_ = os.Remove(b.path) // Usually there is none.
	}
}

// prepareMemoryDir makes a directory that no other user can write to, and removes its abandoned bookmarks.
func prepareMemoryDir(dir string) error {
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	info, err := os.Lstat(dir)
	if err != nil {
		return err
	}
	if stat, ok := info.Sys().(*syscall.Stat_t); !ok || !info.IsDir() || int(stat.Uid) != os.Geteuid() || info.Mode().Perm()&0o022 != 0 {
		return fmt.Errorf("%s is not a directory that only this user can write to", dir)
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > abandonedAge {
			_ = os.Remove(filepath.Join(dir, entry.Name())) // Another member may have done so.
		}
	}
	return err
}

// around runs an append of the entries up to last. The bookmark has moved before any other member can hear of them.
func (b *bookmark) around(last entryID, appendEntries func() error) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.write(last)
	defer b.write(entryID{})
	return appendEntries()
}

// write notes the log's end, and that it may reach next. The caller holds the lock.
func (b *bookmark) write(next entryID) {
	if b.path == "" || !b.intact.Load() && !b.sound() {
		return
	}
	b.intact.Store(true)
	last := b.store.lastEntry()
	if next.before(last) {
		next = last
	}
	data, _ := binary.Append(nil, binary.LittleEndian, logEnd{b.store.number(keyGeneration), last, next}) // Its size is fixed.
	file, err := os.OpenFile(b.path, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) && prepareMemoryDir(filepath.Dir(b.path)) == nil { // The directory may have been removed too.
		file, err = os.OpenFile(b.path, os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if err == nil {
		_, err = file.Write(data)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		_ = os.Remove(b.path) // One that stayed behind would vouch for a backup.
	}
}

func (b *bookmark) keepFresh(ctx context.Context) {
	for b.path != "" && clock.Wait(ctx, refreshPeriod) {
		if b.mu.TryLock() { // An append that hangs must not hold up a stop.
			b.write(entryID{})
			b.mu.Unlock()
		}
	}
}

// madeUp reports whether the member has all that it could have lost, from a history that is vouched for.
func (m *Member) madeUp() bool {
	j := m.joined.Load()
	return j != nil && m.Vouched() && !m.store.lastEntry().before(j.guard.floor.Load().Last)
}

// MostIntact reports whether a quorum's disks are known not to have been rolled back. One of those has each committed entry.
func (m *Member) MostIntact() bool {
	count := 0
	if m.store.bookmark.intact.Load() {
		count++
	}
	for _, name := range m.cfg.others() {
		if other := m.peers.lastPosition(name); other.Intact && other.Generation == m.Generation() {
			count++
		}
	}
	return count >= m.cfg.quorum()
}
