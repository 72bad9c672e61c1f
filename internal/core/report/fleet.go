package report

import (
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Fleet is what a router at a site with peers adds to its report. Gates cannot tell which requests could have left, and never see those that did.
type Fleet struct {
	Arrivals []Arrivals `cbor:"1,keyasint,omitempty"`
	// Links has an entry for each peer that the router can reach now.
	Links   []Link   `cbor:"2,keyasint,omitempty"`
	Charges []Charge `cbor:"3,keyasint,omitempty"`
	// Suspended names the peers that answer the router's pings, but whose links it does not yet trust with new requests.
	Suspended []string `cbor:"4,keyasint,omitempty"`
	// JustLost names the peers that have fallen silent so lately that their answers may be arriving.
	JustLost []string `cbor:"5,keyasint,omitempty"`
	// Unserved are the new requests that may leave, and have found no room at this site or are near the end of their wait.
	Unserved []Arrivals `cbor:"6,keyasint,omitempty"`
}

// Lease names the one that this site holds from a peer in a pool or, if Granted is set, the one that the peer holds here.
type Lease struct {
	Site    string     `cbor:"1,keyasint,omitempty"`
	Pool    fleet.Pool `cbor:"2,keyasint,omitempty"`
	Granted bool       `cbor:"3,keyasint,omitempty"`
}

// Charge is the work that a router has started under a lease since its last report, less what has been declined since.
type Charge struct {
	Lease Lease     `cbor:"1,keyasint"`
	Work  plan.Work `cbor:"2,keyasint"`
}

// Whereabouts says where a new request ran, and where it could have.
type Whereabouts uint8

// The whereabouts. The numbers are sent between nodes.
const (
	// Pinned requests may not leave the site. Movable ones may leave its area, but ran here.
	Pinned Whereabouts = iota
	Movable
	// Left is for movable ones that another site took, and Guest for those that came from another area.
	Left
	Guest
	// InArea and LeftInArea are Movable and Left, for requests that must stay in the area. Neighbour is Guest for a site of this area.
	InArea
	LeftInArea
	Neighbour
	WhereaboutsCount = iota
)

// Arrivals sums the new requests of one flow that have the same whereabouts.
type Arrivals struct {
	Class string        `cbor:"1,keyasint,omitempty"`
	Tier  estimate.Tier `cbor:"2,keyasint,omitempty"`
	Where Whereabouts   `cbor:"3,keyasint,omitempty"`
	// Kept is set for long contexts that are likely to return.
	Kept     bool    `cbor:"4,keyasint,omitempty"`
	Requests float32 `cbor:"5,keyasint,omitempty"`
	// TooLong is set for any other prompts that could not be read again within the recovery gap.
	TooLong bool `cbor:"11,keyasint,omitempty"`
	// Waits is set for requests that can wait.
	Waits bool `cbor:"20,keyasint,omitempty"`
	// Adapter is the one that they ask for. MostTokens bounds each prompt with its answer, and is 0 if one has no bound.
	Adapter    string `cbor:"21,keyasint,omitempty"`
	MostTokens uint32 `cbor:"22,keyasint,omitempty"`
	// These are expected from each request's kind, and are the same wherever it ran. Positions and KVReads are forecast.Load's.
	PromptTokens  float32 `cbor:"6,keyasint,omitempty"`
	PrefillTokens float32 `cbor:"7,keyasint,omitempty"`
	Positions     float32 `cbor:"8,keyasint,omitempty"`
	AnswerTokens  float32 `cbor:"9,keyasint,omitempty"`
	KVReads       float32 `cbor:"10,keyasint,omitempty"`
}

// Link is a router's connection to a peer.
type Link struct {
	Site       string  `cbor:"1,keyasint,omitempty"`
	RoundTripS float32 `cbor:"2,keyasint,omitempty"`
	// Taken and Declined count the peer's verdicts since the last report. One that never came counts as declined.
	Taken    uint32 `cbor:"3,keyasint,omitempty"`
	Declined uint32 `cbor:"4,keyasint,omitempty"`
}
