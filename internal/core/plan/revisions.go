package plan

import "github.com/ebbgate/ebbgate/internal/core/fleet"

// Revisions divides the requests of a pool that has canaries.
type Revisions struct {
	Weights fleet.Weights
	// Main is the place in Weights of the revision whose instances have the pool's lanes. It takes what the others cannot.
	// Those are the canaries: each spreads its requests over its Open instances.
	Main int
}
