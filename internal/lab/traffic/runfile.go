package traffic

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"os"
	"slices"
	"sort"
	"sync"
)

const (
	// keyBytes at the start of each record are its key.
	keyBytes = 8
	// A run's index has one record in indexEvery.
	indexEvery = 512
)

// runFile is an external merge sort. It keeps records on disk in sorted runs, so that any range can be read in order,
// in little memory. Several sorters may add at once, and then several readers may read.
type runFile struct {
	// runBytes of records are sorted in memory at a time, by each sorter.
	runBytes int

	mu   sync.Mutex
	file *os.File
	size int64
	runs []sortedRun
}

type sortedRun struct {
	index   []indexEntry
	lastKey uint64
	end     int64
}

type indexEntry struct {
	key    uint64
	offset int64
}

func keyOf(record []byte) uint64 { return binary.BigEndian.Uint64(record) }

// sorter is one goroutine's way to add to a runFile. Call spill at the end.
type sorter struct {
	to      *runFile
	arena   []byte
	records []recordSpan
}

// recordSpan has the key beside a record's place in the arena, so that sorting seldom leaves the cache.
type recordSpan struct {
	key      uint64
	from, to uint32
}

func (s *sorter) add(record []byte) error {
	if len(s.arena)+len(record) > s.to.runBytes {
		if err := s.spill(); err != nil {
			return err
		}
	}
	s.records = append(s.records, recordSpan{keyOf(record), uint32(len(s.arena)), uint32(len(s.arena) + len(record))})
	s.arena = append(s.arena, record...)
	return nil
}

func (s *sorter) spill() error {
	if len(s.records) == 0 {
		return nil
	}
	slices.SortFunc(s.records, func(a, b recordSpan) int {
		if a.key != b.key {
			return cmp.Compare(a.key, b.key)
		}
		return bytes.Compare(s.arena[a.from:a.to], s.arena[b.from:b.to])
	})
	var run sortedRun
	data := make([]byte, 0, len(s.arena)+len(s.records))
	for i, record := range s.records {
		if i%indexEvery == 0 {
			run.index = append(run.index, indexEntry{record.key, int64(len(data))})
		}
		data = binary.AppendUvarint(data, uint64(record.to-record.from))
		data = append(data, s.arena[record.from:record.to]...)
		run.lastKey = record.key
	}
	s.arena, s.records = s.arena[:0], s.records[:0]
	return s.to.store(run, data)
}

func (s *runFile) store(run sortedRun, data []byte) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file == nil {
		s.file, err = os.CreateTemp("", "ebbgate-sort-")
		if err != nil {
			return err
		}
		_ = os.Remove(s.file.Name()) // It lasts while it is open, so even a kill leaves nothing behind.
	}
	for i := range run.index {
		run.index[i].offset += s.size
	}
	s.size += int64(len(data))
	run.end = s.size
	s.runs = append(s.runs, run)
	_, err = s.file.Write(data)
	return err
}

// keys returns the first and the last, of a file that has any.
func (s *runFile) keys() (first, last uint64) {
	first = s.runs[0].index[0].key
	for _, run := range s.runs {
		first, last = min(first, run.index[0].key), max(last, run.lastKey)
	}
	return first, last
}

// between yields the records with keys from first to last, both included, in order. Each lasts until the next.
func (s *runFile) between(first, last uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		open, err := s.open(first, last)
		for err == nil && len(open) > 0 && open[0].key <= last {
			if !yield(open[0].record, nil) {
				return
			}
			err = open[0].advance()
			if errors.Is(err, io.EOF) {
				heap.Pop(&open)
				err = nil
			} else {
				heap.Fix(&open, 0)
			}
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

// open returns a cursor at first in each run that may have keys in the range.
func (s *runFile) open(first, last uint64) (open cursors, err error) {
	for _, run := range s.runs {
		if run.lastKey < first || run.index[0].key > last {
			continue
		}
		after := sort.Search(len(run.index), func(i int) bool { return run.index[i].key >= first })
		offset := run.index[max(after-1, 0)].offset
		c := &cursor{from: bufio.NewReader(io.NewSectionReader(s.file, offset, run.end-offset))}
		for err = c.advance(); err == nil && c.key < first; {
			err = c.advance()
		}
		if err != nil {
			return nil, err
		}
		open = append(open, c)
	}
	heap.Init(&open)
	return open, nil
}

func (s *runFile) close() {
	if s.file != nil {
		_ = s.file.Close() // Nothing in it is wanted any more.
	}
}

type cursor struct {
	from   *bufio.Reader
	record []byte
	key    uint64
}

func (c *cursor) advance() error {
	size, err := binary.ReadUvarint(c.from)
	if err != nil {
		return err
	}
	c.record = slices.Grow(c.record[:0], int(size))[:size]
	_, err = io.ReadFull(c.from, c.record)
	if err == nil {
		c.key = keyOf(c.record)
	}
	return err
}

// cursors is a heap, by their next records.
type cursors []*cursor

func (h cursors) Len() int { return len(h) }
func (h cursors) Less(i, j int) bool {
	return h[i].key < h[j].key || h[i].key == h[j].key && bytes.Compare(h[i].record, h[j].record) < 0
}
func (h cursors) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *cursors) Push(c any)   { *h = append(*h, c.(*cursor)) }
func (h *cursors) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
