package traffic

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
)

// ErrNotALog is the error for a file that does not have a request log's header.
var ErrNotALog = errors.New("it is not a request log")

// repeatsWithinS is how long after a request one with the same Idempotency-Key is a repeat of it.
const repeatsWithinS = 3600

// LogReader reads routers' request logs. Their rows are in the order in which requests ended, so they are sorted, on disk.
type LogReader struct {
	// Classes are those that rows may name, or nil for Larkspur's. An arrival's class is a position here.
	Classes []string
	// ClassOfModel has a class for each model that the site serves. If it is set, a row may name a class that the site has
	// retired: see Retired. Otherwise such a row is an error.
	ClassOfModel map[string]larkspur.Class
	// Parallel is how many files are read at once.
	Parallel int
	// Progress, if set, is given the count of each batch of rows, from any goroutine.
	Progress func(rows int)

	runBytes int
}

// ReadLogs reads logs one at a time.
func ReadLogs(ctx context.Context, classes []string, paths ...string) (*Store, error) {
	return LogReader{Classes: classes}.Read(ctx, paths...)
}

// logFile is what one file adds to what is known of all.
type logFile struct {
	rows, anyLength int
	firstS          float64
	first           time.Time
	retired         Retired
}

// Read reads each file once, to its end. Time 0 is that of the first request. Call Close.
func (r LogReader) Read(ctx context.Context, paths ...string) (_ *Store, err error) {
	runBytes := cmp.Or(r.runBytes, sortRunBytes)
	// keyed has the requests that may be repeats, by key and time, until they are merged into the store.
	s, keyed := &Store{byTime: runFile{runBytes: runBytes}}, &runFile{runBytes: runBytes}
	defer func() {
		keyed.close()
		if err != nil {
			s.Close()
		}
	}()
	paths = distinctFiles(paths)
	files := make([]logFile, len(paths))
	err = r.each(ctx, len(paths), func(ctx context.Context, i int) (err error) {
		files[i], err = r.readFile(ctx, paths[i], &s.byTime, keyed)
		return err
	})
	if err != nil {
		return nil, err
	}
	all := logFile{firstS: math.Inf(1)}
	for _, file := range files {
		all.rows, s.anyLength = all.rows+file.rows, cmp.Or(s.anyLength, file.anyLength)
		s.Retired.add(file.retired)
		if file.firstS < all.firstS {
			all.firstS, s.Start = file.firstS, file.first
		}
	}
	if all.rows == s.Retired.StillServed && s.Retired.Rows != nil {
		return nil, fmt.Errorf("no row has one of the site's classes, which are %s: the logs have %s", strings.Join(r.Classes, ", "), s.Retired)
	}
	if all.rows == 0 {
		return nil, fmt.Errorf("the traffic has %w", errNoRows)
	}
	if s.anyLength == 0 {
		return nil, fmt.Errorf("none of the %d logged requests was served, so their lengths are unknown", all.rows)
	}
	s.zeroKey = keyAt(all.firstS)
	const shardBits = 6
	return s, r.each(ctx, 1<<shardBits, func(ctx context.Context, shard int) error {
		first := uint64(shard) << (64 - shardBits)
		return mergeRepeats(ctx, keyed, first, first+(math.MaxUint64>>shardBits), &s.byTime)
	})
}

// each runs count tasks. Its error is that of the first in order which failed by itself.
func (r LogReader) each(ctx context.Context, count int, task func(context.Context, int) error) error {
	group, stopping := errgroup.WithContext(ctx)
	group.SetLimit(max(r.Parallel, 1))
	var mu sync.Mutex
	var failure error
	failed := count
	for i := range count {
		group.Go(func() error {
			err := task(stopping, i)
			mu.Lock()
			defer mu.Unlock()
			if err != nil && !errors.Is(err, context.Canceled) && i < failed {
				failure, failed = err, i
			}
			return err
		})
	}
	err := group.Wait()
	return cmp.Or(failure, err)
}

// distinctFiles keeps overlapping patterns from doubling the traffic.
func distinctFiles(paths []string) (distinct []string) {
	var seen []os.FileInfo
	for _, path := range paths {
		info, err := os.Stat(path) // Opening it says why not.
		if err != nil || !slices.ContainsFunc(seen, func(other os.FileInfo) bool { return os.SameFile(info, other) }) {
			seen, distinct = append(seen, info), append(distinct, path)
		}
	}
	return distinct
}

func (r LogReader) readFile(ctx context.Context, path string, byTime, keyed *runFile) (found logFile, err error) {
	found.firstS = math.Inf(1)
	file, err := openFile(path)
	if err != nil {
		return found, err
	}
	defer file.Close()
	plain, repeatable := sorter{to: byTime}, sorter{to: keyed}
	var record []byte
	table, err := newLogTable(file, r.Classes)
	for err == nil && table.next() {
		row, choices := r.readLogRow(table, &found.retired)
		if choices == 0 {
			continue
		}
		found.rows, found.anyLength = found.rows+1, cmp.Or(found.anyLength, row.OutputTokens)
		if row.AtS < found.firstS {
			found.firstS = row.AtS
			found.first, _ = Dates{}.read(table.text(logTime), time.Time{})
		}
		identity := identityOf(table, row)
		for choice := range uint64(choices) {
			into := &plain
			record = record[:0]
			if identity != "" {
				into = &repeatable
				record = binary.BigEndian.AppendUint64(record, xxhash.Sum64String(identity)+choice)
			}
			record = appendArrival(record, row)
			err = cmp.Or(err, into.add(record))
			row.Session = "" // only the first is a turn of its conversation
		}
		err = cmp.Or(err, reportProgress(ctx, r.Progress, found.rows))
	}
	if err == nil {
		err = cmp.Or(table.err, plain.spill(), repeatable.spill())
	}
	if err != nil && !errors.Is(err, errNoRows) { // A router may have had no request.
		return found, fmt.Errorf("%s: %w", path, err)
	}
	return found, nil
}

// mergeRepeats makes one request of its repeats, however many routers logged them: the fullest, at the time of the first.
// It takes the keys from firstKey to lastKey.
func mergeRepeats(ctx context.Context, keyed *runFile, firstKey, lastKey uint64, byTime *runFile) error {
	into := sorter{to: byTime}
	// held is the request being merged: the hash of its identity, and then its arrival, which starts with its time.
	var held []byte
	flush := func() error {
		if len(held) == 0 {
			return nil
		}
		return cmp.Or(into.add(held[keyBytes:]), ctx.Err())
	}
	for record, err := range keyed.between(firstKey, lastKey) {
		if err != nil {
			return err
		}
		sameKey := len(held) > 0 && keyOf(record) == keyOf(held)
		if sameKey && keyOf(record[keyBytes:])-keyOf(held[keyBytes:]) < keyAt(repeatsWithinS) {
			if parseArrival(record[keyBytes:]).OutputTokens > parseArrival(held[keyBytes:]).OutputTokens {
				held = append(held[:2*keyBytes], record[2*keyBytes:]...) // all but the first's key and time
			}
			continue
		}
		if err := flush(); err != nil {
			return err
		}
		held = append(held[:0], record...)
	}
	return cmp.Or(flush(), into.spill())
}
