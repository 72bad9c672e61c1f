package report

// MostUnreached keeps a router's report small.
const MostUnreached = 256

// About is what a node says of its own process, about once a second.
type About struct {
	// Config is a digest of the config that it last accepted.
	Config string `cbor:"1,keyasint,omitempty"`
	// Keys is a digest of the API keys that it has in force, if it has any use for them.
	Keys string `cbor:"7,keyasint,omitempty"`
	// LedgerRoster is always set. A controller of 0.7.0 refuses callers' idempotency keys while it hears a router without it.
	LedgerRoster bool `cbor:"80,keyasint,omitempty"`
	// Revoked has the Unix second at which each join token that it knows to be revoked was.
	Revoked map[string]int64 `cbor:"83,keyasint,omitempty"`
	// Problems are for an operator to mend, such as a config file that it refused.
	Problems []string `cbor:"2,keyasint,omitempty"`

	// Unreached names up to MostUnreached working gates that a router cannot reach. ReachesNone is set if it reaches no other either.
	Unreached   []string `cbor:"20,keyasint,omitempty"`
	ReachesNone bool     `cbor:"21,keyasint,omitempty"`

	// PeerAddress is where a router takes other sites' requests, while it does.
	PeerAddress string `cbor:"90,keyasint,omitempty"`

	// Enrolled is set if it joined with a token.
	Enrolled bool `cbor:"4,keyasint,omitempty"`
	// Answers counts those that a gate is running or sending. A node that is Stopping and has none leaves the roster.
	Stopping bool `cbor:"5,keyasint,omitempty"`
	Answers  int  `cbor:"3,keyasint,omitempty"`

	// The rest are a gate's.
	Observing bool `cbor:"6,keyasint,omitempty"`
	// Keeps is set while it may have the only copy of a finished answer.
	Keeps bool `cbor:"71,keyasint,omitempty"`
}

// Node is what the leader last heard from a gate, a router or another controller.
type Node struct {
	About
	Name    string
	Gate    bool
	Router  bool
	SilentS float64
}
