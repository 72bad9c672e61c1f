// Package gatelink is the protocol between routers and gates: one mutual-TLS
// connection for each pair, and on it one stream for each exchange. The router
// speaks first, and closing a stream gives up whatever it held.
//
//	Proposal   → Reply, then Commit → Events... (the last is Final) or Failure
//	Attach     → Attached, then Events... or Failure
//	Lease      → Leased
//	Watch      → Watch, then the stream's end
//	Ping       → Ping
//	Query      → Found
//	Entry
//	Collect    → KeptAnswer, then Kept
//	KeptAnswer → Kept
//	Copy       → KeptAnswer
//
// Either end may also send notes, which belong to no stream. peer.go has the messages between sites, kepttext.go those of
// the text that is kept for peers, and prefill.go those of separate prefill.
package gatelink

import (
	"reflect"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// Message is a pointer to one of the types in messages.
type Message any

// A message's kind is its place in this list. The places are part of the protocol: add new ones at the end.
var messages = []reflect.Type{
	reflect.TypeFor[*Events](), reflect.TypeFor[*Failure](), reflect.TypeFor[*wire.Proposal](),
	reflect.TypeFor[*wire.Reply](), reflect.TypeFor[*Commit](),
	reflect.TypeFor[*wire.Attach](), reflect.TypeFor[*wire.Attached](), reflect.TypeFor[*unused](), reflect.TypeFor[*unused](),
	reflect.TypeFor[*Lease](), reflect.TypeFor[*Leased](), reflect.TypeFor[*Ping](),
	reflect.TypeFor[*prefix.Query](), reflect.TypeFor[*prefix.Found](), reflect.TypeFor[*prefix.Entry](),
	reflect.TypeFor[*Collect](), reflect.TypeFor[*KeptAnswer](), reflect.TypeFor[*Kept](), reflect.TypeFor[*Watch](),
	reflect.TypeFor[*Forward](), reflect.TypeFor[*wire.Verdict](), reflect.TypeFor[*PeerPing](), reflect.TypeFor[*deltaEvents](),
	reflect.TypeFor[*Copy](), reflect.TypeFor[*Prefill](), reflect.TypeFor[*Prefilled](), reflect.TypeFor[*Fetched](), reflect.TypeFor[*Release](),
	reflect.TypeFor[*unused](), reflect.TypeFor[*KeepText](), reflect.TypeFor[*RecallText](),
}

// unused holds the place of a kind that only earlier releases send.
type unused struct{}

type kind byte

const (
	kindEvents kind = iota
	kindFailure
)

var kindDelta, kindKeptAnswer = kindOf(new(deltaEvents)), kindOf(new(KeptAnswer))

func kindOf(message Message) kind { return kind(slices.Index(messages, reflect.TypeOf(message))) }

// Commit starts the work. From the moment it is sent, the request is accepted.
type Commit struct {
	RequestID string
	Endpoint  chat.Endpoint `cbor:",omitempty"`
	// Trace is the headers with which the engine joins the client's trace.
	Trace map[string]string `cbor:",omitempty"`
	// Body travels after the message, as it is, to spare copies of a long prompt.
	Body      []byte `cbor:"-"`
	BodyBytes int
	// Summary, if set, spares the gate from reading the Body's messages.
	Summary *chat.Summary `cbor:",omitempty"`
	// Mark and Text are how much of the answer the client already has.
	Mark string `cbor:",omitempty"`
	Text []byte `cbor:",omitempty"`
	// StreamUnsafe streams output that could not be continued, instead of holding it back.
	StreamUnsafe bool `cbor:",omitempty"`
	// Silences counts earlier runs that were ended for silence and gave nothing. Each doubles the gate's patience.
	Silences int `cbor:",omitempty"`
	// EventIDs asks for an id in each event, though the run has no idempotency key. Its request has one at another site.
	EventIDs bool `cbor:",omitempty"`
	// WantsUsage asks for the run's Usage in its pieces. A router of 0.7.0 could not read those, and does not ask.
	WantsUsage bool `cbor:",omitempty"`
	// Namespace keeps the names that the request gives its engine apart from other senders'.
	Namespace chat.Namespace `cbor:",omitempty"`
	// Owner is the name of its API key. It goes to this site's gates, and never to a peer.
	Owner string `cbor:",omitempty"`
}

// Events is a piece of an answer, ready for the client. Its slices are valid only while it is being taken.
type Events struct {
	Bytes []byte
	// Text is the content in Bytes or, if WholeText is set, all content so far.
	Text      []byte
	WholeText bool
	// Mark is the point that Bytes reaches, or empty if it has not moved.
	Mark []byte
	// Tokens counts the answer's tokens so far, and PromptTokens is the engine's count of the prompt, or 0.
	Tokens, PromptTokens int
	Final                bool
	// Usage is set only for a reader that has asked for it.
	Usage wire.Usage
}

// Failure ends a run without a whole answer.
type Failure struct {
	Cause fleet.Cause
	// Rejection is for the client, and is final. It comes with fleet.CauseRejected.
	Rejection *chat.Error `cbor:",omitempty"`
	// Reason is the engine's status and words, for the client if a second run fails too. It comes with fleet.CauseErrored.
	Reason *chat.Error `cbor:",omitempty"`
	// Unstarted says that the engine did no work for the request: it was overloaded, or dead already.
	Unstarted bool `cbor:",omitempty"`
	// Diverged says that the run goes on, but has other text than this reader's client.
	Diverged bool `cbor:",omitempty"`
	// Withheld says that most of the run's output was held back, so that the next run will grow as large. It comes with fleet.CauseOutgrown.
	Withheld bool `cbor:",omitempty"`
	// End is how another site has given up a forwarded request. It takes the place of a Cause.
	End *wire.End `cbor:",omitempty"`
	// OnlyThisPrompt says that a worker can hand over others. It comes with fleet.CausePrefillFailed.
	OnlyThisPrompt bool `cbor:",omitempty"`
	// Usage is as in Events.
	Usage wire.Usage `cbor:",omitzero"`
}

// Lease takes one of an API key's places for as long as its stream is open.
type Lease struct {
	Name string
	// Limit is the key's cap. 0 takes a place regardless, for a request that is already accepted.
	Limit int
	// Key is the request's idempotency key, if it has one. Its run then outlives its router, and so must its place.
	Key wire.Key
	// Call is that of the request's Try, or 0. A try shares the place of one that it replaces.
	Call uint64 `cbor:",omitempty"`
	// Router is a random number that tells the process from any other, or 0.
	Router uint64 `cbor:",omitempty"`
}

// Leased answers a Lease.
type Leased struct{ OK bool }

// Watch asks a gate to keep the stream open for as long as a run goes on with no reader.
type Watch struct {
	Run wire.RunID
	Key wire.Key
	// Prolongs has a finished answer kept as if it had just been read, since its key's record has been prolonged.
	Prolongs bool `cbor:",omitempty"`
}

// Ping shows that a gate answers.
type Ping struct{}

// Collect asks a gate that has beckoned for one answer to pass on. With nothing to give, it closes the stream.
type Collect struct{}

// KeptAnswer is a finished answer, which a stopping gate passes on to another.
type KeptAnswer struct {
	Key wire.Key
	Run KeptRun `cbor:"Pointer"`
	// Answer is to be kept for LeftS more.
	Answer *chat.Packed `cbor:",omitempty"`
	LeftS  float64      `cbor:",omitempty"`
}

// KeptRun describes the run of a KeptAnswer.
type KeptRun struct {
	ID     wire.RunID `cbor:"Run"`
	Model  wire.Model
	Digest uint64
	// Copies counts the times that the answer has been passed on.
	Copies uint8 `cbor:"Moves,omitempty"`
}

// Kept says that a gate has taken over a KeptAnswer.
type Kept struct{}
