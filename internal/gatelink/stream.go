package gatelink

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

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

	eventsHeaderBytes = 13 // flags, tokens, and the lengths of the mark and the text
	flagFinal         = 1
	flagWholeText     = 2
)

var errMalformed = errors.New("malformed frame")

// Stream is one exchange. One goroutine may send while another receives, and any may close it.
type Stream struct {
	mux  *smux.Stream
	link *link

	in, out []byte
	events  Events
}

// Close gives up the exchange, and wakes whoever is blocked on it.
func (s *Stream) Close() { _ = s.mux.Close() } // it fails only if already closed

// Cause says why the stream has failed.
func (s *Stream) Cause() Cause {
	if s.link.silenced.Load() {
		return CauseLinkSilent
	}
	return CauseLinkBroken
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

// Receive reads the next message.
func (s *Stream) Receive() (Message, error) {
	k, payload, err := s.readFrame()
	if err != nil {
		return nil, err
	}
	var message Message
	switch k {
	case kindEvents:
		return &s.events, parseEvents(payload, &s.events)
	case kindFailure:
		message = new(Failure)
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
	buffer := slices.Grow(s.in[:0], headerBytes)[:headerBytes]
	if _, err := io.ReadFull(s.mux, buffer); err != nil {
		return 0, nil, err
	}
	k, size := kind(buffer[0]), binary.LittleEndian.Uint32(buffer[1:])
	if size > maxFrameBytes {
		return 0, nil, fmt.Errorf("%w: %d bytes", errMalformed, size)
	}
	buffer = slices.Grow(buffer[:0], int(size))[:size]
	if cap(buffer) <= maxIdleBufferBytes {
		s.in = buffer
	}
	_, err := io.ReadFull(s.mux, buffer)
	return k, buffer, err
}

func appendEvents(frame []byte, events *Events) []byte {
	var flags byte
	if events.Final {
		flags |= flagFinal
	}
	if events.WholeText {
		flags |= flagWholeText
	}
	frame = append(frame, flags)
	for _, count := range []int{events.Tokens, len(events.Mark), len(events.Text)} {
		frame = binary.LittleEndian.AppendUint32(frame, uint32(count))
	}
	return append(append(append(frame, events.Mark...), events.Text...), events.Bytes...)
}

func parseEvents(payload []byte, events *Events) error {
	if len(payload) < eventsHeaderBytes {
		return errMalformed
	}
	count := func(at int) int64 { return int64(binary.LittleEndian.Uint32(payload[at:])) }
	markEnd := count(5)
	textEnd := markEnd + count(9)
	rest := payload[eventsHeaderBytes:]
	if textEnd > int64(len(rest)) {
		return errMalformed
	}
	*events = Events{
		Final: payload[0]&flagFinal != 0, WholeText: payload[0]&flagWholeText != 0, Tokens: int(count(1)),
		Mark: rest[:markEnd], Text: rest[markEnd:textEnd], Bytes: rest[textEnd:],
	}
	return nil
}
