package gatelink

import (
	"encoding/binary"
	"errors"

	"github.com/fxamacker/cbor/v2"
)

const (
	eventsHeaderBytes = 13 // flags, tokens, and the lengths of the mark and the text
	flagFinal         = 1
	flagWholeText     = 2
)

var errFollowed = errors.New("the answer has ended")

// Follow gives take each piece of an answer. It returns nil after the final one
// or when take returns false, and otherwise why the run or the link failed.
func (s *Stream) Follow(take func(*Events) bool) *Failure {
	f := &follower{take: take}
	_, err := s.mux.WriteTo(f)
	switch {
	case errors.Is(err, errFollowed):
		return f.failure
	case s.link.silenced.Load():
		return &Failure{Cause: CauseLinkSilent}
	}
	return &Failure{Cause: CauseLinkBroken}
}

// follower parses frames in smux's own buffers, so that a stream needs none.
type follower struct {
	take func(*Events) bool
	// partial is the start of a frame that did not arrive in one piece.
	partial []byte
	events  Events
	failure *Failure
}

func (f *follower) Write(arrived []byte) (int, error) {
	data := arrived
	if f.partial != nil {
		f.partial = append(f.partial, arrived...)
		data = f.partial
	}
	for len(data) >= headerBytes {
		k, size, err := parseHeader(data)
		if err != nil {
			return 0, err
		}
		if len(data) < headerBytes+size {
			break
		}
		if err := f.frame(k, data[headerBytes:headerBytes+size]); err != nil {
			return 0, err
		}
		data = data[headerBytes+size:]
	}
	if len(data) != len(f.partial) || len(data) == 0 {
		f.partial = append([]byte(nil), data...)
	}
	return len(arrived), nil
}

func (f *follower) frame(k kind, payload []byte) error {
	switch k {
	case kindEvents:
		if err := parseEvents(payload, &f.events); err != nil {
			return err
		}
		if f.take(&f.events) && !f.events.Final {
			return nil
		}
	case kindFailure:
		f.failure = new(Failure)
		if err := cbor.Unmarshal(payload, f.failure); err != nil {
			return err
		}
	default:
		return errMalformed
	}
	return errFollowed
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
