package wire

import (
	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
)

const (
	// WindowBytes of a body cross a link in each round trip.
	WindowBytes = 1 << 20
	// LinksPerPeer of a site's routers are kept linked, so that the loss of one costs no handshake and leaves the site in use.
	LinksPerPeer = 4
	// PeerPingS is how often each end of a link between sites says something, so that its silence has a meaning.
	PeerPingS = 0.1
	// LeastPeerSilenceS is how long an answer with a long context waits for a silent link.
	LeastPeerSilenceS = 0.6
	// UrgentPeerSilenceS is for one whose context could then only just be read in time. It outlasts a packet that is lost once.
	UrgentPeerSilenceS = 0.4
	// MostPeerSilenceS is how long any does. It outlasts a packet that is lost twice.
	MostPeerSilenceS = 1.1
	// GatesPerJoin can be asked for a lost answer while the first router waits.
	GatesPerJoin = 16
	// CensusS is how often a router asks each of its links to a peer for a Census.
	CensusS = 1.0
)

// Forward asks another site to run a request. It travels with the body and any text so far, and is both the proposal and the commit.
// It holds no API key and no idempotency key, and no time on either site's clock.
type Forward struct {
	MayRunIn fleet.Residency
	// These are lease.Terms. Only an answer of one of the Models could move back.
	Class         string
	PerTokenMs    float64
	MaxGapS       float64 `cbor:",omitempty"`
	ContextTokens int     `cbor:",omitempty"`
	Models        []Model
	// Harm is what its runs have done so far, at any site.
	Harm Harm `cbor:",omitzero"`
	// WaitedS is how long the client will have been without a token if one is made on arrival, with the way back counted.
	// FirstLeftS is the time from then until a new request's first token is due.
	WaitedS, FirstLeftS float64
	// DecideS is the time from its arrival after which no first run may start.
	DecideS float64
	// Moved is set if an earlier run has failed. Begun, Tokens and CountedTokens are then Progress's Model, Tokens and PromptTokens.
	Moved                 bool   `cbor:",omitempty"`
	Begun                 *Model `cbor:",omitempty"`
	Tokens, CountedTokens int    `cbor:",omitempty"`
	// Doubted is set if nothing but its client's word says that a moved answer was ever accepted. The peer places it as new work.
	Doubted bool `cbor:",omitempty"`
	// KnownTokens of the prompt were in an earlier turn at the sender. The peer reads them once, and then has them cached.
	KnownTokens int `cbor:",omitempty"`
	// Load is what both sites charge the lease.
	Load forecast.Load
	// Run is set for a caller's key, and is the id in its record. The peer starts no other run, and keeps this one for a Join.
	Run  RunID `cbor:",omitempty"`
	Join *Join `cbor:",omitempty"`
	// Reader is that of the Attaches for a caller's key.
	Reader uint64 `cbor:",omitempty"`
	Seal   uint64 `cbor:",omitempty"`

	// The rest are Spec's.
	Adapter                                   string `cbor:",omitempty"`
	PromptTokens, MaxTokens, Choices, Prompts int    `cbor:",omitempty"`
	Batch, Returning, NoHandover              bool   `cbor:",omitempty"`
	Chain                                     prefix.Chain
	Traits                                    estimate.Traits
	Conversation                              uint64
	Tenant                                    admit.Tenant
}

// Owed reports whether the request is known to have been accepted, and so may use the lease's reserve for moved answers.
func (f *Forward) Owed() bool { return f.Moved && !f.Doubted }

// Verdict answers a Forward. Any refusal says that no engine has started the request, and that none will.
type Verdict struct {
	Refusal fleet.Refusal
	// Model serves the whole of the stream that follows.
	Model Model `cbor:",omitzero"`
	// Reason is set for a refusal that is not for lack of room.
	Reason string `cbor:",omitempty"`
	// Gate has the new run. Fate answers a Join.
	Gate   string `cbor:",omitempty"`
	Fate   Fate   `cbor:",omitempty"`
	Extent Extent `cbor:",omitzero"`
	// More is set if a Join that names no gate has left some unasked.
	More bool `cbor:",omitempty"`
	// LacksText says that the peer does not have what was left out of the body. It has not considered the request.
	LacksText bool `cbor:",omitempty"`
}

// Terms are what the request needs of the instance that runs it.
func (f *Forward) Terms() lease.Terms {
	t := lease.Terms{Class: f.Class, PerTokenMs: f.PerTokenMs, MaxGapS: f.MaxGapS, Adapter: f.Adapter, ContextTokens: f.ContextTokens}
	for _, model := range f.Models {
		t.Pool, t.Models = model.Pool, append(t.Models, model.Weights())
	}
	if f.Begun != nil {
		t.Pool, t.Models, t.Begun = f.Begun.Pool, []lease.Model{f.Begun.Weights()}, true
	}
	return t
}

// Weights names the model without its pool.
func (m Model) Weights() lease.Model { return lease.Model{Name: m.Name, Revision: m.Revision} }

// Join makes a Forward ask for the rest of a run that an earlier one started. It is an Attach that the peer's router passes on.
type Join struct {
	Gate string
	// Handle, if set, names the gate in its place.
	Handle Handle  `cbor:",omitzero"`
	Yields bool    `cbor:",omitempty"`
	GraceS float64 `cbor:",omitempty"`
	// Finished is set if the answer is whole, so that its gate may have passed it on.
	Finished bool `cbor:",omitempty"`
	// Skip counts the gates that earlier Joins have had asked, if it names none.
	Skip int `cbor:",omitempty"`
}

// Harm counts the engines and machines that a request may have brought down. It travels with the request, so that the limit
// on such failures holds for a whole fleet.
type Harm struct{ Strikes, Dead int }

// Census counts the answers at one router that their clients could resume at another site, by the API key's alias. It never changes.
type Census map[string]int
