package attempt

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// Key is a hash of an idempotency key and the API key that sent it. The zero Key is none.
type Key [16]byte

// The lowest bit of privateByte is set in a private key.
const privateByte = 11

// Private reports whether the key has only one client, which made it for one call.
func (k Key) Private() bool { return k[privateByte]&1 != 0 }

// WithPrivate returns the key with that set or cleared.
func (k Key) WithPrivate(private bool) Key {
	k[privateByte] &^= 1
	if private {
		k[privateByte] |= 1
	}
	return k
}

// RunID names one attempt at an answer, from its reservation to its end. It is random.
type RunID uint64

// Model says what an instance serves.
type Model struct {
	Pool     fleet.Pool
	Name     string
	Revision string
}

// Proposal asks a gate to reserve room on one instance. It starts no work.
type Proposal struct {
	admit.Proposal
	// Index is the instance's position among the gate's.
	Index int
	// Only, if set, is the one model that may serve the request: that of its answer so far, or the one that the router chose.
	Only *Model `cbor:",omitempty"`
	// AnyRevision is set while the client has none of the answer.
	AnyRevision bool `cbor:",omitempty"`
	// Adapter, if set, is the LoRA adapter to run it with.
	Adapter string `cbor:",omitempty"`
	// Key and Digest are those of a request with an idempotency key.
	Key    Key
	Digest uint64 `cbor:",omitempty"`
	// BodyBytes is the size of the body that a commit would bring, and of the reply if that can be foreseen.
	BodyBytes int `cbor:",omitempty"`
	// FirmBytes is the part of that for which the request cannot start without room. The rest is a guess at a stream's length.
	FirmBytes int `cbor:",omitempty"`
}

// Suits reports whether an instance has the weights that the proposal asks for. The router's roster may be out of date.
func (o *Proposal) Suits(in *plan.Instance) bool {
	if o.Adapter != "" && !slices.Contains(in.Adapters, o.Adapter) {
		return false
	}
	return o.Only == nil || o.Only.Pool == in.Pool && o.Only.Name == in.Model && (o.AnyRevision || o.Only.Revision == in.Revision)
}

// Reply answers a Proposal.
type Reply struct {
	Refusal fleet.Refusal
	// Draining says that the refusal holds for all of the gate's instances.
	Draining bool `cbor:",omitempty"`
	// Awaited says that the next room to come free is being kept for the request's key.
	Awaited bool `cbor:",omitempty"`
	// Stopped says that the instance's answers have all stopped, so that they may be about to move.
	Stopped bool `cbor:",omitempty"`
	// Overdue comes with a refusal, and counts the instance's answers that should have ended by now.
	Overdue admit.Overdue `cbor:",omitzero"`
	Load    plan.Load
	Run     RunID
	Model   Model
	Loss    reach.LossReport
}

// Pointer says where the answer to a key runs.
type Pointer struct {
	Gate  reach.Gate
	Run   RunID
	Model Model
	// Digest identifies the request's body.
	Digest uint64
	// Turn is 1 for a key's first run, and one more for each that takes over from another. Prior is that other.
	Turn  int      `cbor:",omitempty"`
	Prior *Pointer `cbor:",omitempty"`
	// Moves counts the times that a stopping gate has passed the finished answer on to another.
	Moves int `cbor:",omitempty"`
}

// Fate is what a request has found of a run.
type Fate uint8

// The fates. From Spent on, the run may have written text, and the later ones leave more of that unknown.
const (
	Untried Fate = iota
	// Joined is for a run that can give the client the rest of its answer.
	Joined
	// Void is for one that its gate never started, or has let expire.
	Void
	// Spent is for one that has ended short, and has given the request all that it wrote.
	Spent
	// Diverged is for one that has written other text than the client has.
	Diverged
	// Lost is for one whose gate has said that it has restarted since, and Silent for one whose gate cannot be reached.
	Lost
	Silent
)

// Try names one try of a client's call. It is zero if the client does not say.
type Try struct {
	Call   uint64
	Number int
}

// replaces reports whether the client has given up an earlier try for this one.
func (t Try) replaces(earlier Try) bool {
	return t.Call != 0 && t.Call == earlier.Call && t.Number > earlier.Number
}

// differs reports whether two tries are known to be of different calls.
func (t Try) differs(other Try) bool { return t.Call != 0 && other.Call != 0 && t.Call != other.Call }

// Reader is what a request tells its key's registrars about itself.
type Reader struct {
	ID  uint64
	Try Try `cbor:",omitzero"`
	// Returning is set if its client has been reading the answer, or says that it has.
	Returning bool `cbor:",omitempty"`
	// Events grows with what its client has of the answer, and is 0 for nothing.
	Events int `cbor:",omitempty"`
	// LeftTurn promises that it will read no more from runs up to that turn, until it says otherwise.
	LeftTurn int `cbor:",omitempty"`
	// Gone is set when the request has ended.
	Gone bool `cbor:",omitempty"`
}

// Verb says what a Claim asks of a gate.
type Verb uint8

// The verbs.
const (
	// Ask stores the claim's Pointer, unless another is there that is not among
	// Replaces, or another reader must be waited for. Without a Pointer it only asks.
	Ask Verb = iota
	// Note says that the reader is reading the Pointer's run or, without one, has gone. It gets no vote.
	Note
	// Close seals the Pointer's run, unless another has been sealed.
	Close
	// Uphold is Close from a reader that has won the seal. It gets no vote.
	Uphold
	// Count asks any gate what it knows of the key, and for a list of the keys that it knows to have an answer.
	Count
)

// Claim is what a router sends to a gate about a key.
type Claim struct {
	Verb     Verb `cbor:",omitempty"`
	Key      Key
	Reader   Reader
	Pointer  *Pointer `cbor:",omitempty"`
	Replaces []RunID  `cbor:",omitempty"`
	// Void lists runs that have no text and never will. A registrar forgets them.
	Void []RunID `cbor:",omitempty"`
	// LastTurn and Last are the turn and the fate of the run that a new one would take over from.
	LastTurn int  `cbor:",omitempty"`
	Last     Fate `cbor:",omitempty"`
	// SealAgeS is the age of the seal, if a Close or an Uphold is of a run that has already won one.
	SealAgeS float64 `cbor:",omitempty"`
	// Membership is that by which the router chose the registrars. A claim of a private key has none.
	Membership Membership `cbor:",omitzero"`
	// LedAgeS is the time since a leader had that roster. It is 0 if that is over plan.TrustS.
	LedAgeS float64 `cbor:",omitempty"`
	// A Count may say that it wants no list, and may bring a Clearance, or Passes to be posted.
	NoList    bool       `cbor:",omitempty"`
	Clearance *Clearance `cbor:",omitempty"`
	Passes    []Pass     `cbor:",omitempty"`
	// Seeks is the run that a Count looks for at the heirs of its gate.
	Seeks RunID `cbor:",omitempty"`
	// Patient says that a new run's client can wait a little longer for other readers.
	Patient bool `cbor:",omitempty"`
}

// Seal says that a run is its key's answer, since a client may have had all of it.
type Seal struct {
	Pointer
	// Try is the one client that may have had it. It is zero if there are several, or if that one gave no name.
	Try  Try     `cbor:",omitzero"`
	AgeS float64 `cbor:",omitempty"`
	// Upheld is set once a reader has won it. Until then a census may yet find an earlier one.
	Upheld bool `cbor:",omitempty"`
	// Revision is the earliest of the roster by which a reader has asked for it.
	Revision uint64 `cbor:",omitempty"`
	// WaitedS is how long before AgeS it was first asked for. It may have won then.
	WaitedS float64 `cbor:",omitempty"`
}

// Claimed is a gate's vote. It gives what the gate knows of the key after a Claim.
type Claimed struct {
	// Stale says that another router has a later roster, with other gates. It is then no vote.
	Stale bool `cbor:",omitempty"`
	// Leaving says that the gate is about to leave the roster, and votes no more.
	Leaving bool `cbor:",omitempty"`
	// Latest, in reply to a Count, says that the gate knows of no later roster, and has not forgotten one.
	Latest  bool     `cbor:",omitempty"`
	Pointer *Pointer `cbor:",omitempty"`
	Seal    *Seal    `cbor:",omitempty"`
	// Own is the run that the claim seeks, if the gate has it, or else its latest of the key. Its Gate is not filled in.
	Own *Pointer `cbor:",omitempty"`
	// Wait forbids a new run for now.
	Wait bool `cbor:",omitempty"`
	// Fresh says that the gate has only just heard of the key's answer, so that some readers may have yet to tell it of themselves.
	Fresh bool `cbor:",omitempty"`
	// UpS is how far back the gate's knowledge of claims goes. StartedS is its process's start, by its own clock.
	UpS, StartedS float64
	// Memory is the Registrar's YoungMemory.
	Memory plan.Memory `cbor:",omitempty"`
	// Cleared, unless it is 0, is a revision of the roster since which the gate has missed nothing of this key.
	Cleared uint64 `cbor:",omitempty"`
	// Passes, in reply to a Count, are those that the gate has posted.
	Passes []Pass `cbor:",omitempty"`
	// Keys is the list that Count asks for, if Listed is set. Running has the keys whose answer has begun at the gate, and is not whole.
	Listed  bool   `cbor:",omitempty"`
	Keys    []Mark `cbor:",omitempty"`
	Running []Mark `cbor:",omitempty"`
}
