package gatelink

import (
	"bytes"
	"io"
	"net"
	"sync"
	"sync/atomic"
)

// Stream is one exchange. One goroutine may send while another receives, and any may close it.
type Stream struct {
	link *link
	id   uint32
	// piece is reused for Events.
	piece  Events
	header [headerBytes]byte
	// These are for a link between sites. frame is reused for each delta that is sent.
	sendsDeltas bool
	deltas      deltas
	frame       []byte
	copied      *KeptAnswer
	// relay, if set, takes the messages of separate prefill.
	relay func(Relayed)
	// needS and patienceS are guarded by the link's mu.
	needS, patienceS func(silentS float64) float64
	// silenced is set if it was closed because it could wait no longer for a silent peer.
	silenced atomic.Bool
	// creditLeavesAt is the link's write that carries the last credit. It too is guarded by the link's mu.
	creditLeavesAt uint32

	mu      sync.Mutex
	changed sync.Cond
	unread  bytes.Buffer
	// creditBytes is how much this end may still send. takenBytes have been read, and not yet credited to the peer.
	creditBytes, takenBytes, windowBytes int
	// advancedBytes is the last credit that was given ahead of the window.
	advancedBytes int
	// closed is set by this end, and ended by the other or by the link's failure, which sets broken too.
	closed, ended, broken bool
	// taker is set while the stream's follower waits between two messages.
	taker Taker
	// bell, if set, rings at each change.
	bell chan<- struct{}
}

func (s *Stream) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	s.wake()
}

// wake tells whoever waits for a change. The caller holds mu.
func (s *Stream) wake() {
	s.changed.Broadcast()
	if s.bell != nil {
		ring(s.bell)
	}
}

// Close gives up the exchange, and wakes whoever is blocked on it.
func (s *Stream) Close() {
	s.update(func() {
		if !s.closed && !s.ended {
			s.link.send(opClose, s.id, 0, nil)
		}
		s.closed, s.unread = true, bytes.Buffer{}
	})
}

// closeLater is Close for an exchange that is over. The peer hears of it with the link's next write or tick, which spares both ends a wake-up.
func (s *Stream) closeLater() {
	s.update(func() {
		l := s.link
		l.mu.Lock()
		defer l.mu.Unlock()
		if !s.closed && !s.ended && !l.closed {
			delete(l.streams, s.id)
			l.enqueue(opClose, s.id, 0, nil)
			l.closesLeaveAt = l.writes + 1
		}
		s.closed, s.unread = true, bytes.Buffer{}
	})
}

// SetNeed gives the stream's part in reach.Traffic.NeedS, once its link has been silent for silentS.
// Another goroutine calls it, until Close.
func (s *Stream) SetNeed(needS func(silentS float64) float64) {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	s.needS = needS
}

// Widen gives a router the window that a gate has, for a large message that it will read at once.
func (s *Stream) Widen() {
	s.update(func() {
		if s.windowBytes < gateWindowBytes {
			s.link.send(opCredit, s.id, gateWindowBytes-s.windowBytes, nil)
			s.windowBytes = gateWindowBytes
		}
	})
}

// write blocks while the receiver leaves a window of data unread.
func (s *Stream) write(data []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(data) > 0 {
		part := data[:min(len(data), s.creditBytes, gateWindowBytes)] // no frame may be longer
		switch {
		case s.closed || s.ended:
			return net.ErrClosed
		case len(part) == 0:
			s.changed.Wait()
		default:
			s.link.send(opData, s.id, len(part), part)
			data, s.creditBytes = data[len(part):], s.creditBytes-len(part)
		}
	}
	return nil
}

// arrived runs on the link's reader, and only borrows data. It reports false if that overruns the window.
func (s *Stream) arrived(data []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return true
	}
	if s.taker != nil && s.unread.Len() == 0 {
		data = s.passOn(data)
	}
	if len(data) > 0 {
		s.unread.Write(data)
		s.wake()
	}
	return s.unread.Len() <= s.windowBytes+s.advancedBytes
}

// took credits the peer with bytes that have been read, a third of a window at a time. A credit waits to share a write,
// at the latest with a pulse, unless the one before is waiting still. The caller holds mu.
func (s *Stream) took(count int) {
	s.takenBytes += count
	if s.takenBytes < s.windowBytes/3 || s.ended {
		return
	}
	l := s.link
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return
	}
	l.enqueue(opCredit, s.id, s.takenBytes, nil)
	urgent := s.creditLeavesAt == l.writes+1 || s.takenBytes >= s.windowBytes/2
	s.takenBytes, s.creditLeavesAt = 0, l.writes+1
	if urgent {
		l.push()
	}
}

// Pressed reports whether either end of the stream's link is under pressure.
func (s *Stream) Pressed() bool { return s.link.pressed.Load() || s.link.peerPressed.Load() }

// await returns when there is something to read, or never will be. The caller holds mu.
func (s *Stream) await() {
	for s.unread.Len() == 0 && !s.closed && !s.ended {
		s.changed.Wait()
	}
}

// Read gives the stream's bytes, without regard to messages.
func (s *Stream) Read(into []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.await()
	if s.unread.Len() == 0 {
		return 0, io.ErrUnexpectedEOF
	}
	n, err := s.unread.Read(into)
	s.took(n)
	if s.unread.Len() == 0 && s.unread.Cap() > readBufferBytes {
		s.unread = bytes.Buffer{}
	}
	return n, err
}

// Wait returns when the stream has ended, at either end.
func (s *Stream) Wait() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.closed && !s.ended {
		s.changed.Wait()
	}
}

// Broken reports whether the stream has ended with its link, and not because the peer closed it.
func (s *Stream) Broken() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.broken
}
