package ledger

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/raft"

	"github.com/ebbgate/ebbgate/internal/control/raftgroup"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// format is the version of everything in a data directory. A release reads
// every earlier format, and refuses a later one. The rules in command.State.Apply
// are part of it: members replay the same entries, and must reach the same state.
const (
	// Format 2 added the archive, after a snapshot's state. 3 put the log in a file with checksums. The later ones changed the
	// rules.
	format = 8
	// entryFormat is the one in which entries last changed. Members that agree on it can work together.
	entryFormat = command.EntryFormat
)

// stored wraps an entry or a snapshot.
type stored[Body any] struct {
	Format uint64 `json:"format"`
	Body   Body   `json:"body"`
}

func (s stored[Body]) check(err error) (Body, error) {
	if err == nil {
		err = raftgroup.CheckFormat(s.Format, format)
	}
	return s.Body, err
}

func encodeEntry(entry command.Entry) ([]byte, error) {
	return json.Marshal(stored[command.Entry]{entryFormat, entry})
}

func decodeEntry(data []byte) (command.Entry, error) {
	var s stored[command.Entry]
	err := json.Unmarshal(data, &s)
	s.Body.Format = s.Format
	return s.check(err)
}

// machine is the command.State as Raft drives it.
type machine struct {
	cfg Config
	// suspect is told when the archive cannot be read.
	suspect func()
	// changing is held by any writer of the fields below. Its holder may read them without mu.
	changing sync.Mutex
	// index is that of the last entry applied, or 0 if there has been none since the snapshot. Apply skips entries before
	// next: rebuildArchive may have read them from a snapshot that Raft has yet to restore.
	index, next uint64
	// spillErr is why the last spill failed, or nil.
	spillErr atomic.Pointer[error]

	mu      sync.RWMutex
	state   command.State
	archive archive
}

type applied struct {
	result command.Result
	err    error
}

func (m *machine) Apply(log *raft.Log) any {
	entry, err := decodeEntry(log.Data)
	if err != nil {
		// To skip it would be to go on with a state that differs from the other members'.
		panic(fmt.Sprintf("cannot read entry %d of the ledger: %v", log.Index, err))
	}
	m.changing.Lock()
	defer m.changing.Unlock()
	if log.Index < m.next {
		return applied{}
	}
	m.index = log.Index
	return m.apply(entry)
}

func (m *machine) apply(entry command.Entry) applied {
	m.mu.Lock()
	result, err := m.state.Apply(entry)
	m.mu.Unlock()
	m.spill()
	return applied{result, err}
}

// spill moves the older evidence to disk. If the disk is full it stays in the state, until the next try.
func (m *machine) spill() {
	for {
		rest := m.state
		older, enough := takeOlder(&rest)
		if !enough {
			return
		}
		grown, err := m.archive.with(m.cfg, older)
		if err != nil {
			if m.spillErr.Swap(&err) == nil {
				m.cfg.Log.Warn("cannot move the meter's samples to disk, so they wait in memory", "error", err)
			}
			return
		}
		m.spillErr.Store(nil)
		m.mu.Lock()
		m.state, m.archive = rest, grown
		m.mu.Unlock()
	}
}

func (m *machine) epoch() uint64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.state.Epoch
}

func (m *machine) Snapshot() (raft.FSMSnapshot, error) {
	m.changing.Lock()
	defer m.changing.Unlock()
	s := m.state
	s.Commands = slices.Clone(s.Commands)
	s.FeedCommands = slices.Clone(s.FeedCommands)
	s.AreaCommands = slices.Clone(s.AreaCommands)
	s.Running = slices.Clone(s.Running)
	s.Cordons = slices.Clone(s.Cordons)
	s.Receipts = slices.Clone(s.Receipts)
	return snapshot{s, m.archive, m.suspect}, nil
}

func (m *machine) Restore(from io.ReadCloser) error {
	m.changing.Lock()
	defer m.changing.Unlock()
	return m.restore(from)
}

func (m *machine) restore(from io.Reader) error {
	state, blocks, err := readState(from)
	if err != nil {
		return err
	}
	restored, err := readArchive(m.cfg, blocks)
	if err != nil {
		return fmt.Errorf("cannot copy a snapshot's evidence: %w", err)
	}
	m.mu.Lock()
	replaced := m.archive
	m.index, m.next = 0, 0
	m.state, m.archive = state, restored
	m.mu.Unlock()
	replaced.close()
	m.spill() // Format 1 has all its evidence in the state.
	return nil
}

// scrub reads all of the archive back, and makes it again if it is damaged.
func (m *machine) scrub(history raftgroup.History) (mended, err error) {
	m.mu.RLock()
	archived := m.archive
	m.mu.RUnlock()
	damage := archived.copyTo(io.Discard)
	if !errors.Is(damage, raftgroup.ErrDamaged) {
		return nil, damage
	}
	if err := m.rebuildArchive(history); err != nil {
		return nil, err
	}
	return damage, nil
}

// rebuildArchive makes the archive again from the snapshot and the log, as a start would.
func (m *machine) rebuildArchive(history raftgroup.History) error {
	m.changing.Lock()
	defer m.changing.Unlock()
	fresh := &machine{cfg: m.cfg}
	var next uint64
	err := history(m.index, func(index uint64, snapshot io.Reader) error {
		next = index + 1
		return fresh.restore(snapshot)
	}, decoded(func(entry command.Entry) { fresh.apply(entry) }))
	if err == nil {
		m.next = next
		m.mu.Lock()
		m.state, m.archive, fresh.archive = fresh.state, fresh.archive, m.archive
		m.mu.Unlock()
	}
	fresh.archive.close()
	return err
}

// readState reads a snapshot's first line, and returns what follows it.
func readState(snapshot io.Reader) (command.State, io.Reader, error) {
	var s stored[command.State]
	lines := bufio.NewReader(snapshot)
	line, err := lines.ReadBytes('\n')
	if err == nil {
		err = json.Unmarshal(line, &s)
	}
	state, err := s.check(err)
	if err != nil {
		return state, nil, fmt.Errorf("cannot read a snapshot: %w", err)
	}
	return state, lines, nil
}

// snapshot is stored as the state, on one line, and then the archive's blocks.
type snapshot struct {
	state   command.State
	archive archive
	suspect func()
}

func (s snapshot) Persist(sink raft.SnapshotSink) error {
	err := json.NewEncoder(sink).Encode(stored[command.State]{format, s.state})
	if err == nil {
		err = s.archive.copyTo(sink)
	}
	if errors.Is(err, raftgroup.ErrDamaged) {
		s.suspect()
	}
	if err != nil {
		return errors.Join(err, sink.Cancel())
	}
	return sink.Close()
}

func (snapshot) Release() {}
