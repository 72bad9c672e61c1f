package gatelink

import (
	"reflect"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// With separate prefill a router holds two reservations, and commits only to the decoder's. Gates have no links to each other,
// so the router passes these messages from one reservation's stream to the other's, before any Events:
//
//	decoder → Prefill   → worker
//	decoder ← Prefilled ← worker, which may send a Failure instead, or afterwards
//	decoder → Fetched   → worker
//
// A worker whose context was not fetched beckons a router, which carries that context's Release to any decoder:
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
}

// Prefilled says that a worker holds the context.
type Prefilled struct {
	chat.Handover
	// ReadS is how long the worker took, from which the decoder knows how long it may trust the context.
	ReadS float64
}

// Fetched says that a decoder has fetched it, so that the worker holds it no longer.
type Fetched struct{}

// Release asks a decoder to fetch a context that nobody wants.
type Release struct {
	// Model is the decoder's, and Index its position among its gate's instances. The router fills in Index.
	Model    attempt.Model
	Index    int
	Endpoint chat.Endpoint `cbor:",omitempty"`
	CallID   string
	Params   []byte
}

var kindPrefill, kindPrefilled, kindFetched = kindOf(new(Prefill)), kindOf(new(Prefilled)), kindOf(new(Fetched))

// RelayTo makes Follow give pass the messages that are for the request's other gate.
func (s *Stream) RelayTo(pass func(Message)) { s.relay = pass }

// advanceCredit lets the peer send a large message without waiting for credit. Unlike Widen, it leaves the window as it was afterwards.
func (s *Stream) advanceCredit(bytes int) {
	s.update(func() {
		s.takenBytes, s.advancedBytes = s.takenBytes-bytes, bytes
		for ; bytes > 0; bytes -= gateWindowBytes {
			s.link.send(opCredit, s.id, min(bytes, gateWindowBytes), nil)
		}
	})
}

// relayed returns the message for the other gate that a payload holds, or nil.
func (s *Stream) relayed(k kind, payload []byte) Message {
	if s.relay == nil || k != kindPrefill && k != kindPrefilled && k != kindFetched {
		return nil
	}
	message := reflect.New(messages[k].Elem()).Interface()
	if decoding.Unmarshal(payload, message) != nil {
		return nil
	}
	return message
}
