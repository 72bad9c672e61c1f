package gatelink

import (
	"cmp"
	"fmt"
	"io"
	"reflect"

	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// The same link joins the routers of two sites. The receiving router takes the gate's end, and serves only these:
//
//	Forward  → Verdict, then Events... (the last is Final) or Failure
//	PeerPing → PeerPing
//
// For a caller's key, a KeptAnswer with the whole answer comes before the final Events, so that the first site can keep it.

// MaxCopyBytes bounds such an answer. Its message may be a few times as large.
const MaxCopyBytes = 1 << 20

// Copy asks a gate for that KeptAnswer.
type Copy struct {
	Run wire.RunID
	Key wire.Key
}

// WholeAnswer returns the answer of a KeptAnswer that Follow has read, or nil.
func (s *Stream) WholeAnswer() *chat.Packed {
	if s.copied == nil {
		return nil
	}
	return s.copied.Answer
}

// maxForwardBytes bounds a Forward, apart from its body and its text.
const maxForwardBytes = 256 << 10

// Forward asks another site's router to run a request. The Body, and then the Text, travel after the message.
type Forward struct {
	wire.Forward
	// Commit is what the receiver's gate gets.
	Commit    Commit
	TextBytes int `cbor:",omitempty"`
	// PackedBytes is the size in which the Body travels, if it is compressed.
	PackedBytes int `cbor:",omitempty"`
	// KeepUnder, if not 0, asks the receiver to keep the Body's long parts. It is the same for all turns of a conversation.
	KeepUnder uint64 `cbor:",omitempty"`
	// Omitted are the parts that do not travel, since the receiver should have kept them.
	Omitted []Omission `cbor:",omitempty"`
}

// PeerPing measures a link between sites. In the reply, Ready says that the router takes forwarded requests.
type PeerPing struct {
	Ready bool `cbor:",omitempty"`
	// KeepsText says that it understands a Forward's omissions. A router of 0.7.0 does not.
	KeepsText bool `cbor:",omitempty"`
	// WantsCensus asks for a Census in the reply.
	WantsCensus bool        `cbor:",omitempty"`
	Census      wire.Census `cbor:",omitempty"`
}

// Forward sends one, with its body and its text.
func (s *Stream) Forward(forward Forward) error {
	body, text := forward.Commit.Body, forward.Commit.Text
	forward.Commit.BodyBytes, forward.Commit.Text, forward.TextBytes = len(body), nil, len(text)
	body = without(body, forward.Omitted)
	if packed := pack(body); packed != nil {
		body, forward.PackedBytes = packed, len(packed)
	}
	frame, err := encode(&forward)
	if err != nil {
		return err
	}
	if len(body)+len(text) <= maxCopiedBytes {
		return s.write(append(append(frame, body...), text...))
	}
	return cmp.Or(s.write(frame), s.write(body), s.write(text))
}

// ReceiveFromPeer reads the message with which another site opens a stream. It is a *PeerPing, or a *Forward whose rest is unread.
func (s *Stream) ReceiveFromPeer() (Message, error) {
	k, size, err := s.readHeader()
	if err != nil {
		return nil, err
	}
	if k != kindOf(new(Forward)) && k != kindOf(new(PeerPing)) || size > maxForwardBytes {
		return nil, fmt.Errorf("%w: kind %d, of %d bytes, from another site", errMalformed, k, size)
	}
	payload, message := make([]byte, size), reflect.New(messages[k].Elem()).Interface()
	if _, err := io.ReadFull(s, payload); err != nil {
		return nil, err
	}
	if err := decoding.Unmarshal(payload, message); err != nil {
		return nil, err
	}
	if f, ok := message.(*Forward); ok && (uint(f.Commit.BodyBytes) > chat.MaxBodyBytes || uint(f.TextBytes) > chat.MaxAnswerBytes) {
		return nil, fmt.Errorf("%w: a body of %d bytes and a text of %d", errMalformed, f.Commit.BodyBytes, f.TextBytes)
	}
	return message, nil
}

// ReadRest reads a Forward's body and text into its Commit. The body still lacks what was omitted.
func (s *Stream) ReadRest(forward *Forward) error {
	commit := &forward.Commit
	sentBytes, err := forward.sentBytes()
	if err != nil {
		return err
	}
	if uint(forward.PackedBytes) > uint(sentBytes) {
		return fmt.Errorf("%w: a body of %d bytes is compressed to %d", errMalformed, sentBytes, forward.PackedBytes)
	}
	commit.Body, err = s.readBytes(cmp.Or(forward.PackedBytes, sentBytes))
	if err == nil {
		commit.Text, err = s.readBytes(forward.TextBytes)
	}
	if err == nil && forward.PackedBytes > 0 {
		commit.Body, err = unpack(commit.Body, sentBytes)
	}
	return err
}

// SetPatience takes the place of SetNeed on a link between sites. The stream is closed, as silent, once its link has been
// silent for as long as patienceS says. Another goroutine calls it, until Close.
func (s *Stream) SetPatience(patienceS func(silentS float64) float64) {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	s.patienceS = patienceS
}
