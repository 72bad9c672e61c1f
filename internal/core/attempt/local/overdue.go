package local

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A router keeps the latest mostOverdueCounts, for overdueCountS each.
const mostOverdueCounts, overdueCountS = 32, 1.0

// OverdueCounts is what the instances that have lately declined said of their answers that fail to end, the oldest first.
// Each has too few answers to show a change in time, so proposals tell each of the others'. The router's searches share the counts,
// since one search passes over most instances that lack room, and asks others at once.
type OverdueCounts []overdueCount

type overdueCount struct {
	admit.Overdue
	instance *plan.Instance
	atS      float64
}

// Note keeps only an instance's latest word.
func (c *OverdueCounts) Note(nowS float64, from *place.Candidate, overdue admit.Overdue) {
	instance := &from.Member.Instances[from.Index]
	*c = slices.DeleteFunc(*c, func(count overdueCount) bool { return count.instance == instance })
	if overdue.Usual > 0 {
		*c = append(slices.Delete(*c, 0, max(len(*c)+1-mostOverdueCounts, 0)), overdueCount{overdue, instance, nowS})
	}
}

// OfPeers sums the counts of the other instances in a candidate's pool.
func (c *OverdueCounts) OfPeers(nowS float64, candidate *place.Candidate) (peers admit.Overdue) {
	own := &candidate.Member.Instances[candidate.Index]
	for _, count := range *c {
		if nowS < count.atS+overdueCountS && count.instance != own && count.instance.Pool == own.Pool {
			peers = peers.Plus(count.Overdue)
		}
	}
	return peers
}
