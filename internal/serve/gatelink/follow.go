package gatelink

import (
	"bytes"
	"io"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// Waking a goroutine for each piece of an answer costs a router more than passing the piece on. So the
// link's own reader passes it on whenever that needs no waiting, and the stream's goroutine does the rest.

// Taker gets the pieces of an answer, in order and one at a time.
type Taker interface {
	// Take may wait. It returns false to end the answer.
	Take(*Events) bool
	// TakeNow must not wait, since the whole link would. If it returns false, the piece goes to Take, as the final one always does.
	TakeNow(*Events) bool
	// AwaitRoom comes before a large piece is read, which stays at the gate meanwhile. It returns false to end the answer.
	AwaitRoom(bytes int) bool
}

// largePieceBytes is well over a run of tokens. Whole answers and replays can be far larger.
const largePieceBytes = 32 << 10

// Follow gives taker each piece of an answer. It returns nil after the final one
// or when the taker returns false, and otherwise why the run or the link failed.
func (s *Stream) Follow(taker Taker) *Failure {
	var payload []byte
	for {
		s.lend(taker)
		k, size, err := s.readHeader()
		if err == nil && !s.awaitRoom(taker, k, size) {
			return nil
		}
		if final := s.takeFinal(k, size); final != nil {
			payload = final
		} else if payload = slices.Grow(payload[:0], size)[:size]; err == nil {
			_, err = io.ReadFull(s, payload)
		}
		switch {
		case err != nil:
			return s.linkFailure()
		case s.relays(k, payload):
			s.relay(Relayed{k, payload})
		case s.readPiece(k, payload):
			taken := taker.Take(&s.piece)
			if s.piece.Final && size <= largePieceBytes { // a gate should soon be rid of a large one
				s.closeLater()
			}
			if !taken || s.piece.Final {
				return nil
			}
			s.tookPiece(k)
		case k == kindKeptAnswer:
			if copied := new(KeptAnswer); size <= 4*MaxCopyBytes && decoding.Unmarshal(payload, copied) == nil {
				s.copied = copied
			}
		case k == kindFailure:
			failure := &Failure{Cause: fleet.CauseLinkBroken}
			_ = decoding.Unmarshal(payload, failure) // one that cannot be read is a broken link
			return failure
		default:
			return s.linkFailure()
		}
		s.piece = (Events{})
		if cap(payload) > readBufferBytes {
			payload = nil
		}
	}
}

// takeFinal returns the payload of an answer's final piece if all of it has come, and otherwise nil.
// It gives no credit for it, since nothing follows and a credit would wake the gate.
func (s *Stream) takeFinal(k kind, size int) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	payload := s.unread.Bytes()
	if k != kindEvents || size == 0 || len(payload) != size || payload[0]&flagFinal == 0 {
		return nil
	}
	s.unread = bytes.Buffer{}
	return payload
}

// awaitRoom comes before a message's payload is read. It reports false if the taker has ended the answer.
func (s *Stream) awaitRoom(taker Taker, k kind, size int) bool {
	if size <= largePieceBytes {
		return true
	}
	if !taker.AwaitRoom(size) {
		return false
	}
	if k == kindPrefill {
		s.advanceCredit(size)
	}
	return true
}

func (s *Stream) linkFailure() *Failure {
	if s.silenced.Load() || s.link.silenced.Load() {
		return &Failure{Cause: fleet.CauseLinkSilent}
	}
	return &Failure{Cause: fleet.CauseLinkBroken}
}

// lend leaves the taker to the link's reader, until something arrives that it cannot pass on.
func (s *Stream) lend(taker Taker) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taker = taker
	s.await()
	s.taker = nil
}

// passOn gives the taker the pieces that it can take at once, and returns the rest of data. The caller holds mu.
func (s *Stream) passOn(data []byte) []byte {
	for len(data) >= headerBytes {
		k, size, err := parseHeader(data)
		end := headerBytes + size
		if err != nil || len(data) < end || !s.readPiece(k, data[headerBytes:end]) || s.piece.Final || !s.taker.TakeNow(&s.piece) {
			break
		}
		s.tookPiece(k)
		s.took(end)
		data = data[end:]
	}
	return data
}
