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

// RunID names one attempt at an answer, from its hold to its end. It is random.
type RunID uint64

// Model says what an instance serves.
type Model struct {
	Pool     fleet.Pool
	Name     string
	Revision string
}

// Offer asks a gate to hold room on one instance. It starts no work.
type Offer struct {
	admit.Offer
	// Index is the instance's position among the gate's.
	Index int
	// Only, if set, is the one model that may serve the request.
	Only *Model `cbor:",omitempty"`
	// Adapter, if set, is the LoRA adapter to run it with.
	Adapter string `cbor:",omitempty"`
	// Key and Digest are those of a request with an idempotency key.
	Key    Key
	Digest uint64 `cbor:",omitempty"`
	// BodyBytes is the size of the body that a commit would bring, and of the reply if that can be foreseen.
	BodyBytes int `cbor:",omitempty"`
}

// Suits reports whether an instance has the weights that the offer asks for. The router's roster may be out of date.
func (o *Offer) Suits(in *plan.Instance) bool {
	return (o.Only == nil || *o.Only == Model{Pool: in.Pool, Name: in.Model, Revision: in.Revision}) &&
		(o.Adapter == "" || slices.Contains(in.Adapters, o.Adapter))
}

// Reply answers an Offer.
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
}

// Claim stores Pointer under Key, unless another is there that is not among
// Replaces. Without a Pointer it only reads.
type Claim struct {
	Key      Key
	Pointer  *Pointer `cbor:",omitempty"`
	Replaces []RunID  `cbor:",omitempty"`
	// Census asks instead for the gate's own latest run of the key, and for a list of all the keys that it has runs of.
	Census bool `cbor:",omitempty"`
}

// Wins reports whether a home that has current, or nil, stores the claim's pointer.
func (c *Claim) Wins(current *Pointer) bool {
	return c.Pointer != nil && (current == nil || current.Run == c.Pointer.Run || slices.Contains(c.Replaces, current.Run))
}

const (
	// ReclaimS is how often a router repeats the claim of an answer that is still running.
	ReclaimS = 60.0
	// RememberS is how long a home keeps a pointer after its last claim.
	RememberS = 180.0
)

// Claimed gives the pointer that the key has after a Claim, if any.
type Claimed struct {
	Pointer *Pointer `cbor:",omitempty"`
	// Unsure is set by a gate that started within RememberS, and so may have lost an earlier pointer for the key. UpS is its age.
	Unsure bool    `cbor:",omitempty"`
	UpS    float64 `cbor:",omitempty"`
	// In a census, RunAgeS is the time since Pointer's run began, and Keys has all of the gate's if Listed is set.
	RunAgeS float64 `cbor:",omitempty"`
	Listed  bool    `cbor:",omitempty"`
	Keys    []Mark  `cbor:",omitempty"`
}

// Vote is the reply of a home that has run for upS, and has the pointer or nil.
func Vote(pointer *Pointer, upS float64) *Claimed {
	if upS >= RememberS {
		return &Claimed{Pointer: pointer}
	}
	return &Claimed{Pointer: pointer, Unsure: true, UpS: upS}
}
