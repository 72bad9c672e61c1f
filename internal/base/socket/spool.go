package socket

import (
	"errors"
	"sync"
)

// maxSpooledBytes bounds what TLS can queue by itself, in replies to a peer that sends but never reads.
const maxSpooledBytes = 2 * PartBytes

var errSpoolFull = errors.New("the peer has left too much unread")

// Outlet is the connection under a SpoolWriter.
type Outlet interface {
	// WriteAll waits until the connection has taken all of data.
	WriteAll(data []byte) (int, error)
	// WriteNow writes as much as needs no waiting.
	WriteNow(data []byte) int
	Close() error
}

// SpoolWriter is the Spooler of a connection. It holds what the connection has been given and has not sent.
type SpoolWriter struct {
	out Outlet

	mu      sync.Mutex
	drained sync.Cond
	on      bool
	// waiting is empty unless a goroutine is sending it.
	waiting []byte
	err     error
}

// NewSpoolWriter returns a writer with spooling off.
func NewSpoolWriter(out Outlet) *SpoolWriter {
	s := &SpoolWriter{out: out}
	s.drained.L = &s.mu
	return s
}

// Spool turns spooling on or off.
func (s *SpoolWriter) Spool(on bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.on = on
}

// Spooled reports whether anything waits to be sent, or has failed to be.
func (s *SpoolWriter) Spooled() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.waiting) > 0 || s.err != nil
}

// Drain waits until all has been sent.
func (s *SpoolWriter) Drain() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.waiting) > 0 && s.err == nil {
		s.drained.Wait()
	}
	return s.err
}

func (s *SpoolWriter) Write(data []byte) (int, error) {
	s.mu.Lock()
	if !s.on && len(s.waiting) == 0 && s.err == nil {
		s.mu.Unlock()
		return s.out.WriteAll(data)
	}
	defer s.mu.Unlock()
	switch {
	case s.err != nil:
		return 0, s.err
	case len(s.waiting) > maxSpooledBytes:
		s.fail(errSpoolFull)
		return 0, s.err
	case len(s.waiting) > 0:
		s.waiting = append(s.waiting, data...)
	default:
		s.waiting = append(s.waiting, data[s.out.WriteNow(data):]...)
		if len(s.waiting) > 0 {
			go s.unspool()
		}
	}
	return len(data), nil
}

func (s *SpoolWriter) unspool() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.waiting) > 0 && s.err == nil {
		part := s.waiting
		s.mu.Unlock()
		_, err := s.out.WriteAll(part)
		s.mu.Lock()
		s.waiting = s.waiting[len(part):]
		if err != nil {
			s.fail(err)
		}
	}
	s.waiting = nil
	s.drained.Broadcast()
}

// fail closes the connection, since nothing may follow a gap. The caller holds mu.
func (s *SpoolWriter) fail(err error) {
	s.err = err
	_ = s.out.Close() // someone else may have been first
}
