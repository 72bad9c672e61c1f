package report

import "github.com/ebbgate/ebbgate/internal/core/plan"

// MostUnreached keeps a router's report small.
const MostUnreached = 256

// About is what a node says of its own process, about once a second.
type About struct {
	// Config is a digest of the config that it last accepted.
	Config string `cbor:"1,keyasint,omitempty"`
	// Keys is a digest of the API keys that it has in force, if it has any use for them.
	Keys string `cbor:"7,keyasint,omitempty"`
	// LedgerRoster is set by every gate and router after release 0.5.0.
	LedgerRoster bool `cbor:"80,keyasint,omitempty"`
	// Problems are for an operator to mend, such as a config file that it refused.
	Problems []string `cbor:"2,keyasint,omitempty"`

	// Unreached names up to MostUnreached working gates that a router cannot reach. ReachesNone is set if it reaches no other either.
	Unreached   []string `cbor:"20,keyasint,omitempty"`
	ReachesNone bool     `cbor:"21,keyasint,omitempty"`

	// Lost is set while a router follows an older roster than one that it has had.
	Lost *plan.Lost `cbor:"31,keyasint,omitempty"`
	// Roster is the latest that a router has, or that routers have named to a gate.
	Roster plan.Edition `cbor:"32,keyasint,omitzero"`
	// Ended has the Boot of each plan.Router in that roster which a router knows to have ended, and Inherited of those whose seals it has.
	Ended     []uint64 `cbor:"61,keyasint,omitempty"`
	Inherited []uint64 `cbor:"63,keyasint,omitempty"`
	// Reminded is what attempt.Router says of that.
	Reminded uint64 `cbor:"39,keyasint,omitempty"`

	// The rest are a gate's. Answers counts those that it is running or sending.
	Answers int `cbor:"3,keyasint,omitempty"`
	// Enrolled is set if it joined with a token. Once such a gate has drained, it is not expected back.
	Enrolled  bool `cbor:"4,keyasint,omitempty"`
	Stopping  bool `cbor:"5,keyasint,omitempty"`
	Observing bool `cbor:"6,keyasint,omitempty"`
	// Keeps is set while it may have the only copy of a finished answer.
	Keeps bool `cbor:"71,keyasint,omitempty"`
	// Unpassed, Heirs and Began are its plan.Will. It has the first two once it has handed over.
	Unpassed string      `cbor:"30,keyasint,omitempty"`
	Heirs    string      `cbor:"35,keyasint,omitempty"`
	Began    plan.Memory `cbor:"62,keyasint,omitempty"`
	// Whole is its memory in place of Began, once that has had no gap for as long as a seal lasts.
	Whole plan.Memory `cbor:"64,keyasint,omitempty"`
	// Vacated is the address of an earlier process whose own diary it has taken over.
	Vacated string `cbor:"34,keyasint,omitempty"`
}

// Node is what the leader last heard from a gate, a router or another controller.
type Node struct {
	About
	Name    string
	Gate    bool
	Router  bool
	SilentS float64
}
