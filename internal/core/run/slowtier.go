package run

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A load from a cache tier may queue for seconds and still be on time, and no gate can tell that from a tier that has slowed.
// So a load is given up only while the planner, which hears of them all, says that the tier is slow.

// FollowPlan takes the gate's latest plan, before a Tick.
func (in *Instance) FollowPlan(held plan.Held) { in.slowTier = held.SlowTier() }

// watchesLoads reports whether fresh gauges are needed, to tell a run that waits for its load from one that is being read.
func (in *Instance) watchesLoads() bool {
	return in.slowTier && slices.ContainsFunc(in.runs, func(r *Run) bool { return r.Ticket.WaitsForTier() })
}

// givesUpLoad reports whether a run must leave to be read elsewhere. One whose load has failed is being read already, and stays.
// So the engine must have passed it over, or show all such runs as waiting. A load can fail after it was passed over, so gauges that are
// current must show some run waiting now. A canary that waits behind the reading is no such run.
func (in *Instance) givesUpLoad(now Now, r *Run) bool {
	if !in.slowTier || r.state != Prefilling || !in.account.OutOfTimeToLoad(now.S, r.Ticket) {
		return false
	}
	unread := 0
	for _, other := range in.runs {
		if other.state == Prefilling && !other.Ticket.Decodes() {
			unread += int(other.sequences)
		}
	}
	servedS, waiting := in.queue.served[maxOvertakers-1], in.engine.OwnWaiting()
	if in.engine.CanarySentS() > servedS { // even one that has timed out may still be in the gauges
		waiting--
	}
	if in.engine.ShowsPrompts() && (waiting <= 0 || now.AwakeS > in.queue.scrapedS+enqueueS) {
		return false
	}
	return servedS > r.committedS || waiting >= unread
}
