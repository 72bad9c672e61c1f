package gatelink

import (
	"fmt"
	"io"
	"sync"

	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// Question is a message to a gate whose reply nobody waits for. One goroutine can have many open, and hears of all by one bell.
// A Question has a goroutine of its own only while its link is being made.
type Question struct {
	gate reach.Gate
	bell chan<- struct{}

	mu     sync.Mutex
	stream *Stream
	err    error
	closed bool
}

// Ask opens a stream and sends request, which must be shorter than a gate's window. It never waits. Once Poll may have
// something new, bell gets a value if it has room for one.
func (c *Client) Ask(gate reach.Gate, request Message, bell chan<- struct{}) *Question {
	q := &Question{gate: gate, bell: bell}
	frame, err := encode(request)
	if q.err = err; err != nil {
		return q
	}
	attempt := c.dialFor(gate)
	select {
	case <-attempt.done:
		q.send(attempt, frame)
	default:
		go func() {
			<-attempt.done
			q.send(attempt, frame)
		}()
	}
	return q
}

func (q *Question) send(attempt *dial, frame []byte) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed {
		return
	}
	if q.err = attempt.err; q.err == nil {
		q.stream, q.err = attempt.link.open()
	}
	if q.err == nil {
		q.stream.ringOnChange(q.bell)
		q.err = q.stream.write(frame)
	}
	if q.err != nil {
		ring(q.bell)
	}
}

func ring(bell chan<- struct{}) {
	select {
	case bell <- struct{}{}:
	default:
	}
}

func (s *Stream) ringOnChange(bell chan<- struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bell = bell
}

// Poll reads the reply if all of it has come, and never waits. done is set once it has, or once err says why it never will.
func (q *Question) Poll(reply Message) (done bool, err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.err == nil && q.stream != nil {
		if done, q.err = q.stream.hasMessage(); done {
			q.err = q.stream.Expect(reply)
		}
	}
	if q.err != nil {
		return true, fmt.Errorf("gate %s: %w", q.gate.Name, q.err)
	}
	return done, nil
}

// hasMessage reports whether a whole message is unread. The bell then rings no more.
func (s *Stream) hasMessage() (bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if unread := s.unread.Bytes(); len(unread) >= headerBytes {
		if _, size, err := parseHeader(unread); err != nil {
			return false, err
		} else if len(unread) >= headerBytes+size {
			s.bell = nil
			return true, nil
		}
	}
	if s.closed || s.ended {
		return false, io.ErrUnexpectedEOF
	}
	return false, nil
}

// Stream is for going on with the exchange, once Poll has read the reply. The caller then closes it.
func (q *Question) Stream() *Stream {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.stream
}

// Close gives up the exchange. over says that the reply has ended it, so that the gate need not be woken to hear.
func (q *Question) Close(over bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch q.closed = true; {
	case q.stream == nil:
	case over:
		q.stream.closeLater()
	default:
		q.stream.Close()
	}
}

// Linked reports whether a link to a gate is open.
func (c *Client) Linked(gate reach.Gate) bool {
	attempt := c.latest(gate)
	if attempt == nil {
		return false
	}
	select {
	case <-attempt.done:
		return !attempt.failed()
	default:
		return false
	}
}
