package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// format is the version of everything in a data directory. A release reads
// every earlier format, and refuses a later one. The rules in command.State.Apply
// are part of it: members replay the same entries, and must reach the same state.
const format = 1

// stored wraps an entry or a snapshot.
type stored[Body any] struct {
	Format uint64 `json:"format"`
	Body   Body   `json:"body"`
}

func (s stored[Body]) check(err error) (Body, error) {
	if err == nil && s.Format > format {
		err = fmt.Errorf("it has format %d, from a later release; this one reads up to %d", s.Format, format)
	}
	return s.Body, err
}

func encodeEntry(entry command.Entry) ([]byte, error) {
	return json.Marshal(stored[command.Entry]{format, entry})
}

func decodeEntry(data []byte) (command.Entry, error) {
	var s stored[command.Entry]
	err := json.Unmarshal(data, &s)
	return s.check(err)
}

// machine is the command.State as Raft drives it.
type machine struct {
	mu    sync.RWMutex
	state command.State
	// busyUntilMS is the state's BusyUntil, for readers that may already hold mu.
	busyUntilMS atomic.Int64
}

func (m *machine) busy(at time.Time) bool { return at.UnixMilli() < m.busyUntilMS.Load() }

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
	m.mu.Lock()
	defer m.mu.Unlock()
	result, err := m.state.Apply(entry)
	m.busyUntilMS.Store(m.state.BusyUntil().UnixMilli())
	return applied{result, err}
}

func (m *machine) epoch() uint64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.state.Epoch
}

func (m *machine) Snapshot() (raft.FSMSnapshot, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	s := m.state
	s.Commands, s.Running, s.Cordons = slices.Clone(s.Commands), slices.Clone(s.Running), slices.Clone(s.Cordons)
	return snapshot{format, s}, nil
}

func (m *machine) Restore(from io.ReadCloser) error {
	var s stored[command.State]
	err := json.NewDecoder(from).Decode(&s)
	state, err := s.check(err)
	if err != nil {
		return fmt.Errorf("cannot read a snapshot: %w", err)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.state = state
	m.busyUntilMS.Store(state.BusyUntil().UnixMilli())
	return nil
}

type snapshot stored[command.State]

func (s snapshot) Persist(sink raft.SnapshotSink) error {
	if err := json.NewEncoder(sink).Encode(s); err != nil {
		return errors.Join(err, sink.Cancel())
	}
	return sink.Close()
}

func (snapshot) Release() {}
