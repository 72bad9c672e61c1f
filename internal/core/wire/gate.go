package wire

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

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
	// Reasoned is set if the answer so far has reasoning and then text, so that its engine must be given both.
	Reasoned bool `cbor:",omitempty"`
	// Adapter, if set, is the LoRA adapter to run it with.
	Adapter string `cbor:",omitempty"`
	// Key and Digest are those of a request with an idempotency key.
	Key    Key
	Digest uint64 `cbor:",omitempty"`
	// Gateway is set with Key if that is a tenant's, and stands for its gateway's API key.
	Gateway uint32 `cbor:",omitempty"`
	// Run, if set, is the id that another site has recorded for the run.
	Run RunID `cbor:",omitempty"`
	// Unstreamed goes with Workers, since such a request can use one only if its decoder has a prefix cache.
	Unstreamed bool `cbor:",omitempty"`
	// BodyBytes is the size of the body that a commit would bring, and of the reply if that can be foreseen.
	BodyBytes int `cbor:",omitempty"`
	// FirmBytes is the part of that for which the request cannot start without room. The rest is a guess at a stream's length.
	FirmBytes int `cbor:",omitempty"`
	// Notices says that the router can read notices of room on this link.
	Notices bool `cbor:",omitempty"`
	// Fence goes with Prefill. A decoder is out until it hears from this worker, so even one that has shown no connector is tried.
	Fence bool `cbor:",omitempty"`
}

// Suits reports whether an instance has the weights that the proposal asks for. The router's roster may be out of date.
func (o *Proposal) Suits(in *plan.Instance) bool {
	if o.Adapter != "" && !slices.Contains(in.Adapters, o.Adapter) {
		return false
	}
	return o.Only == nil || o.Only.Pool == in.Pool && o.Only.Name == in.Model && (o.AnyRevision || fleet.Continues(o.Only.Revision, in.RevisionFor(o.Adapter)))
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
	// RoomTokens is the instance's room, after this proposal. Notice says that no other router has been told of it.
	RoomTokens plan.Rough `cbor:",omitempty"`
	Notice     bool       `cbor:",omitempty"`
	// Wakes says that the plan has closed the instance, and that this is its only work.
	Wakes bool `cbor:",omitempty"`
	// Overdue comes with a refusal, and counts the instance's answers that should have ended by now.
	Overdue admit.Overdue `cbor:",omitzero"`
	// HandoverS, if set, asks for a prefill worker to read the prompt. It is the time from that worker's reply to the first token.
	HandoverS float64 `cbor:",omitempty"`
	Load      plan.Load
	Run       RunID
	Model     Model
	Loss      reach.LossReport
}

// GateOf says how to reach a member of the roster.
func GateOf(member *plan.Member) reach.Gate {
	return reach.Gate{Name: member.Name, HostPort: member.Address}
}

// Decoder names an instance by its gate, and its position among that gate's instances.
type Decoder struct {
	Gate  string
	Index int
}

// Pointer says where a run is.
type Pointer struct {
	// Site is empty for this one. Of a peer's gate only the name is known, once the peer has given it.
	Site  string
	Gate  reach.Gate
	Run   RunID
	Model Model
}

// Attach asks a gate for the rest of a run that another stream started.
type Attach struct {
	Run RunID
	// Key and Digest must be those of the run's own request.
	Key    Key
	Digest uint64 `cbor:",omitempty"`
	// Mark, which the shell fills in, is how much of the answer the client has.
	Mark string
	// Yields asks to join a run that is not whole only if nobody has read it for GraceS.
	Yields bool    `cbor:",omitempty"`
	GraceS float64 `cbor:",omitempty"`
	// Reader, if set, names a request of a caller's key. If it joins a run that is not whole, the gate closes the run's other streams.
	Reader uint64 `cbor:",omitempty"`
	// Again is set if that request was reading the run until its stream broke.
	Again bool `cbor:",omitempty"`
	// WantsUsage, which the shell fills in, is as in a commit.
	WantsUsage bool `cbor:",omitempty"`
}

// Streamer is the last Reader to have joined a run. It is zero while the request that started the run has it.
type Streamer struct {
	Reader uint64
	// Yielded is set if it joined only because nobody was reading. It gives way to the earlier reader, unless it may have moved the answer.
	Yielded bool
}

// Supersedes reports whether the request that asks has lost its turn to stream. reading says whether the run has a reader.
func (s Streamer) Supersedes(asked *Attach, reading bool) bool {
	return asked.Again && s.Reader != 0 && s.Reader != asked.Reader && (!s.Yielded || !reading)
}

// Attached answers an Attach. Events follow only if the run is Joined.
type Attached struct {
	Fate   Fate
	Model  Model  `cbor:",omitzero"`
	Extent Extent `cbor:",omitzero"`
}

// Extent is how far a run had come when it was Joined.
type Extent struct {
	Tokens int
	Whole  bool
}

// Fate is what a request has found of a run.
type Fate uint8

// The fates. The numbers are sent between nodes.
const (
	// Joined is for a run that gives the client the rest of what it has written, and then any failure.
	Joined Fate = 1
	// Void is for one that never started, or has expired.
	Void Fate = 2
	// Diverged is for one that has written other text than the client has.
	Diverged Fate = 4
	// Lost is for one that its gate may have had before a recent restart, and Silent for one whose gate cannot be reached.
	Lost   Fate = 5
	Silent Fate = 6
	// Held is for one that another request is reading, if the Attach yields to that request or has other text.
	Held Fate = 7
	// OtherBody is for one of the same key and another Digest.
	OtherBody Fate = 8
)

// Absent reports whether the gate has not shown that it has the run, so that another may.
func (f Fate) Absent() bool { return f == Void || f == Lost || f == Silent }
