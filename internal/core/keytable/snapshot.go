package keytable

import (
	"encoding/binary"
	"iter"
	"slices"
)

// MaxBlockBytes bounds each of a Snapshot's blocks.
const MaxBlockBytes = 1 << 16

// The first byte of a block says what follows it. The header comes first, then the places in order, and then the rows.
const (
	headerBlock = iota + 1
	placeBlock
	rowsBlock
)

// Snapshot is a table as it was. It may be read while the table changes.
type Snapshot struct {
	header []byte
	places []Place
	pages  []*page
}

// Snapshot copies no rows, so it takes microseconds. The table copies each page when it next writes to it.
func (t *Table) Snapshot() Snapshot {
	for i := range t.rows.shared {
		t.rows.shared[i] = true
	}
	return Snapshot{
		header: appendVarints([]byte{headerBlock}, uint64(t.now), uint64(t.opens), uint64(t.capacity), t.finishes, uint64(t.Len())),
		places: slices.Clone(t.places.text), pages: slices.Clone(t.rows.pages),
	}
}

// Blocks yields the snapshot's encoding. Each block is valid until the next.
func (s Snapshot) Blocks() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		more, block := yield(s.header), []byte(nil)
		for _, place := range s.places {
			block = append(append(block[:0], placeBlock), place...)
			more = more && yield(block)
		}
		for _, p := range s.pages {
			if !more {
				return
			}
			block = append(block[:0], rowsBlock)
			for i := range p {
				if p[i].run != 0 {
					block = appendRow(block, &p[i])
				}
			}
			more = yield(block)
		}
	}
}

func appendRow(to []byte, r *row) []byte {
	to = append(append(to, r.key[:]...), asByte(r.finished), asByte(r.confirmed), r.copies)
	for _, random := range [...]uint64{uint64(r.run), r.digest, r.tenant} {
		to = binary.LittleEndian.AppendUint64(to, random)
	}
	return appendVarints(to, r.call, uint64(r.number), uint64(r.place), uint64(r.lapses), uint64(r.turn))
}

// Restore makes a table from a Snapshot's blocks.
func Restore(blocks iter.Seq[[]byte]) (*Table, error) {
	t, records := New(), -1
	var places []Place
	for block := range blocks {
		d := &decoder{data: block}
		switch kind := d.byte(); {
		case kind == headerBlock && records < 0:
			t.now, t.opens, t.capacity, t.finishes = uint32(d.varint()), uint32(d.varint()), int(d.varint()), d.varint()
			records = int(min(d.varint(), MostCapacity))
			t.rows.index = make(map[Key]slot, records)
		case kind == placeBlock && records >= 0:
			places = append(places, Place(block[1:]))
		case kind == rowsBlock && records >= 0:
			for d.more() && !d.bad {
				t.restoreRow(d, places)
			}
		default:
			d.bad = true
		}
		if d.bad {
			return nil, ErrMalformed
		}
	}
	if t.Len() != records {
		return nil, ErrMalformed
	}
	return t, nil
}

func (t *Table) restoreRow(d *decoder, places []Place) {
	r := row{key: Key(d.take(len(Key{}))), finished: d.byte() != 0, confirmed: d.byte() != 0, copies: d.byte()}
	r.run, r.digest, r.tenant = RunID(d.fixed()), d.fixed(), d.fixed()
	r.setBy(d.try())
	place := d.varint()
	r.lapses, r.turn = uint32(d.varint()), uint16(d.varint())
	if d.bad = d.bad || place >= uint64(len(places)) || r.run == 0 || r.lapses <= t.now || r.lapses > t.now+leaseTicks; !d.bad {
		r.place = t.places.add(places[place])
		t.tenants[r.tenant]++
		t.listLapse(t.rows.add(r), r.lapses)
	}
}
