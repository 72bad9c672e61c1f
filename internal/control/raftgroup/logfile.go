package raftgroup

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"
	"github.com/google/renameio/v2"
	"github.com/hashicorp/raft"
)

// The log file is a header and then changes, in CBOR. A change is synced first, and then the header that counts it.
// So bytes beyond the header's count were never acknowledged, and a file that has fewer has lost something.
// The header lies in one sector, which a disk writes whole. It has no spare: falling back to one would lose the last change.
//
// With Group.OneSync a write takes half as long. Each change is followed by a receipt with the checksum so far, and is synced
// together with a header that counts only the earlier ones. Changes beyond the count are kept if their receipts match.
// The price is that damage to the last change looks like a crash before it was synced, and so like an old disk.

// logHeader is stored big-endian, and followed by its own checksum. Every later format must begin the same way.
type logHeader struct {
	Magic  [8]byte
	Format uint64
	// Bytes and Checksum are those of the changes.
	Bytes    int64
	Checksum uint32
}

var (
	logMagic       = [8]byte([]byte("ebbgate\n"))
	logHeaderBytes = binary.Size(logHeader{}) + crc32.Size
	castagnoli     = crc32.MakeTable(crc32.Castagnoli)
)

func (h logHeader) encode() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, h) // Its size is fixed.
	return binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoli))
}

func (h logHeader) with(format uint64, change []byte) logHeader {
	return logHeader{logMagic, format, h.Bytes + int64(len(change)), crc32.Update(h.Checksum, castagnoli, change)}
}

// verify returns a file's header and its changes.
func (f *logFile) verify(data []byte) (h logHeader, changes []byte, err error) {
	if _, err := binary.Decode(data, binary.BigEndian, &h); err != nil || h.Magic != logMagic || !bytes.HasPrefix(data, h.encode()) {
		return h, nil, Damaged("the header of %s fails its checksum", filepath.Base(f.path))
	}
	if err := CheckFormat(h.Format, f.format); err != nil {
		return h, nil, err
	}
	changes = data[logHeaderBytes:]
	switch {
	case uint64(len(changes)) < uint64(h.Bytes):
		return h, nil, Damaged("%s has lost its last %d bytes", filepath.Base(f.path), h.Bytes-int64(len(changes)))
	case crc32.Checksum(changes[:h.Bytes], castagnoli) != h.Checksum:
		return h, nil, Damaged("%s fails its checksum", filepath.Base(f.path))
	}
	if f.oneSync {
		h = h.withReceipted(changes)
	}
	return h, changes[:h.Bytes], nil
}

// receipt encodes the checksum of the file so far, as a change that does nothing. It proves the change before it whole,
// while no header counts that change.
func receipt(upTo logHeader) []byte {
	encoded, _ := cbor.Marshal(change{Checksum: upTo.Checksum}) // A number always can be.
	return encoded
}

// withReceipted extends a header over the later changes whose receipts match.
func (h logHeader) withReceipted(changes []byte) logHeader {
	for {
		var next cbor.RawMessage
		rest, err := cbor.UnmarshalFirst(changes[h.Bytes:], &next)
		with := h.with(h.Format, next)
		if err != nil || !bytes.HasPrefix(rest, receipt(with)) {
			return h
		}
		h = with.with(h.Format, receipt(with))
	}
}

// change is one write to the file. The log in memory is a change too: the sum of all of them.
type change struct {
	// Delete is a range of indexes, both ends included.
	Delete *[2]uint64 `cbor:"delete,omitempty"`
	// Entries are in order.
	Entries []logEntry        `cbor:"entries,omitempty"`
	Values  map[string][]byte `cbor:"values,omitempty"`
	// Snapshot describes the current snapshot. Raft's own copy of this description has no checksum.
	Snapshot *raft.SnapshotMeta `cbor:"snapshot,omitempty"`
	// Checksum is set only in a receipt.
	Checksum uint32 `cbor:"checksum,omitempty"`
}

type logEntry struct {
	_           struct{} `cbor:",toarray"`
	Index, Term uint64
	Type        raft.LogType
	Data        []byte
}

func entryOf(log *raft.Log) logEntry {
	return logEntry{Index: log.Index, Term: log.Term, Type: log.Type, Data: log.Data}
}

func (e logEntry) log() *raft.Log {
	return &raft.Log{Index: e.Index, Term: e.Term, Type: e.Type, Data: e.Data}
}

func (c *change) find(index uint64) (at int, found bool) {
	return slices.BinarySearchFunc(c.Entries, index, func(e logEntry, index uint64) int { return cmp.Compare(e.Index, index) })
}

func (c *change) add(next change) {
	if next.Delete != nil {
		c.Entries = slices.DeleteFunc(c.Entries, func(e logEntry) bool { return e.Index >= next.Delete[0] && e.Index <= next.Delete[1] })
	}
	for _, entry := range next.Entries {
		if at, found := c.find(entry.Index); found {
			c.Entries[at] = entry
		} else {
			c.Entries = slices.Insert(c.Entries, at, entry)
		}
	}
	if c.Values == nil {
		c.Values = map[string][]byte{}
	}
	maps.Copy(c.Values, next.Values)
	c.Snapshot = cmp.Or(next.Snapshot, c.Snapshot)
}

// logFile is Raft's log and stable store. Snapshots keep the log short, so all of it is held in memory, and
// the file is read only at a start, whole. Later damage to the file can therefore reach neither a peer nor an answer.
type logFile struct {
	path string
	// format is the one that it writes, and the latest that it reads.
	format  uint64
	oneSync bool
	sync    func(*os.File) error
	// loaded is set if there was such a file at the start.
	loaded bool

	// writing guards header, and is held for a whole write, so that readers do not wait for the disk.
	writing sync.Mutex
	// header is the file's, or zero if the next write must replace the file.
	header logHeader

	mu   sync.RWMutex
	held change
}

// load takes the file's contents.
func (f *logFile) load(data []byte) error {
	header, changes, err := f.verify(data)
	if err != nil {
		return err
	}
	const mostEntries = 1<<31 - 1
	decoding, err := cbor.DecOptions{MaxArrayElements: mostEntries}.DecMode()
	for err == nil && len(changes) > 0 {
		var next change
		changes, err = decoding.UnmarshalFirst(changes, &next)
		f.held.add(next)
	}
	f.loaded = true
	if !f.oneSync { // Otherwise its last change may never have been synced, and no header may count it.
		f.header = header
	}
	return err
}

// commit returns once a change is on the disk.
func (f *logFile) commit(next change) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	if f.header == (logHeader{}) {
		if err := f.replace(); err != nil {
			return err
		}
	}
	if err := f.append(next); err != nil {
		f.header = logHeader{} // After a failed sync, nothing is known of the file.
		return err
	}
	f.mu.Lock()
	f.held.add(next)
	f.mu.Unlock()
	if next.Delete != nil && next.Entries == nil {
		_ = f.replace() // It only saves room, and the next write tries again.
	}
	return nil
}

// flush returns once the file is known to hold what memory does.
func (f *logFile) flush() error {
	f.writing.Lock()
	defer f.writing.Unlock()
	if f.header != (logHeader{}) {
		return nil
	}
	return f.replace()
}

func (f *logFile) append(next change) error {
	encoded, err := cbor.Marshal(next)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	put := func(data []byte, offset int64) error {
		if _, err := file.WriteAt(data, offset); err != nil {
			return err
		}
		return f.sync(file)
	}
	header := f.header.with(f.format, encoded)
	end, counts := int64(logHeaderBytes)+f.header.Bytes, header
	if f.oneSync {
		_, err = file.WriteAt(append(encoded, receipt(header)...), end)
		header, counts = header.with(f.format, receipt(header)), f.header
	} else {
		err = put(encoded, end)
	}
	if err == nil {
		f.header, err = header, put(counts.encode(), 0)
	}
	return errors.Join(err, file.Close())
}

// replace writes a new file from memory, whole or not at all. The caller holds writing.
func (f *logFile) replace() error {
	f.header = logHeader{}
	encoded, err := cbor.Marshal(f.held)
	if err != nil {
		return err
	}
	header, dir := f.header.with(f.format, encoded), filepath.Dir(f.path)
	if err := renameio.WriteFile(f.path, append(header.encode(), encoded...), 0o600, renameio.WithTempDir(dir)); err != nil {
		return err
	}
	if err := syncDirWith(f.sync, dir); err != nil {
		return err
	}
	f.header = header
	return nil
}

// dropSuperseded drops the entries that the snapshot does not vouch for, when that came from a leader. They may never have been
// committed, and this member must not pass them on. The file follows at the next write, and until then a start drops them again.
func (f *logFile) dropSuperseded() {
	f.writing.Lock()
	defer f.writing.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	meta, entries := f.held.Snapshot, f.held.Entries
	if meta == nil {
		return
	}
	first, found := f.held.find(meta.Index)
	if found && entries[first].Term != meta.Term {
		first = len(entries)
	} else if found {
		for first > 0 && entries[first-1].Index+1 == entries[first].Index {
			first--
		}
	}
	if first > 0 {
		f.held.Entries, f.header = slices.Delete(entries, 0, first), logHeader{}
	}
}

// scrub rewrites the file if it no longer holds what was written, after calling setAside.
func (f *logFile) scrub(setAside func(error)) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	if f.header != (logHeader{}) {
		var header logHeader
		data, err := os.ReadFile(f.path)
		if err == nil {
			header, _, err = f.verify(data)
		}
		if err == nil && header == f.header {
			return nil
		}
		err = ReadError(cmp.Or(err, Damaged("%s is not the file that was written", filepath.Base(f.path))))
		if !errors.Is(err, ErrDamaged) {
			return err
		}
		setAside(err)
	}
	return f.replace()
}

// ends returns the first and last entries' ids, or zeros.
func (f *logFile) ends() (first, last entryID) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if n := len(f.held.Entries); n > 0 {
		first = entryID{f.held.Entries[0].Term, f.held.Entries[0].Index}
		last = entryID{f.held.Entries[n-1].Term, f.held.Entries[n-1].Index}
	}
	return first, last
}

// snapshot describes the current snapshot, or is nil.
func (f *logFile) snapshot() *raft.SnapshotMeta {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.held.Snapshot
}

// number is 0 for a key that was never set.
func (f *logFile) number(key string) uint64 {
	if value, _ := f.Get([]byte(key)); len(value) == 8 {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

func numbers(values map[string]uint64) map[string][]byte {
	encoded := map[string][]byte{}
	for key, value := range values {
		encoded[key] = binary.BigEndian.AppendUint64(nil, value)
	}
	return encoded
}

// The rest serve raft.LogStore and raft.StableStore.

func (f *logFile) FirstIndex() (uint64, error) {
	first, _ := f.ends()
	return first.Index, nil
}

func (f *logFile) LastIndex() (uint64, error) {
	_, last := f.ends()
	return last.Index, nil
}

func (f *logFile) GetLog(index uint64, log *raft.Log) error {
	f.mu.RLock()
	defer f.mu.RUnlock()
	at, found := f.held.find(index)
	if !found {
		return raft.ErrLogNotFound
	}
	*log = *f.held.Entries[at].log()
	return nil
}

func (f *logFile) StoreLog(log *raft.Log) error { return f.StoreLogs([]*raft.Log{log}) }

// StoreLogs makes the entries the end of the log.
func (f *logFile) StoreLogs(logs []*raft.Log) error {
	var next change
	if _, last := f.ends(); logs[0].Index <= last.Index {
		next.Delete = &[2]uint64{logs[0].Index, last.Index}
	}
	for _, log := range logs {
		next.Entries = append(next.Entries, entryOf(log))
	}
	return f.commit(next)
}

func (f *logFile) DeleteRange(from, to uint64) error {
	return f.commit(change{Delete: &[2]uint64{from, to}})
}

func (f *logFile) Get(key []byte) ([]byte, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.held.Values[string(key)], nil
}

func (f *logFile) GetUint64(key []byte) (uint64, error) { return f.number(string(key)), nil }

func (f *logFile) Set(key, value []byte) error {
	return f.commit(change{Values: map[string][]byte{string(key): slices.Clone(value)}})
}

func (f *logFile) SetUint64(key []byte, value uint64) error {
	return f.Set(key, binary.BigEndian.AppendUint64(nil, value))
}
