package gatelink

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// On a stream, a message is its kind, the length of its payload, and the payload. Events are
// laid out by hand, since routers relay them by the million; the rest is CBOR.
const (
	headerBytes     = 5
	maxMessageBytes = MaxReplyBytes + 1<<20
	// maxListItems is more events than an answer can keep.
	maxListItems = chat.MaxAnswerBytes / 16
	// A body up to this size is copied, which costs less than a second packet.
	maxCopiedBytes = 32 << 10
	// usualMessageBytes holds a proposal, so that few frames must grow.
	usualMessageBytes = 700
)

// MaxReplyBytes is the largest answer that can be sent in one piece. It holds 2,048 embeddings of 4,096 dimensions, as floats.
const MaxReplyBytes = chat.MaxReplyBytes

var errMalformed = errors.New("malformed message")

// decoding takes strings as they are. They may hold a client's or an engine's bytes, and a message that cannot be read counts against its link.
var decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: maxListItems}.DecMode() // the options are valid

// Send writes one message. It blocks while the receiver leaves a window of data unread.
func (s *Stream) Send(message Message) error {
	if events, ok := message.(*Events); ok {
		if len(events.Bytes) > maxCopiedBytes {
			return s.sendLarge(events)
		}
		if frame := s.deltaFrame(events); frame != nil {
			s.deltas.keep()
			return s.write(frame)
		}
	}
	frame, err := encode(message)
	if err != nil {
		return err
	}
	return s.write(frame)
}

// sendLarge makes no copy of the Bytes, which come last in their message.
func (s *Stream) sendLarge(events *Events) error {
	head := *events
	head.Bytes = nil
	frame := appendEvents([]byte{byte(kindEvents), 0, 0, 0, 0}, &head)
	binary.LittleEndian.PutUint32(frame[1:], uint32(len(frame)-headerBytes+len(events.Bytes)))
	return cmp.Or(s.write(frame), s.write(events.Bytes))
}

func encode(message Message) ([]byte, error) {
	frame := []byte{byte(kindOf(message)), 0, 0, 0, 0}
	if events, ok := message.(*Events); ok {
		frame = appendEvents(frame, events)
	} else {
		buffer := bytes.NewBuffer(slices.Grow(frame, usualMessageBytes))
		if prefill, ok := message.(*Prefill); ok {
			buffer.Grow(usualMessageBytes + len(prefill.Body))
		}
		if err := cbor.MarshalToBuffer(message, buffer); err != nil {
			return nil, err
		}
		frame = buffer.Bytes()
	}
	binary.LittleEndian.PutUint32(frame[1:], uint32(len(frame)-headerBytes))
	return frame, nil
}

// Commit starts the work that the stream's reservation is for. It fills in BodyBytes.
func (s *Stream) Commit(commit *Commit) error {
	commit.BodyBytes = len(commit.Body)
	frame, err := encode(commit)
	if err != nil {
		return err
	}
	return s.writeBoth(frame, commit.Body)
}

func (s *Stream) writeBoth(frame, body []byte) error {
	if len(body) <= maxCopiedBytes {
		frame, body = append(frame, body...), nil
	}
	return cmp.Or(s.write(frame), s.write(body))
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
	var err error
	commit.Body, err = s.readBytes(commit.BodyBytes)
	return commit, err
}

// Receive reads the message with which a router opens a stream.
func (s *Stream) Receive() (Message, error) {
	k, payload, err := s.readMessage()
	if err != nil {
		return nil, err
	}
	if int(k) >= len(messages) {
		return nil, fmt.Errorf("%w: there is no kind %d", errMalformed, k)
	}
	message := reflect.New(messages[k].Elem()).Interface()
	return message, decoding.Unmarshal(payload, message)
}

// Expect reads the next message, which must be of the kind of into.
func (s *Stream) Expect(into Message) error {
	k, payload, err := s.readMessage()
	if err != nil {
		return err
	}
	if k != kindOf(into) {
		return fmt.Errorf("%w: kind %d instead of %d", errMalformed, k, kindOf(into))
	}
	return decoding.Unmarshal(payload, into)
}

func (s *Stream) readHeader() (kind, int, error) {
	if _, err := io.ReadFull(s, s.header[:]); err != nil {
		return 0, 0, err
	}
	return parseHeader(s.header[:])
}

func (s *Stream) readMessage() (kind, []byte, error) {
	k, size, err := s.readHeader()
	if err != nil {
		return 0, nil, err
	}
	payload, err := s.readBytes(size)
	return k, payload, err
}

func parseHeader(header []byte) (kind, int, error) {
	size := binary.LittleEndian.Uint32(header[1:])
	if size > maxMessageBytes {
		return 0, 0, fmt.Errorf("%w: %d bytes", errMalformed, size)
	}
	return kind(header[0]), int(size), nil
}
