package raftgroup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/hashicorp/raft"

	"github.com/ebbgate/ebbgate/internal/base/clock"
)

// The keys of the numbers kept beside the log.
const (
	keyTerm       = "CurrentTerm" // Raft's own
	keyGeneration = "EbbgateGenerationUS"
	// keyRecoveredAtS is read only: see inheritedGeneration.
	keyRecoveredAtS = "EbbgateGeneration"
	// keyMembers has their names, as JSON. The log may name others until the member has caught up.
	keyMembers        = "EbbgateMembers"
	keyRecoveredIndex = "EbbgateRecoveredIndex"
	// keyRecoveredFrom has the Position before the last recovery, as JSON.
	keyRecoveredFrom = "EbbgateRecoveredFrom"
	// keyCopyTo is the index of the floor with which the member joined when its disk was blank.
	keyCopyTo = "EbbgateCopyTo"
	// keyCompared is 1 once the member has joined under a release after 0.6.0: see compare.go.
	keyCompared = "EbbgateCompared"
	// keyMending is 1 from when damaged files are set aside until the member has caught up.
	keyMending = "EbbgateMending"
)

// store is a member's data directory. Every write is synced before it returns.
type store struct {
	*logFile
	snapshots *snapshots
	cfg       settings
	lock      *os.File
	// inherited is the generation of data that has none stored.
	inherited uint64
	// failed is the last write's error, unprobed the last probe's, and unmended the last scrub's.
	failed, unprobed, unmended atomic.Pointer[error]
	// suspected asks for a scrub.
	suspected chan struct{}
	// aside is the newest directory of damaged files. It is kept here so that nobody who asks waits for the disk.
	aside    atomic.Pointer[string]
	timer    writeTimer
	bookmark bookmark
	// unsavedTerms counts the terms that wait for the disk to take writes again.
	unsavedTerms atomic.Int32
	// nextTerm is the last term that Raft has asked to save.
	nextTerm atomic.Uint64
}

// lockStore returns a store that has read nothing yet.
func lockStore(cfg settings) (*store, error) {
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := lockPath(cfg.Dir)
	if err != nil {
		return nil, fmt.Errorf("cannot use %s: %w", cfg.Dir, err)
	}
	s := &store{
		logFile: &logFile{path: filepath.Join(cfg.Dir, cfg.logName()), format: cfg.Format, oneSync: cfg.OneSync, sync: cfg.Sync},
		cfg:     cfg, lock: lock, suspected: make(chan struct{}, 1),
	}
	s.snapshots = newSnapshots(cfg.Config, s.logFile, s.suspect)
	// The directory's name must be as durable as its contents. Some read-only file systems refuse to be synced.
	if err := syncDir(filepath.Dir(filepath.Clean(cfg.Dir))); err != nil && !errors.Is(err, syscall.EROFS) && !errors.Is(err, syscall.EINVAL) {
		return nil, errors.Join(fmt.Errorf("cannot use %s: %w", cfg.Dir, err), s.Close())
	}
	return s, nil
}

func lockPath(path string) (*os.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = errors.New("it is in use by a running controller")
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Close lets another process use the directory.
func (s *store) Close() error { return s.lock.Close() }

func (s *store) suspect() {
	select {
	case s.suspected <- struct{}{}:
	default:
	}
}

// load reads and verifies all that the directory holds, changes none of it, and returns the members.
// An earlier format is replaced by the first write.
func (s *store) load() (members []string, err error) {
	data, err := os.ReadFile(s.path)
	switch {
	case errors.Is(err, fs.ErrNotExist) && len(s.snapshots.names()) == 0:
		err = nil
	case err != nil:
		err = ReadError(err)
	case isBolt(data):
		err = s.loadBolt(data)
	default:
		err = s.logFile.load(data)
	}
	var epoch uint64
	if err == nil {
		s.dropSuperseded()
		epoch, members, err = s.check()
	}
	if stored, _ := s.Get([]byte(keyMembers)); err == nil && stored != nil {
		err = json.Unmarshal(stored, &members)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot use %s: %w", s.cfg.Dir, err)
	}
	s.inherited = inheritedGeneration(s.number(keyRecoveredAtS), epoch)
	return members, nil
}

func (s *store) loadBolt(data []byte) error {
	lock, err := lockPath(s.path) // Releases before 0.3.0 lock the file.
	if err != nil {
		return err
	}
	defer lock.Close()
	found, err := readBolt(s.cfg.logName(), data)
	if err == nil {
		found.Snapshot, err = s.snapshots.newestUnnamed()
	}
	s.held.add(found)
	return err
}

// open readies the store for a member that starts.
func (s *store) open() error {
	members, err := s.load()
	switch {
	case errors.Is(err, ErrDamaged):
		return s.startOver(err)
	case err != nil:
		return err
	case len(members) > 0 && !slices.Equal(members, s.cfg.Members):
		return fmt.Errorf("%s belongs to the controllers %v, but the config lists %v; `ebbgate recover` changes the set",
			s.cfg.Dir, members, s.cfg.Members)
	case !s.loaded: // Any other file is left as it is, so that a member whose disk is full still answers for it.
		if err := s.replace(); err != nil {
			return err
		}
	}
	s.snapshots.discardUnfinished("")
	return nil
}

func syncDir(path string) error { return syncDirWith((*os.File).Sync, path) }

func syncDirWith(sync func(*os.File) error, path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(sync(dir), dir.Close())
}

// StoreLogs stores entries, or remembers why it cannot.
func (s *store) StoreLogs(logs []*raft.Log) error {
	var last entryID
	for _, log := range logs {
		last = entryID{log.Term, log.Index}
	}
	return s.bookmark.around(last, func() error {
		return s.write(func() error { return s.logFile.StoreLogs(logs) })
	})
}

func (s *store) timed(write func() error) error {
	return s.timer.time(func() error {
		if s.cfg.DiskFault != nil {
			if err := s.cfg.DiskFault(); err != nil {
				return err
			}
		}
		return write()
	})
}

func (s *store) write(do func() error) error {
	err := s.timed(do)
	if err != nil && s.failure() == nil {
		s.cfg.Log.Error("cannot write the "+s.cfg.Noun, "dir", s.cfg.Dir, "error", err)
	}
	s.failed.Store(&err)
	s.unprobed.Store(nil)
	return err
}

// voteStore holds Raft's term and vote. Only the term goes to disk, since a member that starts assumes that it has voted
// in that term (see join.go). So a vote costs one write, and no crash can come between saving a term and saving its vote.
type voteStore struct {
	*raft.InmemStore
	disk *store
	ctx  context.Context
}

func (s voteStore) GetUint64(key []byte) (uint64, error) {
	if string(key) == keyTerm {
		return s.disk.GetUint64(key)
	}
	return s.InmemStore.GetUint64(key)
}

// SetUint64 retries until a term is saved, because Raft panics on an error. Raft is blocked meanwhile, and so promises
// nothing.
func (s voteStore) SetUint64(key []byte, value uint64) error {
	if string(key) != keyTerm {
		return s.InmemStore.SetUint64(key, value)
	}
	s.disk.nextTerm.Store(value)
	saved := func() bool { return s.disk.write(func() error { return s.disk.SetUint64(key, value) }) == nil }
	if saved() {
		return nil
	}
	s.disk.unsavedTerms.Add(1)
	defer s.disk.unsavedTerms.Add(-1)
	// A member that is stopping gives up, and takes a new floor when it starts.
	for clock.Wait(s.ctx, s.disk.cfg.Patience()) {
		if saved() {
			break
		}
	}
	return nil
}

// stuck reports whether Raft is waiting for the disk to take a term, or for one that hangs.
func (s *store) stuck() bool { return s.unsavedTerms.Load() > 0 || s.timer.hung() }

// failure is why the disk takes no writes, or nil.
func (s *store) failure() error {
	for _, err := range []*error{s.failed.Load(), s.unprobed.Load()} {
		if err != nil && *err != nil {
			return *err
		}
	}
	return nil
}

func (s *store) lastEntry() entryID {
	_, last := s.ends()
	if meta := s.snapshot(); meta != nil && last.Index < meta.Index {
		return entryID{meta.Term, meta.Index}
	}
	return last
}

func (s *store) position() position {
	last, recoveredIndex := s.lastEntry(), s.number(keyRecoveredIndex)
	p := position{
		Format: s.cfg.EntryFormat, Generation: cmp.Or(s.number(keyGeneration), s.inherited),
		Term: max(s.number(keyTerm), last.Term), Last: last, Held: last, Copying: last.Index < s.number(keyCopyTo),
		Recovered: recoveredIndex > 0 && recoveredIndex == last.Index, Mending: s.number(keyMending) != 0,
	}
	if err := s.failure(); err != nil {
		p.WriteError = err.Error()
	}
	return p
}

// adopt readies the disk for Raft. A blank one gets the first entry, which is
// the same on every member, so no member is special at a site's first start.
// Raising the term makes Raft refuse the appends of deposed leaders.
func (s *store) adopt(floor position, members []string) error {
	own := s.position()
	next := change{Values: numbers(map[string]uint64{keyGeneration: floor.Generation, keyTerm: max(own.Term, floor.Term, 1), keyCompared: 1})}
	next.Values[keyMembers], _ = json.Marshal(members) // Strings always can be.
	if own.Last.Index == 0 {
		maps.Copy(next.Values, numbers(map[string]uint64{keyCopyTo: floor.Last.Index}))
		next.Entries = []logEntry{membersEntry(entryID{1, 1}, members)}
	}
	if err := s.commit(next); err != nil {
		return err
	}
	s.snapshots.discardAllBut("")
	return nil
}

func membersEntry(at entryID, members []string) logEntry {
	return logEntry{Term: at.Term, Index: at.Index, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(configurationOf(members))}
}
