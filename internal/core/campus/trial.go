package campus

import (
	"os"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// The trial's switches. TRY_WHOLE places on every gate, and dials on demand. TRY_CELLS gives each router one of the site's disjoint
// cells, and TRY_FORWARD also sends each conversation to a router of its cell. TRY_NOLOAN borrows nothing.
var (
	TryWhole   = os.Getenv("TRY_WHOLE") != ""
	TryCells   = os.Getenv("TRY_CELLS") != ""
	TryForward = os.Getenv("TRY_FORWARD") != ""
	TryNoLoan  = os.Getenv("TRY_NOLOAN") != ""
	// NextRouter is the index of the router that is being made.
	NextRouter int
	cells      = map[uint64]int{}
)

// Cells counts them.
func (x *Index) Cells() int { return (len(x.members) + WindowGates - 1) / WindowGates }

func (x *Index) cell(salt uint64) (window []*plan.Member) {
	if _, known := cells[salt]; !known {
		cells[salt] = NextRouter % x.Cells()
	}
	for at, member := range x.members {
		if at%x.Cells() == cells[salt] {
			window = append(window, member)
		}
	}
	return window
}
