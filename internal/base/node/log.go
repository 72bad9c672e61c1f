package node

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// logWait is real time. It lets a line be written before its process goes on, and perhaps exits.
	logWait = 20 * time.Millisecond
	// maxLogLines wait for an output that has stalled.
	maxLogLines = 4096
)

// logQueue keeps a stalled output, such as a full pipe, from stopping a node. Lines are logged under the locks that answers and plans need.
type logQueue struct {
	out     io.Writer
	dropped atomic.Int64

	mu    sync.Mutex
	lines [][]byte
	// emptied is nil unless a goroutine is writing, and is closed when that ends.
	emptied chan struct{}
	// stalled is set once a line has waited in vain. None waits again until the output has caught up.
	stalled bool
}

func (q *logQueue) Write(line []byte) (int, error) {
	emptied := q.add(line)
	if emptied == nil {
		return len(line), nil
	}
	select {
	case <-emptied:
	case <-time.After(logWait):
		q.mu.Lock()
		defer q.mu.Unlock()
		q.stalled = q.emptied != nil
	}
	return len(line), nil
}

// add returns what to wait for, or nil.
func (q *logQueue) add(line []byte) <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.lines) >= maxLogLines {
		q.dropped.Add(1)
		return nil
	}
	q.lines = append(q.lines, bytes.Clone(line))
	if q.emptied == nil {
		q.emptied = make(chan struct{})
		go q.writeAll()
	}
	if q.stalled {
		return nil
	}
	return q.emptied
}

func (q *logQueue) writeAll() {
	for lines := q.take(); len(lines) > 0; lines = q.take() {
		for _, line := range lines {
			if _, err := q.out.Write(line); err != nil {
				q.dropped.Add(1)
			}
		}
	}
}

func (q *logQueue) take() (lines [][]byte) {
	q.mu.Lock()
	defer q.mu.Unlock()
	lines, q.lines = q.lines, nil
	if len(lines) == 0 {
		close(q.emptied)
		q.emptied, q.stalled = nil, false
	}
	return lines
}
