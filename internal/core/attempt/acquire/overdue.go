package acquire

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// overdueCounts is what the instances that have refused in a search said of their answers that fail to end.
// Each has too few answers to show a change in time, so the search tells each of the others'.
type overdueCounts []overdueCount

type overdueCount struct {
	admit.Overdue
	instance *plan.Instance
}

// note keeps only an instance's latest word, since a search may ask it twice.
func (c *overdueCounts) note(from *place.Candidate, overdue admit.Overdue) {
	instance := &from.Member.Instances[from.Index]
	*c = slices.DeleteFunc(*c, func(count overdueCount) bool { return count.instance == instance })
	if overdue.Usual > 0 {
		*c = append(*c, overdueCount{overdue, instance})
	}
}

// ofPeers sums the counts of the other instances in a candidate's pool.
func (c *overdueCounts) ofPeers(candidate *place.Candidate) (peers admit.Overdue) {
	own := &candidate.Member.Instances[candidate.Index]
	for _, count := range *c {
		if count.instance != own && count.instance.Pool == own.Pool {
			peers = peers.Plus(count.Overdue)
		}
	}
	return peers
}
