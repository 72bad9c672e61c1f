// Package detour keeps a gate or router in touch with the leader while its own stream is down. The node sends
// its reports to a neighbour, across a link between a router and a gate, and gets plans back the same way.
//
// Each node counts its hops from a working stream, and goes by way of the neighbour with the fewest.
package detour

import "github.com/ebbgate/ebbgate/internal/core/plan"

const (
	// MostHops bounds a detour, and so the life of a report that a changing route sends in a circle.
	MostHops = 4
	// NoWay is the hops of a node that gets no plans.
	NoWay = MostHops + 1
	// missedS is how long a plan, a report or an answer may take to follow the last one.
	// It leaves a node three more reports before the planner takes it for silent.
	missedS = 1.5 * plan.PeriodS
	// A node with no way tries so many neighbours in each period for plan.StaleS, and then one.
	askedAtFirst = 3
)

// Route is one node's way to the leader. Peer names a neighbour.
type Route[Peer comparable] struct {
	// Turn is the place among the neighbours at which the search goes on. Nodes should start at different ones.
	Turn int

	fedFromS, fedUntilS float64
	byStandIn           bool

	// via is followed until viaUntilS, and believed to have viaHops until a period before that.
	via       Peer
	viaHops   int
	viaUntilS float64
}

// Ask is one period's word to a neighbour, who answers with its hops and any newer plan.
type Ask[Peer any] struct {
	To Peer
	// Report says whether to enclose the node's report.
	Report bool
	// Follows also asks for the next plan, as soon as the neighbour has it.
	Follows bool
}

// Streamed takes the version of a plan that came on the node's own stream, and of the plan that it held before.
// unheardS is how long the other end had gone without a report, since a stream can fail in one direction.
func (r *Route[Peer]) Streamed(nowS float64, got, held plan.Version, unheardS float64) {
	if got.Compare(held) >= 0 && unheardS <= missedS {
		if nowS >= r.fedUntilS {
			r.fedFromS = nowS
		}
		r.fedUntilS, r.byStandIn, r.viaUntilS = nowS+missedS, got.Interim > 0, 0
	}
}

// Hops is what the node tells a neighbour that asks. A stream that has only just begun to work again does not count:
// after an election the neighbour's is about to, and a whole fleet's detours would hold up the new leader.
func (r *Route[Peer]) Hops(nowS float64) int {
	if nowS < r.fedFromS+missedS {
		return NoWay
	}
	return r.hops(nowS)
}

// hops is 0 while the node's own stream works.
func (r *Route[Peer]) hops(nowS float64) int {
	switch {
	case nowS < r.fedUntilS:
		return 0
	case nowS < r.viaUntilS-plan.PeriodS:
		return min(r.viaHops+1, NoWay)
	}
	return NoWay
}

// Via is the neighbour that takes this node's reports, and those that others give it. It is kept
// while it answers, even with no way of its own, so that a new leader's first plan has the whole fleet.
func (r *Route[Peer]) Via(nowS float64) (peer Peer, found bool) { return r.via, nowS < r.viaUntilS }

// Asks lists what goes out with a report. connected says whether any controller answers on the node's own stream.
func (r *Route[Peer]) Asks(nowS float64, connected bool, neighbours func() []Peer) (asks []Ask[Peer]) {
	hops := r.hops(nowS)
	via, follows := r.Via(nowS)
	if follows {
		asks = append(asks, Ask[Peer]{To: via, Report: true, Follows: true})
	}
	// A stand-in's nodes keep looking, since there may be a leader that it cannot hear.
	if hops < NoWay && (hops > 0 || !r.byStandIn) {
		return asks
	}
	all, count := neighbours(), 1
	if hops > 0 && nowS < max(r.fedUntilS, r.viaUntilS)+plan.StaleS {
		count = askedAtFirst
	}
	for tried := range min(count, len(all)) {
		r.Turn++
		if next := all[r.Turn%len(all)]; !follows || next != via {
			// A report is costly to check. One copy serves a leader that has yet to plan, and none is needed if a hub has it.
			asks = append(asks, Ask[Peer]{To: next, Report: !connected && !follows && tried == 0})
		}
	}
	return asks
}

// Answered takes a neighbour's hops. It reports whether the node now goes by that neighbour, and should ask it again at once.
func (r *Route[Peer]) Answered(nowS float64, peer Peer, hops int) (chosen bool) {
	via, follows := r.Via(nowS)
	chosen = hops+1 < r.hops(nowS)
	if chosen || follows && peer == via {
		r.via, r.viaHops, r.viaUntilS = peer, hops, nowS+missedS+plan.PeriodS
	}
	return chosen && (!follows || peer != via)
}
