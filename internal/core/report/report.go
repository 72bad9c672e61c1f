// Package report defines what gates and routers tell the leading controller
// each plan.PeriodS. A lost report costs a few samples and nothing else.
//
// On the wire a field goes by its number, which must never be given to another.
package report

import (
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Gate is one machine's state.
type Gate struct {
	Name        string       `cbor:"1,keyasint,omitempty"`
	PlanVersion plan.Version `cbor:"2,keyasint,omitempty"`
	// Instances are in the order that the gate declared them.
	Instances []Instance `cbor:"3,keyasint,omitempty"`
	// PastW is the sum of their ModelW in each past second, the latest first. Only a gate that has lacked plans sends it.
	PastW []float32 `cbor:"4,keyasint,omitempty"`
	// HostUpS is the time since its host booted, while a baseline could reach back that far, and otherwise 0.
	HostUpS float32 `cbor:"5,keyasint,omitempty"`
	// Unled is sent by a gate that lacks a leader's plans, or did a moment ago.
	Unled *Unled `cbor:"15,keyasint,omitempty"`
	// TurnAgoS is how long ago it first held a plan for the present command from the present leader, or 0 after a while.
	TurnAgoS float32 `cbor:"70,keyasint,omitempty"`
}

// Unled is what a gate goes by while no leader's plans arrive.
type Unled struct {
	// Version and Digest are those of the plan that it holds.
	Version plan.Version `cbor:"1,keyasint,omitempty"`
	Digest  uint64       `cbor:"2,keyasint,omitempty"`
	// Starts are those in that plan's schedule whose time has come.
	Starts []plan.Start `cbor:"3,keyasint,omitempty"`
	// MadeAtMS is the site's time when that plan was made, in Unix milliseconds, and AgeS the time since.
	MadeAtMS int64   `cbor:"4,keyasint,omitempty"`
	AgeS     float64 `cbor:"5,keyasint,omitempty"`
	// Marks are that plan's.
	Marks plan.Marks `cbor:"6,keyasint,omitempty"`
}

// Instance is one engine's state, and what happened on it since the last report.
type Instance struct {
	// Up is false when the engine is unhealthy, serves the wrong model, or its gate is stopping.
	Up   bool      `cbor:"1,keyasint,omitempty"`
	Load plan.Load `cbor:"2,keyasint,omitempty"`
	// Running has an entry for each sequence, so a request with several choices has several.
	Running []Answer `cbor:"3,keyasint,omitempty"`
	// Foreign counts requests that reached the engine around its gate.
	Foreign int `cbor:"4,keyasint,omitempty"`
	// ModelW is the profile's power for the load since the last report.
	ModelW float32 `cbor:"5,keyasint,omitempty"`
	// MeasuredW is the accelerators' own reading, or 0 when there is no fresh one.
	MeasuredW float32 `cbor:"6,keyasint,omitempty"`
	// Slowdown is observed step time over the profile's.
	Slowdown float32    `cbor:"7,keyasint,omitempty"`
	Started  []Started  `cbor:"8,keyasint,omitempty"`
	Finished []Finished `cbor:"9,keyasint,omitempty"`
	// Grown tells of running answers that have grown by a good deal.
	Grown []estimate.Growth `cbor:"10,keyasint,omitempty"`
	// KVTokens is the KV memory in use.
	KVTokens uint32 `cbor:"11,keyasint,omitempty"`
	// Numbers 20 and 21 were release 0.7.0's.

	// ExtraRunning counts the entries of Running that are not their request's first.
	ExtraRunning uint32 `cbor:"22,keyasint,omitempty"`
	// StartedSequences and FinishedSequences go with the entries of Started and Finished.
	StartedSequences  Sequences `cbor:"23,keyasint,omitempty"`
	FinishedSequences Sequences `cbor:"24,keyasint,omitempty"`
	// Hung is set while the engine is down for making no tokens. It may still draw a busy one's power.
	Hung bool `cbor:"25,keyasint,omitempty"`
	// Only a group gives these: the work of the prompts that it has begun, by its profile, and the time for which they hold it up.
	PromptS  float32 `cbor:"26,keyasint,omitempty"`
	StalledS float32 `cbor:"27,keyasint,omitempty"`
	// HandedTokens counts the uncached prompt tokens in Started that prefill workers have read.
	HandedTokens uint32 `cbor:"28,keyasint,omitempty"`
	// Unread takes back parts of what earlier reports have Started.
	Unread []Unread `cbor:"29,keyasint,omitempty"`
	// Host is the same for all gates on one host. It is 0 if the config or an exporter names all of this gate's accelerators.
	// MayShare is set if nothing rules out that this engine uses another's accelerators unseen.
	Host     uint32 `cbor:"40,keyasint,omitempty"`
	MayShare bool   `cbor:"41,keyasint,omitempty"`
	// Untested is set while an engine has yet to pass its gate's tests, which a cut puts off. It may be up, and yet hang.
	Untested bool `cbor:"42,keyasint,omitempty"`
	// Cleared, unless 0, is the revision of the rests by which its gate takes no work, has none, and has passed on what it keeps.
	Cleared uint64 `cbor:"71,keyasint,omitempty"`
	// Holder is given now and then while a command has closed the instance and it has work, and once when that has ended.
	Holder *Holder `cbor:"72,keyasint,omitempty"`

	// Admitted counts the requests that were committed since the last report, and Declined the proposals that found no room.
	Admitted uint32 `cbor:"12,keyasint,omitempty"`
	Declined uint32 `cbor:"13,keyasint,omitempty"`
	// RoomTokens, Crowding and SlackS are plan.Room's.
	RoomTokens plan.Rough `cbor:"14,keyasint,omitempty"`
	Crowding   float32    `cbor:"15,keyasint,omitempty"`
	SlackS     float32    `cbor:"16,keyasint,omitempty"`
	// ReadingS is the prompt work that the engine has yet to do.
	ReadingS float32 `cbor:"17,keyasint,omitempty"`
	// LoadingS, unless 0, is how much longer the engine should make no steps, since all its requests wait for their contexts from a tier.
	LoadingS float32 `cbor:"44,keyasint,omitempty"`
	// Tied counts the running requests whose Context is.
	Tied uint32 `cbor:"18,keyasint,omitempty"`
	// StartedContexts goes with the entries of Started.
	StartedContexts Contexts  `cbor:"19,keyasint,omitempty"`
	Fetched         []Fetched `cbor:"43,keyasint,omitempty"`
}

// Holder is the answer that has run longest on an instance, with its tokens so far. A router of 0.7.0 gives no APIKey.
type Holder struct {
	APIKey    string  `cbor:"1,keyasint,omitempty"`
	RequestID string  `cbor:"2,keyasint,omitempty"`
	Tokens    uint32  `cbor:"3,keyasint,omitempty"`
	AgeS      float32 `cbor:"4,keyasint,omitempty"`
}

// Requests counts those that are running.
func (i *Instance) Requests() int { return len(i.Running) - int(i.ExtraRunning) }

// Sequences says how many each request of a list has. Those past its end have one, so it is usually empty.
type Sequences []uint32

// With adds the count of a request that comes after all that it has.
func (s Sequences) With(at, count int) Sequences {
	if count == 1 {
		return s
	}
	for len(s) < at {
		s = append(s, 1)
	}
	return append(s, uint32(count))
}

// Of is one request's count.
func (s Sequences) Of(at int) int {
	if at < len(s) {
		return int(s[at])
	}
	return 1
}

// Flow is a class and a tier: requests that are placed alike and drain alike.
type Flow uint16

// FlowOf returns the flow of a class's requests of one tier.
func FlowOf(class fleet.ClassID, tier estimate.Tier) Flow {
	return Flow(class)<<4 | Flow(min(tier, estimate.TierCount-1))
}

// Class is the flow's class.
func (f Flow) Class() fleet.ClassID { return fleet.ClassID(f >> 4) }

// Tier is the flow's tier, or the least of them if it Waits.
func (f Flow) Tier() estimate.Tier {
	if f.Waits() {
		return waitingTiers[f&15-estimate.TierCount]
	}
	return estimate.Tier(f & 15)
}

// Answer is a running sequence: its flow, and its tokens so far.
type Answer uint32

const answerTokenBits = 20

// AnswerOf packs a running sequence.
func AnswerOf(flow Flow, tokens int) Answer {
	return Answer(flow)<<answerTokenBits | Answer(min(tokens, 1<<answerTokenBits-1))
}

// Flow is the answer's flow.
func (a Answer) Flow() Flow { return Flow(a >> answerTokenBits) }

// Tokens is the answer's length so far.
func (a Answer) Tokens() uint32 { return uint32(a) & (1<<answerTokenBits - 1) }

// Started is a new request. Recoveries are left out.
type Started struct {
	_    struct{} `cbor:",toarray"`
	Flow Flow
	// PromptTokens is the likely count over all its sequences, of which CachedTokens are likely to come from the engine's cache.
	PromptTokens, CachedTokens uint32
	// MissedTokens more were lately on another instance. A balancer that always sends turns back would not prefill them.
	MissedTokens uint32
	// Answer is what its kind's answers are like.
	Answer estimate.Means
	// Overflow is set when the request found no room in the open set.
	Overflow bool
	// Kept is set for a long context that is likely to return.
	Kept bool
	// Solo is set when it was sent to fill a vacancy, and Home when to its conversation's instance.
	Solo, Home bool
	// Flexible is set when its class lists several pools, and Moved when this is not the first.
	Flexible, Moved bool
	// NeverDowngrade is set if its key keeps it in the first.
	NeverDowngrade bool
}

// Unread is a request that ended before all of its prompt had been read.
type Unread struct {
	_ struct{} `cbor:",toarray"`
	// Told is what was reported of it, ToldMS ago. The last Tokens of that prompt were never read.
	Told           Started
	ToldMS, Tokens uint32
}

// Finished is an answer that ran to its end, or that its client stopped.
type Finished struct {
	_    struct{} `cbor:",toarray"`
	Flow Flow
	// Growth ends at the answer's length.
	Growth                 estimate.Growth
	FirstTokenS, PerTokenS float32
	// StepS is the mean time of its engine's steps while it ran, by the profile. Unlike PerTokenS, no delay in reading it adds to that.
	StepS float32
	Late  bool
}

// Router is one router's state, and what it did since its last report.
type Router struct {
	Name        string                     `cbor:"1,keyasint,omitempty"`
	PlanVersion plan.Version               `cbor:"2,keyasint,omitempty"`
	Accepted    uint32                     `cbor:"3,keyasint,omitempty"`
	Refused     [fleet.RefusalCount]uint32 `cbor:"4,keyasint,omitempty"`
	// SilentGates counts the gates that give it no reply, not even a refused connection.
	SilentGates uint32 `cbor:"5,keyasint,omitempty"`
	// Late counts the answers that missed a target at their clients.
	Late uint32 `cbor:"6,keyasint,omitempty"`
	// Served has the answers that ended, by the name of their class.
	Served map[string]Served `cbor:"30,keyasint,omitempty"`
	// QueueS is the longest wait in the router's own network while it is congested, and otherwise 0.
	QueueS float32 `cbor:"7,keyasint,omitempty"`
	// Left is set in its last reports, after a clean stop. The leader makes such a report for a router that it drops.
	Left bool `cbor:"40,keyasint,omitempty"`
	// Starts are those whose time has come in a plan that it read from its disk.
	Starts []plan.Start `cbor:"15,keyasint,omitempty"`
	// Unled names its last plan, be that only on its disk, while it lacks plans and for a moment after.
	Unled *Unled `cbor:"16,keyasint,omitempty"`
	// Waiting is nil if no request that can wait has come lately.
	Waiting *Waiting `cbor:"60,keyasint,omitempty"`
	// Fleet is nil at a site with no peers.
	Fleet *Fleet `cbor:"50,keyasint,omitempty"`
	// TurnAgoS is as in Gate.
	TurnAgoS float32 `cbor:"70,keyasint,omitempty"`
}
