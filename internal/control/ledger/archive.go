package ledger

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"os"
	"slices"

	"github.com/ebbgate/ebbgate/internal/control/raftgroup"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// How many rows of each kind make a block, and so about the most that stay in memory.
const (
	blockSamples  = 4096
	blockPeriods  = 1024
	blockCommands = 128
)

// archive is the older part of the evidence, in an append-only file of blocks. A copy of this struct stays valid as the
// file grows.
//
// The file has no name and is never synced. Snapshots hold its bytes and the log holds the rest, so each start builds it
// again, and no crash can damage it.
type archive struct {
	file   *os.File // nil until the first block
	blocks []block
}

// contents is one block's rows, stored as gzipped JSON after a header.
type contents struct {
	command.Record
	Retired []command.Command `json:"retired,omitempty"`
}

// header is stored big-endian.
type header struct {
	// FromMS and ToMS are the times of the first and last row. Both are 0 in a block of commands.
	FromMS, ToMS int64
	Bytes        int64
}

type block struct {
	header
	offset   int64  // of the contents
	checksum uint32 // of the contents
	// ids has a hash for each command, so that a new id costs no reading.
	ids []uint32
	// commands covers the times of them all.
	commands command.Span
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func hashOfID(id string) uint32 { return crc32.ChecksumIEEE([]byte(id)) }

// takeOlder takes one block's worth of rows out of a state, if it has that many to spare.
func takeOlder(s *command.State) (older contents, enough bool) {
	switch {
	case len(s.Record.Samples) > blockSamples:
		older.Samples, s.Record.Samples = split(s.Record.Samples, blockSamples)
	case len(s.Record.Periods) > blockPeriods:
		older.Periods, s.Record.Periods = split(s.Record.Periods, blockPeriods)
	case len(s.Retired) > blockCommands:
		older.Retired, s.Retired = split(s.Retired, blockCommands)
	default:
		return older, false
	}
	return older, true
}

// split copies the rest once it is short, so that it does not keep the long list in memory.
func split[Row any](rows []Row, count int) (first, rest []Row) {
	first, rest = rows[:count], rows[count:]
	if len(rest) <= count {
		rest = slices.Clone(rest)
	}
	return first, rest
}

func (a archive) size() int64 {
	if len(a.blocks) == 0 {
		return 0
	}
	last := a.blocks[len(a.blocks)-1]
	return last.offset + last.Bytes
}

// with returns the archive with one more block.
func (a archive) with(cfg Config, rows contents) (archive, error) {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	if err := errors.Join(json.NewEncoder(packer).Encode(rows), packer.Close()); err != nil {
		return a, err
	}
	h := header{Bytes: int64(packed.Len())}
	if n := len(rows.Samples); n > 0 {
		h.FromMS, h.ToMS = rows.Samples[0].AtMS, rows.Samples[n-1].AtMS
	} else if n := len(rows.Periods); n > 0 {
		h.FromMS, h.ToMS = rows.Periods[0].ToMS, rows.Periods[n-1].ToMS
	}
	return a.withPacked(cfg, h, &packed)
}

func (a archive) withPacked(cfg Config, h header, packed io.Reader) (_ archive, err error) {
	if cfg.DiskFault != nil {
		if err := cfg.DiskFault(); err != nil {
			return a, err
		}
	}
	grown := a
	if a.file == nil {
		grown.file, err = os.CreateTemp(cfg.Dir, "archive-")
		if err != nil {
			return a, err
		}
		_ = os.Remove(grown.file.Name()) // At worst a file is left behind.
	}
	end := io.NewOffsetWriter(grown.file, a.size())
	sum := crc32.New(castagnoli)
	err = binary.Write(end, binary.BigEndian, h)
	if err == nil {
		_, err = io.CopyN(io.MultiWriter(end, sum), packed, h.Bytes)
	}
	added := block{header: h, offset: a.size() + int64(binary.Size(h)), checksum: sum.Sum32()}
	if err == nil && h.ToMS == 0 {
		err = grown.index(&added)
	}
	if err != nil {
		if a.file == nil {
			grown.close()
		}
		return a, err
	}
	grown.blocks = append(grown.blocks, added)
	return grown, nil
}

// readArchive copies the blocks at the end of a snapshot.
func readArchive(cfg Config, from io.Reader) (a archive, err error) {
	for err == nil {
		var h header
		err = binary.Read(from, binary.BigEndian, &h)
		if errors.Is(err, io.EOF) {
			return a, nil
		} else if err == nil {
			a, err = a.withPacked(cfg, h, from)
		}
	}
	a.close()
	return archive{}, err
}

// packed returns a block's contents, if they are still what was written.
func (a archive) packed(b block) ([]byte, error) {
	packed := make([]byte, b.Bytes)
	_, err := a.file.ReadAt(packed, b.offset)
	if errors.Is(err, io.EOF) || err == nil && crc32.Checksum(packed, castagnoli) != b.checksum {
		return nil, raftgroup.Damaged("a block of evidence fails its checksum")
	}
	return packed, raftgroup.ReadError(err)
}

// copyTo writes the blocks as readArchive reads them.
func (a archive) copyTo(to io.Writer) error {
	for _, b := range a.blocks {
		packed, err := a.packed(b)
		if err == nil {
			err = binary.Write(to, binary.BigEndian, b.header)
		}
		if err == nil {
			_, err = to.Write(packed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a archive) read(b block) (rows contents, err error) {
	packed, err := a.packed(b)
	if err != nil {
		return rows, err
	}
	unpacker, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return rows, err
	}
	text, err := io.ReadAll(unpacker)
	if err != nil {
		return rows, err
	}
	return rows, json.Unmarshal(text, &rows)
}

// index notes what a block of commands holds.
func (a archive) index(b *block) error {
	rows, err := a.read(*b)
	b.commands = command.Span{FromMS: math.MaxInt64, ToMS: math.MinInt64}
	for _, c := range rows.Retired {
		b.ids = append(b.ids, hashOfID(c.ID))
		b.commands = command.Span{FromMS: min(b.commands.FromMS, c.Span().FromMS), ToMS: max(b.commands.ToMS, c.Span().ToMS)}
	}
	return err
}

func (a archive) close() {
	if a.file != nil {
		_ = a.file.Close() // Nothing in it is needed any more.
	}
}
