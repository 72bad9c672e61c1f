package socket

import (
	"errors"
	"sync"
)

// maxSpooledBytes bounds what TLS can queue by itself, in replies to a peer that sends but never reads.
const maxSpooledBytes = 2 * PartBytes

var errSpoolFull = errors.New("the peer has left too much unread")

// spool holds what a connection has been given and has not sent.
type spool struct {
	mu      sync.Mutex
	drained sync.Cond
	on      bool
	// waiting is empty unless a goroutine is sending it.
	waiting []byte
	err     error
}

func (q *quick) Spool(on bool) {
	q.spool.mu.Lock()
	defer q.spool.mu.Unlock()
	q.spool.on = on
}

func (q *quick) Spooled() bool {
	q.spool.mu.Lock()
	defer q.spool.mu.Unlock()
	return len(q.spool.waiting) > 0 || q.spool.err != nil
}

func (q *quick) Drain() error {
	s := &q.spool
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.waiting) > 0 && s.err == nil {
		s.drained.Wait()
	}
	return s.err
}

func (q *quick) Write(data []byte) (int, error) {
	s := &q.spool
	s.mu.Lock()
	if !s.on && len(s.waiting) == 0 && s.err == nil {
		s.mu.Unlock()
		return q.writeAll(data)
	}
	defer s.mu.Unlock()
	switch {
	case s.err != nil:
		return 0, s.err
	case len(s.waiting) > maxSpooledBytes:
		q.fail(errSpoolFull)
		return 0, s.err
	case len(s.waiting) > 0:
		s.waiting = append(s.waiting, data...)
	default:
		s.waiting = append(s.waiting, data[q.writeNow(data):]...)
		if len(s.waiting) > 0 {
			go q.unspool()
		}
	}
	return len(data), nil
}

func (q *quick) unspool() {
	s := &q.spool
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.waiting) > 0 && s.err == nil {
		part := s.waiting
		s.mu.Unlock()
		_, err := q.writeAll(part)
		s.mu.Lock()
		s.waiting = s.waiting[len(part):]
		if err != nil {
			q.fail(err)
		}
	}
	s.waiting = nil
	s.drained.Broadcast()
}

// fail closes the connection, since nothing may follow a gap. The caller holds the spool's mu.
func (q *quick) fail(err error) {
	q.spool.err = err
	_ = q.Close() // someone else may have been first
}
