package raftgroup

import (
	"bytes"
	"encoding/binary"
	"hash/fnv"

	"github.com/hashicorp/go-msgpack/v2/codec"
	"github.com/hashicorp/raft"
)

// Formats 1 and 2 kept the log in a bbolt database. It is read here, once, and not by bbolt, which trusts its
// file: on a damaged one it can crash, loop, or quietly go back a transaction. Its numbers are in the machine's byte order.

const (
	boltMagic = 0xED0CDAED
	// The sizes of a page's header, of an element and of a bucket's header are the same.
	boltUnit = 16
	// A meta page has these fields at these offsets.
	boltPageSizeAt, boltRootAt, boltTransactionAt, boltChecksumAt = 24, 32, 64, 72
	boltBranch, boltLeaf                                          = 1, 2
)

var native = binary.NativeEndian

func isBolt(data []byte) bool {
	return len(data) >= 2*boltUnit && native.Uint32(data[boltUnit:]) == boltMagic
}

// boltFile reads within bounds, and remembers whether anything was amiss.
type boltFile struct {
	data     []byte
	pageSize uint64
	visited  map[uint64]bool
	bad      bool
}

// part returns zeros, enough for any header, in place of bytes that are not there.
func (b *boltFile) part(of []byte, offset, size uint64) []byte {
	if offset > uint64(len(of)) || size > uint64(len(of))-offset {
		b.bad = true
		return make([]byte, 8*boltUnit)
	}
	return of[offset : offset+size]
}

func (b *boltFile) meta(offset uint64) []byte {
	page, sum := b.part(b.data, offset, boltChecksumAt+8), fnv.New64a()
	sum.Write(page[boltUnit:boltChecksumAt])
	b.bad = b.bad || sum.Sum64() != native.Uint64(page[boltChecksumAt:])
	return page
}

func (b *boltFile) page(id uint64) []byte {
	header := b.part(b.data, id*b.pageSize, boltUnit)
	b.bad = b.bad || b.visited[id] || native.Uint64(header) != id
	b.visited[id] = true
	return b.part(b.data, id*b.pageSize, (1+uint64(native.Uint32(header[12:])))*b.pageSize)
}

func (b *boltFile) walk(page []byte, visit func(key, value []byte)) {
	header := b.part(page, 0, boltUnit)
	kind := native.Uint16(header[8:])
	count := uint64(native.Uint16(header[10:]))
	b.bad = b.bad || kind != boltBranch && kind != boltLeaf
	for at := uint64(boltUnit); at <= count*boltUnit && !b.bad; at += boltUnit {
		element := b.part(page, at, boltUnit)
		field := func(index int) uint64 { return uint64(native.Uint32(element[4*index:])) }
		if kind == boltBranch {
			b.walk(b.page(native.Uint64(element[8:])), visit)
		} else {
			visit(b.part(page, at+field(1), field(2)), b.part(page, at+field(1)+field(2), field(3)))
		}
	}
}

// walkBucket takes a bucket's value, which names its first page or holds its only one.
func (b *boltFile) walkBucket(bucket []byte, visit func(key, value []byte)) {
	if root := native.Uint64(b.part(bucket, 0, boltUnit)); root != 0 {
		b.walk(b.page(root), visit)
	} else if !b.bad {
		b.walk(bucket[boltUnit:], visit)
	}
}

// readBolt returns the entries and values of a file that raft-boltdb wrote.
func readBolt(name string, data []byte) (change, error) {
	b := &boltFile{data: data, visited: map[uint64]bool{}}
	meta := b.meta(0)
	b.pageSize = uint64(native.Uint32(meta[boltPageSizeAt:]))
	other := b.meta(b.pageSize)
	if native.Uint64(other[boltTransactionAt:]) > native.Uint64(meta[boltTransactionAt:]) {
		meta = other
	}
	found, buckets := change{Values: map[string][]byte{}}, 0
	b.walkBucket(meta[boltRootAt:], func(name, bucket []byte) {
		switch string(name) {
		case "conf":
			buckets++
			b.walkBucket(bucket, func(key, value []byte) { found.Values[string(key)] = bytes.Clone(value) })
		case "logs":
			buckets++
			b.walkBucket(bucket, func(key, value []byte) {
				var log raft.Log
				err := codec.NewDecoder(bytes.NewReader(value), &codec.MsgpackHandle{}).Decode(&log)
				b.bad = b.bad || err != nil || !bytes.Equal(key, binary.BigEndian.AppendUint64(nil, log.Index))
				found.Entries = append(found.Entries, entryOf(&log))
			})
		}
	})
	if b.bad || buckets != 2 {
		return change{}, Damaged("%s, from a release before 0.3.0, is not a whole database", name)
	}
	return found, nil
}
