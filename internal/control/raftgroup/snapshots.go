package raftgroup

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc64"
	"io"
	"io/fs"
	"log/slog"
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
	metaFile         = "meta.json"
	syncBytes        = 1 << 20
)

// snapshots is a directory in the format of Raft's file store, which is used only to write. That store cannot be opened on a
// disk that takes no writes, trusts a snapshot's description, and silently skips one that it cannot read. So the log file
// names the current snapshot, and no other is used.
type snapshots struct {
	dir    string
	logger *slog.Logger
	log    *logFile
	// suspect is called when the current snapshot cannot be read.
	suspect func()
	// closing is held from finishing a snapshot until the log names it, so that another snapshot's Close cannot remove it
	// meanwhile.
	closing sync.Mutex
	opening sync.Mutex
}

func newSnapshots(cfg Config, log *logFile, suspect func()) *snapshots {
	return &snapshots{dir: filepath.Join(cfg.Dir, snapshotsDir), logger: cfg.Log, log: log, suspect: suspect}
}

// description is Raft's own file beside a snapshot's contents.
type description struct {
	raft.SnapshotMeta
	CRC []byte
}

func (s *snapshots) describe(id string) (found description, err error) {
	text, err := os.ReadFile(filepath.Join(s.dir, id, metaFile))
	if err == nil {
		err = json.Unmarshal(text, &found)
	}
	return found, err
}

// read checks a snapshot's contents against its description, and opens them.
func (s *snapshots) read(id string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	described, err := s.describe(id)
	if err != nil {
		return nil, nil, err
	}
	file, err := os.Open(filepath.Join(s.dir, id, stateFile))
	if err != nil {
		return nil, nil, err
	}
	sum := crc64.New(crc64.MakeTable(crc64.ECMA))
	if _, err = io.Copy(sum, io.NewSectionReader(file, 0, math.MaxInt64)); err == nil && !bytes.Equal(sum.Sum(nil), described.CRC) {
		err = errors.New("it fails its checksum")
	}
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return &described.SnapshotMeta, struct {
		io.Reader
		io.Closer
	}{bufio.NewReader(file), file}, nil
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
	var newest *raft.SnapshotMeta
	for _, id := range s.names() {
		meta, err := s.describe(id)
		switch {
		case err != nil:
			return nil, Damaged("a snapshot's description cannot be read")
		case meta.ID != id || !strings.HasPrefix(id, fmt.Sprintf("%d-%d-", meta.Term, meta.Index)):
			return nil, Damaged("snapshot %q is described as another", id)
		case newest == nil || !(entryID{meta.Term, meta.Index}).before(entryID{newest.Term, newest.Index}):
			newest = &meta.SnapshotMeta
		}
	}
	return newest, nil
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
	meta, body, err := s.read(id)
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

// writer opens Raft's store, which makes the directory and tests a write there.
func (s *snapshots) writer() (*raft.FileSnapshotStore, error) {
	s.opening.Lock()
	defer s.opening.Unlock()
	files, err := raft.NewFileSnapshotStoreWithLogger(filepath.Dir(s.dir), math.MaxInt, raftLogger(s.logger))
	return files, errors.Join(err, syncDir(filepath.Dir(s.dir)))
}

func (s *snapshots) Create(
	version raft.SnapshotVersion, index, term uint64, members raft.Configuration, membersIndex uint64, transport raft.Transport,
) (raft.SnapshotSink, error) {
	files, err := s.writer()
	if err != nil {
		return nil, err
	}
	sink, err := files.Create(version, index, term, members, membersIndex, transport)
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
