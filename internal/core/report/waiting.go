package report

import (
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Waiting is a router's demand for work that can wait. Gates see only the part of it that has started.
// It is a state and not a count, so a lost report loses nothing.
type Waiting struct {
	// Arriving is what has lately come each second, and Backlog what waits now.
	Arriving []Arrivals `cbor:"1,keyasint,omitempty"`
	Backlog  []Arrivals `cbor:"2,keyasint,omitempty"`
	// LongestS is the age of the oldest request that is first in its key's line.
	LongestS float32 `cbor:"3,keyasint,omitempty"`
	// FromCut is set if the backlog has lasted since a command held the site back. Starting it all at once would be a rebound.
	FromCut bool `cbor:"4,keyasint,omitempty"`
}

// Add counts in a share of other requests.
func (a *Arrivals) Add(other *Arrivals, share float32) {
	a.Requests += share * other.Requests
	a.PromptTokens += share * other.PromptTokens
	a.PrefillTokens += share * other.PrefillTokens
	a.Positions += share * other.Positions
	a.AnswerTokens += share * other.AnswerTokens
	a.KVReads += share * other.KVReads
}

// Cost is the requests' plan.Cost.
func (a *Arrivals) Cost() float64 {
	return plan.Cost(float64(a.PrefillTokens), float64(a.AnswerTokens))
}

// Flow is that of the requests, given their class's number.
func (a *Arrivals) Flow(class fleet.ClassID) Flow { return FlowFor(class, a.Tier, a.Waits) }

// Work that can wait has flows of its own, so that its rate and its lengths are known apart. They use the three
// numbers of a class that are no tier's, and each has the tiers from its entry here to the next.
var waitingTiers = [...]estimate.Tier{0, 1, 7}

// FlowFor is FlowOf for requests that may be able to wait.
func FlowFor(class fleet.ClassID, tier estimate.Tier, waits bool) Flow {
	if !waits {
		return FlowOf(class, tier)
	}
	at := len(waitingTiers) - 1
	for waitingTiers[at] > tier {
		at--
	}
	return Flow(estimate.TierCount + at).In(class)
}

// Waits reports whether the flow's requests can wait.
func (f Flow) Waits() bool { return f&15 >= estimate.TierCount }

// Brisk reports whether the flow's requests can wait, and nearly all end by a cut's deadline.
func (f Flow) Brisk() bool { return f&15 == estimate.TierCount }

// In is the same flow of another class.
func (f Flow) In(class fleet.ClassID) Flow { return Flow(class)<<4 | f&15 }
