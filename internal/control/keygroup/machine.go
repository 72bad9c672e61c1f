package keygroup

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
)

// format is the version of the table's files and entries, and of the rules in keytable.
const format = 1

// entryHeader is stored little-endian. It is applied before the operations that follow it.
type entryHeader struct {
	// Tick and CloseForS count only if the entry was recorded in Term. So a leader that has lost the lead and won it back
	// cannot add what it decided while another led.
	Term uint64
	Tick bool
	// Capacity and CloseForS change nothing if they are 0.
	Capacity, CloseForS uint32
	// NewSite opens the table, if this is its first entry.
	NewSite bool
}

func (h entryHeader) encode() []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, h) // Its size is fixed.
	return encoded
}

// summary is what others may read of a table while Raft changes it.
type summary struct {
	records, capacity int
	opensInS          uint32
	finishes          uint64
}

// machine is the table as Raft drives it, from one goroutine.
type machine struct {
	table *keytable.Table
	// begun is set once the table has had an entry.
	begun   bool
	summary atomic.Pointer[summary]
	// loggedBytes is the size of the entries since the last snapshot.
	loggedBytes atomic.Int64
	// tickedAt is nil until a tick has been applied.
	tickedAt atomic.Pointer[time.Time]
	// lastTicks has when each of the latest was applied, oldest first. A table that is begun or restored counts as having had all then.
	lastTicks []time.Time
	clock     clock.Clock
}

func newMachine(clk clock.Clock) *machine {
	m := &machine{table: keytable.New(), clock: clk}
	m.forgetTicks()
	m.publish()
	return m
}

func (m *machine) forgetTicks() {
	m.lastTicks = slices.Repeat([]time.Time{time.Now()}, keytable.RecentTicks+1)
}

// apply adds to the table's result how long its time has lately taken. Only the leader's is sent, so members need not agree on that.
func (m *machine) apply(op *keytable.Op) keytable.Result {
	result := m.table.Apply(op)
	if result.Outcome == keytable.Absent {
		result.RecentS = uint32(m.clock.Seconds(time.Since(m.lastTicks[0])))
	}
	return result
}

func (m *machine) publish() {
	m.summary.Store(&summary{m.table.Len(), m.table.Capacity(), m.table.OpensInS(), m.table.Finishes()})
}

// Apply returns a []keytable.Result.
func (m *machine) Apply(log *raft.Log) any {
	const usualOpBytes = 48
	var h entryHeader
	headerBytes, err := binary.Decode(log.Data, binary.LittleEndian, &h)
	results := make([]keytable.Result, 0, len(log.Data)/usualOpBytes)
	if err == nil {
		m.applyHeader(h, log.Term)
		err = keytable.DecodeOps(log.Data[headerBytes:], func(op *keytable.Op) { results = append(results, m.apply(op)) })
	}
	if err != nil {
		// The leader has checked each entry, and the log has checksums. Every member would do the same here, and none need
		// take the controller down.
		m.table.Close()
	}
	m.loggedBytes.Add(int64(len(log.Data)))
	m.publish()
	return results
}

func (m *machine) applyHeader(h entryHeader, term uint64) {
	if h.NewSite && !m.begun {
		m.table.Open()
	}
	m.begun = true
	if h.Capacity > 0 {
		m.table.SetCapacity(int(h.Capacity))
	}
	if h.Term == term && h.Tick {
		m.table.Tick()
		m.tickedAt.Store(new(time.Now()))
		m.lastTicks = append(m.lastTicks[1:], time.Now())
	}
	if h.Term == term && h.CloseForS > 0 {
		m.table.CloseFor(h.CloseForS)
	}
}

func (m *machine) Snapshot() (raft.FSMSnapshot, error) {
	if !m.begun {
		return nil, raft.ErrNothingNewToSnapshot
	}
	m.loggedBytes.Store(0)
	return snapshot{m.table.Snapshot()}, nil
}

func (m *machine) Restore(from io.ReadCloser) error {
	var readErr error
	blocks := bufio.NewReader(from)
	table, err := keytable.Restore(func(yield func([]byte) bool) {
		var block []byte
		for more := true; more; more = readErr == nil && yield(block) {
			block, readErr = readBlock(blocks, block, keytable.MaxBlockBytes)
		}
	})
	if err != nil {
		return fmt.Errorf("cannot read a snapshot of the key table: %w", errors.Join(err, readErr))
	}
	m.table, m.begun = table, true
	m.forgetTicks()
	m.loggedBytes.Store(0)
	m.publish()
	return nil
}

// snapshot is stored as the table's blocks, each after its length.
type snapshot struct{ keytable.Snapshot }

func (s snapshot) Persist(sink raft.SnapshotSink) error {
	var framed []byte
	for block := range s.Blocks() {
		framed = append(binary.LittleEndian.AppendUint32(framed[:0], uint32(len(block))), block...)
		if _, err := sink.Write(framed); err != nil {
			return errors.Join(err, sink.Cancel())
		}
	}
	return sink.Close()
}

func (snapshot) Release() {}
