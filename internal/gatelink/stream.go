package gatelink

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/fxamacker/cbor/v2"
	"github.com/xtaci/smux"

	"github.com/ebbgate/ebbgate/internal/chat"
)

// A frame is its kind, the length of its payload, and the payload. Events are
// laid out by hand, since routers relay them by the million; the rest is CBOR.
const (
	headerBytes   = 5
	maxFrameBytes = 4 * chat.MaxAnswerBytes
	// A buffer that one large frame has grown past this is not kept.
	maxIdleBufferBytes = 16 << 10
)

var errMalformed = errors.New("malformed frame")

// Stream is one exchange. One goroutine may send while another receives, and any may close it.
type Stream struct {
	mux  *smux.Stream
	link *link
	// out is reused for Events.
	out     []byte
	hurried bool
}

// Close gives up the exchange, and wakes whoever is blocked on it.
func (s *Stream) Close() { _ = s.mux.Close() } // it fails only if already closed

// SetHurried makes the link's silence be noticed sooner, or no longer. Only one goroutine may call it, and must turn it off again.
func (s *Stream) SetHurried(hurried bool) {
	switch {
	case hurried && !s.hurried:
		s.link.hurried.Add(1)
	case s.hurried && !hurried:
		s.link.hurried.Add(-1)
	}
	s.hurried = hurried
}

// Send writes one message. It blocks while the receiver leaves a window of data unread.
func (s *Stream) Send(message Message) error {
	frame := s.out[:0]
	frame = append(frame, byte(message.kind()), 0, 0, 0, 0)
	if events, ok := message.(*Events); ok {
		frame = appendEvents(frame, events)
	} else {
		payload, err := cbor.Marshal(message)
		if err != nil {
			return err
		}
		frame = append(frame, payload...)
	}
	binary.LittleEndian.PutUint32(frame[1:], uint32(len(frame)-headerBytes))
	if message.kind() == kindEvents && cap(frame) <= maxIdleBufferBytes {
		s.out = frame
	}
	_, err := s.mux.Write(frame)
	return err
}

// Commit starts the work that the stream's hold is for. It fills in BodyBytes.
func (s *Stream) Commit(commit *Commit) error {
	commit.BodyBytes = len(commit.Body)
	if err := s.Send(commit); err != nil {
		return err
	}
	_, err := s.mux.Write(commit.Body)
	return err
}

// AwaitCommit reads a Commit with its body.
func (s *Stream) AwaitCommit() (*Commit, error) {
	commit := new(Commit)
	if err := s.Expect(commit); err != nil {
		return nil, err
	}
	if commit.BodyBytes < 0 || commit.BodyBytes > chat.MaxBodyBytes {
		return nil, fmt.Errorf("%w: a body of %d bytes", errMalformed, commit.BodyBytes)
	}
	commit.Body = make([]byte, commit.BodyBytes)
	_, err := io.ReadFull(s.mux, commit.Body)
	return commit, err
}

// Receive reads the message with which a router opens a stream.
func (s *Stream) Receive() (Message, error) {
	k, payload, err := s.readFrame()
	if err != nil {
		return nil, err
	}
	var message Message
	switch k {
	case kindOffer:
		message = new(Offer)
	case kindAttach:
		message = new(Attach)
	case kindClaim:
		message = new(Claim)
	case kindLease:
		message = new(Lease)
	case kindGossip:
		message = new(Gossip)
	default:
		return nil, fmt.Errorf("%w: kind %d is not expected here", errMalformed, k)
	}
	return message, cbor.Unmarshal(payload, message)
}

// Expect reads the next message, which must be of the kind of into.
func (s *Stream) Expect(into Message) error {
	k, payload, err := s.readFrame()
	if err != nil {
		return err
	}
	if k != into.kind() {
		return fmt.Errorf("%w: kind %d instead of %d", errMalformed, k, into.kind())
	}
	return cbor.Unmarshal(payload, into)
}

// Wait returns when the stream has ended, at either end.
func (s *Stream) Wait() {
	var ignored [1]byte
	for {
		if _, err := s.mux.Read(ignored[:]); err != nil {
			return
		}
	}
}

func (s *Stream) readFrame() (kind, []byte, error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(s.mux, header[:]); err != nil {
		return 0, nil, err
	}
	k, size, err := parseHeader(header[:])
	if err != nil {
		return 0, nil, err
	}
	payload := make([]byte, size)
	_, err = io.ReadFull(s.mux, payload)
	return k, payload, err
}

func parseHeader(header []byte) (kind, int, error) {
	size := binary.LittleEndian.Uint32(header[1:])
	if size > maxFrameBytes {
		return 0, 0, fmt.Errorf("%w: %d bytes", errMalformed, size)
	}
	return kind(header[0]), int(size), nil
}
