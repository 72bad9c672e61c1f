package raftgroup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/hashicorp/raft"
)

const (
	snapshotsDir = "snapshots" // Raft's own name
	// unfinishedSuffix is Raft's mark on a snapshot that is being written.
	unfinishedSuffix = ".tmp"
	stateFile        = "state.bin" // Raft's own name
	syncBytes        = 1 << 20
)

// snapshots wraps Raft's file store. That store verifies a snapshot's contents, but trusts its description, and silently
// skips a snapshot that it cannot read. So the log file names the current snapshot, and no other is used.
type snapshots struct {
	dir   string
	files *raft.FileSnapshotStore
	log   *logFile
	// linkDir is empty unless openByLink has made it.
	linkDir string
	// suspect is called when the current snapshot cannot be read.
	suspect func()
	// closing is held from finishing a snapshot until the log names it, so that another snapshot's Close cannot remove it
	// meanwhile.
	closing sync.Mutex
}

func openSnapshots(cfg Config, log *logFile, suspect func()) (*snapshots, error) {
	files, err := raft.NewFileSnapshotStoreWithLogger(cfg.Dir, math.MaxInt, raftLogger(cfg.Log))
	return &snapshots{dir: filepath.Join(cfg.Dir, snapshotsDir), files: files, log: log, suspect: suspect}, err
}

// openByLink opens a directory that takes no writes. Raft's store tests a write as it opens, so it is opened elsewhere, and
// then given a link.
func (s *snapshots) openByLink(cfg Config) (err error) {
	if s.linkDir, err = os.MkdirTemp("", "ebbgate-snapshots"); err != nil {
		return err
	}
	s.files, err = raft.NewFileSnapshotStoreWithLogger(s.linkDir, math.MaxInt, raftLogger(cfg.Log))
	target, badPath := filepath.Abs(s.dir)
	link := filepath.Join(s.linkDir, snapshotsDir)
	return errors.Join(err, badPath, os.Remove(link), os.Symlink(target, link))
}

// names lists the finished snapshots in the directory.
func (s *snapshots) names() (names []string) {
	entries, _ := os.ReadDir(s.dir) // One that matters is missed when it is opened.
	for _, entry := range entries {
		if entry.IsDir() && !strings.HasSuffix(entry.Name(), unfinishedSuffix) {
			names = append(names, entry.Name())
		}
	}
	return names
}

// newestUnnamed finds the snapshot of formats 1 and 2, whose log did not name it. Each description is checked against its
// directory's name.
func (s *snapshots) newestUnnamed() (*raft.SnapshotMeta, error) {
	listed, err := s.files.List()
	if err != nil {
		return nil, err
	}
	if len(listed) != len(s.names()) {
		return nil, Damaged("a snapshot's description cannot be read")
	}
	for _, meta := range listed {
		if !strings.HasPrefix(meta.ID, fmt.Sprintf("%d-%d-", meta.Term, meta.Index)) {
			return nil, Damaged("snapshot %q is described as another", meta.ID)
		}
	}
	if len(listed) == 0 {
		return nil, nil
	}
	return listed[0], nil
}

// discardUnfinished discards the unfinished snapshots whose names begin with a prefix.
func (s *snapshots) discardUnfinished(prefix string) {
	entries, _ := os.ReadDir(s.dir) // They only take room.
	for _, entry := range entries {
		if id, unfinished := strings.CutSuffix(entry.Name(), unfinishedSuffix); unfinished && strings.HasPrefix(id, prefix) {
			s.discard(id)
		}
	}
}

// discard removes a snapshot, finished or not, unless it is the current one.
func (s *snapshots) discard(id string) {
	if counts := s.log.snapshot(); counts == nil || counts.ID != id {
		path := filepath.Join(s.dir, id)
		_, _ = os.RemoveAll(path), os.RemoveAll(path+unfinishedSuffix) // The next start tries again.
	}
}

func (s *snapshots) Open(id string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	meta, body, err := s.verified(id)
	if errors.Is(err, ErrDamaged) {
		s.suspect()
	}
	return meta, body, err
}

func (s *snapshots) verified(id string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	meta, body, err := s.files.Open(id)
	counts := s.log.snapshot()
	if counts == nil || counts.ID != id { // Another has just replaced it.
		return meta, body, err
	}
	if _, fromSystem := errors.AsType[*fs.PathError](err); fromSystem {
		return nil, nil, ReadError(err)
	} else if err != nil {
		return nil, nil, Damaged("snapshot %s: %v", id, err)
	}
	return counts, body, nil
}

func (s *snapshots) Create(
	version raft.SnapshotVersion, index, term uint64, members raft.Configuration, membersIndex uint64, transport raft.Transport,
) (raft.SnapshotSink, error) {
	sink, err := s.files.Create(version, index, term, members, membersIndex, transport)
	if err != nil {
		s.discardUnfinished(fmt.Sprintf("%d-%d-", term, index))
		return nil, err
	}
	meta := raft.SnapshotMeta{
		Version: version, ID: sink.ID(), Index: index, Term: term, Configuration: members, ConfigurationIndex: membersIndex,
	}
	return &snapshotSink{SnapshotSink: sink, snapshots: s, meta: meta}, nil
}

type snapshotSink struct {
	raft.SnapshotSink
	snapshots *snapshots
	meta      raft.SnapshotMeta
	closed    bool
}

func (k *snapshotSink) Write(data []byte) (int, error) {
	n, err := k.SnapshotSink.Write(data)
	if k.meta.Size += int64(n); err == nil && k.meta.Size/syncBytes != (k.meta.Size-int64(n))/syncBytes {
		k.syncSoFar()
	}
	return n, err
}

// syncSoFar keeps a large snapshot from reaching the disk all at once, which would delay every log's syncs. Raft does not
// expose its file, but a sync through any descriptor works. Durability rests on the sync in Close.
func (k *snapshotSink) syncSoFar() {
	if file, err := os.Open(filepath.Join(k.snapshots.dir, k.meta.ID+unfinishedSuffix, stateFile)); err == nil {
		_, _ = file.Sync(), file.Close()
	}
}

// Cancel removes what was written. Raft's own leaves it there if the disk is full.
func (k *snapshotSink) Cancel() error {
	if k.closed {
		return nil
	}
	k.closed = true
	defer k.snapshots.discard(k.meta.ID)
	return k.SnapshotSink.Cancel()
}

// Close makes the snapshot the current one, and removes the others. It fails if a later one is current, or Raft would take
// this one for its latest.
func (k *snapshotSink) Close() error {
	s := k.snapshots
	s.closing.Lock()
	defer s.closing.Unlock()
	if k.closed {
		return nil
	}
	k.closed = true
	if err := k.finish(); err != nil {
		s.discard(k.meta.ID)
		return err
	}
	// After a failure here the log's file may name either snapshot, so both stay until it has been written again.
	if err := s.log.commit(change{Snapshot: &k.meta}); err != nil {
		return err
	}
	s.discardAllBut(k.meta.ID)
	return nil
}

// finish does all that comes before the log names the snapshot.
func (k *snapshotSink) finish() error {
	s := k.snapshots
	if err := k.SnapshotSink.Close(); err != nil {
		return err
	}
	if counts := s.log.snapshot(); counts != nil && counts.Index > k.meta.Index {
		return errors.New("a later snapshot is stored")
	}
	if err := s.log.flush(); err != nil {
		return err
	}
	s.discardAllBut(k.meta.ID)
	// Raft syncs the files and their directory's name, but not their own names.
	return syncDir(filepath.Join(s.dir, k.meta.ID))
}

// discardAllBut discards the other finished snapshots.
func (s *snapshots) discardAllBut(id string) {
	for _, name := range s.names() {
		if name != id {
			s.discard(name)
		}
	}
}
