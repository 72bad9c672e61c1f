package gatelink

import (
	"encoding/binary"

	"github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// With separate prefill a router holds two reservations, and commits only to the decoder's. Gates have no links to each other,
// so the router passes these messages from one reservation's stream to the other's, before any Events:
//
//	decoder → Prefill   → worker
//	decoder ← Prefilled ← worker, which may send a Failure instead, or afterwards
//	decoder → Fetched   → worker
//
// A worker whose context was not fetched beckons a router, which carries that context's Release to a decoder:
//
//	Collect → Release, then Fetched
//	Release → Fetched

// Prefill is a call for a worker's engine, as the decoder's gate has written it.
type Prefill struct {
	Endpoint chat.Endpoint `cbor:",omitempty"`
	// CallID is the request's name at both engines. vLLM 0.10 frees the blocks of the request that has the reader's own name.
	CallID string
	Trace  map[string]string `cbor:",omitempty"`
	Body   []byte
	Work   run.Work `cbor:",omitzero"`
	// Owner is the Commit's.
	Owner string `cbor:",omitempty"`
	// Decoder is the sender.
	Decoder wire.Decoder `cbor:",omitzero"`
	// Fence is set by a router of 0.7.0 if that decoder serves nobody, and fetches the context only to wait out a stall.
	Fence bool `cbor:",omitempty"`
}

// Prefilled says that a worker holds the context.
type Prefilled struct {
	chat.Handover
	// ReadS is how long the worker took, from which the decoder knows how long it may trust the context.
	ReadS float64
}

// Fetched says that a decoder has fetched it, so that the worker holds it no longer.
// In reply to a Release, it may say instead that the decoder has not.
type Fetched struct {
	// Declined says that the decoder cannot fetch, and has not tried.
	Declined bool `cbor:",omitempty"`
	// Failed says that a decoder has tried, and may have exited for it.
	Failed bool `cbor:",omitempty"`
}

// Release asks a decoder to fetch a context that nobody wants.
type Release struct {
	// Model is the decoder's, and Index its position among its gate's instances. The router fills in Index.
	Model    wire.Model
	Index    int
	Endpoint chat.Endpoint `cbor:",omitempty"`
	CallID   string
	Params   []byte
	// Decoder is the one that the context was made for.
	Decoder wire.Decoder `cbor:",omitzero"`
}

var kindPrefill, kindPrefilled, kindFetched = kindOf(new(Prefill)), kindOf(new(Prefilled)), kindOf(new(Fetched))

// Relayed is one of those messages at a router, which leaves it encoded since it may hold a long prompt.
// It is valid only until the function that got it returns.
type Relayed struct {
	kind    kind
	payload []byte
}

// IsFetched reports whether the message is a Fetched.
func (r Relayed) IsFetched() bool { return r.kind == kindFetched }

// SendRelayed is Send for a message that has come from the request's other gate.
func (s *Stream) SendRelayed(message Relayed) error {
	header := binary.LittleEndian.AppendUint32([]byte{byte(message.kind)}, uint32(len(message.payload)))
	return s.writeBoth(header, message.payload)
}

// RelayTo makes Follow give pass the messages that are for the request's other gate.
func (s *Stream) RelayTo(pass func(Relayed)) { s.relay = pass }

// advanceCredit lets the peer send a large message without waiting for credit. Unlike Widen, it leaves the window as it was afterwards.
func (s *Stream) advanceCredit(bytes int) {
	s.update(func() {
		s.takenBytes, s.advancedBytes = s.takenBytes-bytes, bytes
		for ; bytes > 0; bytes -= gateWindowBytes {
			s.link.send(opCredit, s.id, min(bytes, gateWindowBytes), nil)
		}
	})
}

// relays reports whether a payload is a message for the other gate.
func (s *Stream) relays(k kind, payload []byte) bool {
	return s.relay != nil && (k == kindPrefill || k == kindPrefilled || k == kindFetched) && decoding.Wellformed(payload) == nil
}
