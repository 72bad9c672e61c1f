package traffic

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"time"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
)

const (
	sortRunBytes = 4 << 20
	// progressRows is how many rows are read between two calls of a Progress.
	progressRows = 1 << 16
)

// Store is traffic on disk, to the millisecond. Any span of it can be read, and by many goroutines at once.
type Store struct {
	// Start is when time 0 was, or zero if the traffic has no dates.
	Start time.Time
	// Retired is empty unless request logs have classes that the site no longer has.
	Retired Retired

	byTime runFile
	// zeroKey is that of time 0.
	zeroKey uint64
	// anyLength is that of a request which was served.
	anyLength int
}

// NewStore stores arrivals. progress, if not nil, is given the count of each batch. Call Close.
func NewStore(ctx context.Context, arrivals iter.Seq2[Arrival, error], progress func(rows int)) (*Store, error) {
	s := &Store{byTime: runFile{runBytes: sortRunBytes}, anyLength: 1}
	into, rows := sorter{to: &s.byTime}, 0
	var record []byte
	var err error
	for a, readErr := range arrivals {
		record = appendArrival(record[:0], a)
		err = cmp.Or(readErr, into.add(record))
		if err != nil {
			break
		}
		rows++
		err = reportProgress(ctx, progress, rows)
		if err != nil {
			break
		}
	}
	if err == nil && rows == 0 {
		err = fmt.Errorf("the traffic has %w", errNoRows)
	}
	err = cmp.Or(err, into.spill())
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// reportProgress reports progress at the end of each batch of rows, and then says whether to stop.
func reportProgress(ctx context.Context, progress func(rows int), rows int) error {
	if rows%progressRows != 0 {
		return nil
	}
	if progress != nil {
		progress(progressRows)
	}
	return ctx.Err()
}

// Close frees the disk.
func (s *Store) Close() { s.byTime.close() }

// EndS is the time of the last request.
func (s *Store) EndS() float64 {
	_, last := s.byTime.keys()
	return float64(last-s.zeroKey) / 1000
}

// Arrivals yields all the requests, in order.
func (s *Store) Arrivals() iter.Seq2[Arrival, error] { return s.Between(0, s.EndS()+1) }

// Between yields the requests from one time up to another, in order.
func (s *Store) Between(fromS, toS float64) iter.Seq2[Arrival, error] {
	return func(yield func(Arrival, error) bool) {
		first, end := s.zeroKey+keyAt(fromS), s.zeroKey+keyAt(toS)
		if end <= first {
			return
		}
		served := lender{all: recent{lengths: []int{s.anyLength}}, byKind: map[requestKind]*recent{}}
		for record, err := range s.byTime.between(first, end-1) {
			if err != nil {
				yield(Arrival{}, err)
				return
			}
			row := parseArrival(record)
			row.AtS = float64(keyOf(record)-s.zeroKey) / 1000
			row.OutputTokens = served.lengthOf(row)
			row.ToolCallTokens = min(row.ToolCallTokens, row.OutputTokens)
			if !yield(row, nil) {
				return
			}
		}
	}
}

// keyAt is a time in whole milliseconds, within what a key holds.
func keyAt(atS float64) uint64 { return uint64(math.Round(1000 * min(max(atS, 0), 1e15))) }

// These are the bits of a record's flags.
const (
	neverDowngradeBit = 1 << iota
	retiredBit
)

// appendArrival encodes a row so that the bytes sort by time.
func appendArrival(record []byte, a Arrival) []byte {
	record = append(binary.BigEndian.AppendUint64(record, keyAt(a.AtS)), byte(a.Class), 0)
	if a.NeverDowngrade {
		record[len(record)-1] |= neverDowngradeBit
	}
	if a.Retired {
		record[len(record)-1] |= retiredBit
	}
	record = binary.AppendUvarint(record, uint64(a.Router-AnyRouter))
	record = binary.AppendUvarint(binary.AppendUvarint(record, uint64(a.MayRunIn)), keyAt(a.MayWaitS))
	for _, count := range a.counts() {
		record = binary.AppendUvarint(record, uint64(*count))
	}
	for _, text := range a.texts() {
		record = append(binary.AppendUvarint(record, uint64(len(*text))), *text...)
	}
	return record
}

func parseArrival(record []byte) (a Arrival) {
	a.AtS = float64(keyOf(record)) / 1000
	a.Class = larkspur.Class(record[8])
	a.NeverDowngrade, a.Retired = record[9]&neverDowngradeBit != 0, record[9]&retiredBit != 0
	record = record[10:]
	number := func() int {
		value, size := binary.Uvarint(record)
		record = record[size:]
		return int(value)
	}
	a.Router = number() + AnyRouter
	a.MayRunIn, a.MayWaitS = larkspur.Residency(number()), float64(number())/1000
	for _, count := range a.counts() {
		*count = number()
	}
	for _, text := range a.texts() {
		size := number()
		*text, record = string(record[:size]), record[size:]
	}
	return a
}

func (a *Arrival) counts() [6]*int {
	return [...]*int{&a.PromptTokens, &a.PromptBytes, &a.OutputTokens, &a.ToolCallTokens, &a.MaxTokens, &a.SystemTokens}
}

func (a *Arrival) texts() [4]*string {
	return [...]*string{&a.Effort, &a.Session, &a.Key, &a.SystemPrompt}
}
