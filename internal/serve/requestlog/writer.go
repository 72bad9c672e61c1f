package requestlog

import (
	"bytes"
	"context"
	"encoding/csv"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	flushPeriod = 250 * time.Millisecond
	// maxQueuedRows bounds what waits for a slow disk. Requests never wait: their rows are dropped.
	maxQueuedRows = 100_000
)

// Writer appends rows to a file. It opens the file for each batch, so a log can
// be rotated by moving it. It is safe for concurrent use.
type Writer struct {
	path    string
	dropped atomic.Int64

	mu     sync.Mutex
	queued []Row
}

// Open checks that path can be written. Run must be called.
func Open(path string) (*Writer, error) {
	w := &Writer{path: path}
	if err := w.append(nil); err != nil {
		return nil, fmt.Errorf("request log: %w", err)
	}
	return w, nil
}

// Add queues a row. It never blocks.
func (w *Writer) Add(row Row) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queued) >= maxQueuedRows {
		w.dropped.Add(1)
		return
	}
	w.queued = append(w.queued, row)
}

// Dropped counts the rows that a slow or failing disk has lost.
func (w *Writer) Dropped() int64 { return w.dropped.Load() }

// Run writes rows until ctx ends, and then those that are left.
func (w *Writer) Run(ctx context.Context, log *slog.Logger) {
	ticker := time.NewTicker(flushPeriod)
	defer ticker.Stop()
	for failing, last := false, false; !last; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			last = true
		}
		w.mu.Lock()
		rows := w.queued
		w.queued = nil
		w.mu.Unlock()
		if len(rows) == 0 {
			continue
		}
		err := w.append(rows)
		if err != nil {
			w.dropped.Add(int64(len(rows)))
			if !failing {
				log.Error("cannot write the request log", "error", err)
			}
		}
		failing = err != nil
	}
}

func (w *Writer) append(rows []Row) error {
	file, err := os.OpenFile(w.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o640)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var records [][]string
	// A pipe or a terminal always looks empty, and gets its header only from Open.
	if info.Size() == 0 && (info.Mode().IsRegular() || rows == nil) {
		records = append(records, Header)
	}
	for i := range rows {
		records = append(records, rows[i].cells())
	}
	var text bytes.Buffer
	if err := csv.NewWriter(&text).WriteAll(records); err != nil {
		return err
	}
	_, err = file.Write(text.Bytes())
	if err != nil {
		_ = file.Truncate(info.Size()) // so that a full disk leaves no half row
	}
	return err
}
