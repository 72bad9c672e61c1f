package gatelink

import (
	"crypto/sha256"
	"fmt"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// A site keeps the long parts of the prompts that peers send it, so that a conversation's next turn can leave them out.
// Turns reach different routers, so a gate has the text. See journal/sending-only-new-text.md.
//
//	KeepText, then its text
//	RecallText → KeepText, then its text; or the stream's end

// TextDigest names a text. Routers make it from the text itself, and never take one from a client.
type TextDigest [sha256.Size]byte

// DigestOf returns a text's.
func DigestOf(text []byte) TextDigest { return sha256.Sum256(text) }

// TextName is what a text is kept under. Owner names the site and the API key that sent it, and no other can recall it.
type TextName struct {
	Owner  string
	Digest TextDigest
}

// KeepText comes before a text of so many bytes.
type KeepText struct {
	TextName
	Bytes int
}

// RecallText asks a gate for a text. Drop says that no later turn will need it.
type RecallText struct {
	TextName
	Drop bool `cbor:",omitempty"`
}

// Omission is a span that has been left out of a Forward's body.
type Omission struct {
	chat.Span
	Digest TextDigest
	// Drop is RecallText's.
	Drop bool `cbor:",omitempty"`
}

// mostOmissions is more than a chat.Reuse gives.
const mostOmissions = 4

// SendText sends a KeepText with its text.
func (s *Stream) SendText(name TextName, text []byte) error {
	frame, err := encode(&KeepText{name, len(text)})
	if err != nil {
		return err
	}
	return s.writeBoth(frame, text)
}

// ReadText reads the text that follows a KeepText. The caller has found room for it.
func (s *Stream) ReadText(keep *KeepText) ([]byte, error) {
	if uint(keep.Bytes) > chat.MaxBodyBytes {
		return nil, fmt.Errorf("%w: a text of %d bytes", errMalformed, keep.Bytes)
	}
	return s.readBytes(keep.Bytes)
}

// sentBytes is the length of a Forward's body without its omissions, which must be in order and within it.
func (f *Forward) sentBytes() (int, error) {
	bytes, at := f.Commit.BodyBytes, 0
	for i, omitted := range f.Omitted {
		if i == mostOmissions || omitted.From < at || omitted.To <= omitted.From || omitted.To > f.Commit.BodyBytes {
			return 0, fmt.Errorf("%w: bytes %d to %d are left out of a body of %d", errMalformed, omitted.From, omitted.To, f.Commit.BodyBytes)
		}
		bytes, at = bytes-omitted.Bytes(), omitted.To
	}
	return bytes, nil
}

// without returns what is sent of a body.
func without(body []byte, omissions []Omission) (sent []byte) {
	if len(omissions) == 0 {
		return body
	}
	at := 0
	for _, omitted := range omissions {
		sent, at = append(sent, body[at:omitted.From]...), omitted.To
	}
	return append(sent, body[at:]...)
}

// Restore puts the omitted texts back into a body that ReadRest has read. It reports false unless recall gives exactly each of them.
func (f *Forward) Restore(recall func(Omission) []byte) bool {
	if len(f.Omitted) == 0 {
		return true
	}
	body, sent := make([]byte, 0, f.Commit.BodyBytes), f.Commit.Body
	for _, omitted := range f.Omitted {
		text := recall(omitted)
		if len(text) != omitted.Bytes() || DigestOf(text) != omitted.Digest {
			return false
		}
		before := omitted.From - len(body)
		body, sent = append(append(body, sent[:before]...), text...), sent[before:]
	}
	body = append(body, sent...)
	f.Commit.Body, f.Omitted = body, nil
	return true
}
