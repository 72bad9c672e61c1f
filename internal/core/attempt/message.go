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
	// Lost is for one whose gate has died or restarted, and Silent for one whose gate may yet answer.
	Lost
	Silent
)

// Reader is what a request tells its key's registrars about itself.
type Reader struct {
	ID uint64
	// Returning is set if its client says that it has tried before.
	Returning bool `cbor:",omitempty"`
	// Shared is set once a registrar has told it that the key has other clients.
	Shared bool `cbor:",omitempty"`
	// Events grows with what its client has of the answer, and is 0 for nothing.
	Events int `cbor:",omitempty"`
	// LeftTurn promises that it will read no more from runs up to that turn, until it says otherwise.
	LeftTurn int `cbor:",omitempty"`
	// Gone is set when the request has ended, and Served if that was with a whole answer. It then wants no vote.
	Gone   bool `cbor:",omitempty"`
	Served bool `cbor:",omitempty"`
}

// Claim stores Pointer under Key, unless another is there that is not among
// Replaces, or another reader must be waited for. Without a Pointer it only asks.
type Claim struct {
	Key      Key
	Reader   Reader
	Pointer  *Pointer `cbor:",omitempty"`
	Replaces []RunID  `cbor:",omitempty"`
	// LastTurn and Last are the turn and the fate of the run that a new one would take over from.
	LastTurn int  `cbor:",omitempty"`
	Last     Fate `cbor:",omitempty"`
	// Census asks instead for the gate's own latest run of the key, and for a list of all the keys that it has runs of.
	Census bool `cbor:",omitempty"`
}

// Claimed is a registrar's vote. It gives the pointer that the key has after a Claim, if any.
type Claimed struct {
	Pointer *Pointer `cbor:",omitempty"`
	// Wait forbids a new run for now. Shared says that more than one client has sent the key.
	Wait   bool `cbor:",omitempty"`
	Shared bool `cbor:",omitempty"`
	// Away is set by a gate that routers may have passed over within RememberS.
	Away bool `cbor:",omitempty"`
	// Unsure is set by a gate that started within RememberS, and so may have lost an earlier pointer for the key. UpS is its age.
	Unsure bool    `cbor:",omitempty"`
	UpS    float64 `cbor:",omitempty"`
	// In a census, RunAgeS is the time since Pointer's run began, and Keys has all of the gate's if Listed is set.
	RunAgeS float64 `cbor:",omitempty"`
	Listed  bool    `cbor:",omitempty"`
	Keys    []Mark  `cbor:",omitempty"`
}
