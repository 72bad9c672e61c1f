package feed

import (
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
)

// table is a list with a byte or two a slot. Few of them change between plans, so a stream carries only those.
type table struct {
	bytes  []byte
	serial uint64

	// patches caches the patch to this table from each earlier one, by serial. Most peers hold the same earlier table.
	mu      sync.Mutex
	patches map[uint64][]byte
}

var tableSerials atomic.Uint64

func newTable(bytes []byte) *table {
	return &table{bytes: bytes, serial: tableSerials.Add(1), patches: map[uint64][]byte{}}
}

// patch turns the stream's last table into the next, or makes one from nothing if it is Whole.
type patch struct {
	_     struct{} `cbor:",toarray"`
	Whole bool
	Size  int
	// Gaps counts the unchanged bytes before each of Differences. They are deflated apart, since their values are so unlike.
	Gaps, Differences []byte
}

var errBadPatch = errors.New("a patch does not fit its table")

// patchFrom is for a peer that holds base, which may be nil.
func (t *table) patchFrom(base *table) []byte {
	if base == nil {
		base = &table{}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.patches[base.serial] == nil {
		t.patches[base.serial] = encodePatch(base.bytes, t.bytes)
	}
	return t.patches[base.serial]
}

// encodePatch encodes what has changed in a list.
func encodePatch(before, now []byte) []byte {
	var gaps, differences []byte
	next := 0
	for at, value := range now {
		if at < len(before) {
			value -= before[at]
		}
		if value != 0 {
			gaps = binary.AppendUvarint(gaps, uint64(at-next))
			differences = append(differences, value)
			next = at + 1
		}
	}
	return encode(patch{
		Whole: len(before) == 0, Size: len(now), Gaps: deflate(&tableDeflaters, gaps), Differences: deflate(&tableDeflaters, differences),
	})
}

// patched returns the table that a patch makes of base, which may be nil.
func patched(base *table, encoded []byte) (*table, error) {
	p, err := decode[patch](encoded)
	if err != nil {
		return nil, err
	}
	if p.Size < 0 || p.Size > maxFrameBytes || !p.Whole && base == nil {
		return nil, errBadPatch
	}
	gaps, gapsErr := inflate(p.Gaps)
	differences, differencesErr := inflate(p.Differences)
	if err := errors.Join(gapsErr, differencesErr); err != nil {
		return nil, err
	}
	bytes := make([]byte, p.Size)
	if !p.Whole {
		copy(bytes, base.bytes)
	}
	rest := bytes
	for _, difference := range differences {
		gap, size := binary.Uvarint(gaps)
		if size <= 0 || gap >= uint64(len(rest)) {
			return nil, errBadPatch
		}
		rest[gap] += difference
		gaps, rest = gaps[size:], rest[gap+1:]
	}
	return newTable(bytes), nil
}

func convert[To, From ~uint8](list []From) []To {
	converted := make([]To, len(list))
	for i, value := range list {
		converted[i] = To(value)
	}
	return converted
}
