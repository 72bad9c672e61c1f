package place

import (
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// No node knows the queues on a shared tier's links, so a router allows for the longest that is usual. When many agents' tool calls
// return together, they grow before any report could show it. Each router then goes by its own part of that burst.
// See journal/jams-on-a-tiers-links.md.

const (
	// queueTokens is the most that is usually ahead of a load on its two links: about two of the longest contexts.
	// Between two machines that are both full, up to worstQueueTokens may pass it.
	queueTokens, worstQueueTokens = 220_000, 500_000
	// Over slow links only the longest contexts cross, so a load also allows for queueLoads of its own length.
	queueLoads = 5
	// Contexts leave the machines that are packed, whose links are used packedUse times as much as the mean, up to mostUse.
	packedUse, mostUse = 2, 0.8
	// A load is allowed burstFactor times such a link's queue, since it needs two at once and some are far longer. That is fitted to drills.
	burstFactor = 6
	// A router averages its rate of long turns over turnsS.
	turnsS = 60.0
)

// links is what a router knows of those queues.
type links struct {
	// slowestTokenS is the most that any pool's token takes under plan.
	plan          *plan.Plan
	slowestTokenS float64
	// turns and spanS are fading sums of the router's long turns, and of the time in which they came. The last came at lastS.
	turns, spanS, lastS float64
	// A packed machine's link would have carried the loads of all the earlier ones by clearS, and needs turnS more for the last.
	clearS, turnS float64
}

// addTurn takes a long turn. It stands for so many at other routers that, at their usual rate, they use the links as the plan says.
func (l *links) addTurn(nowS float64, current *plan.Plan) {
	if l.turns > 0 {
		keep := numeric.Fade(nowS-l.lastS, turnsS)
		l.turns, l.spanS = keep*l.turns, keep*l.spanS+turnsS*(1-keep)
	}
	l.turns, l.lastS, l.clearS = l.turns+1, nowS, max(l.clearS+l.turnS, nowS)
	if current != nil {
		l.turnS = min(packedUse*float64(current.LinkUse), mostUse) * l.spanS / l.turns
	}
}

// waitS is the longest that a load of so many tokens is taken to wait. All pools' loads share the links, so it goes by the slowest tokens.
func (l *links) waitS(nowS float64, current *plan.Plan, far plan.Fetch, tokens int) float64 {
	if current != l.plan && current != nil {
		l.plan, l.slowestTokenS = current, 0
		for _, pool := range current.Pools {
			if pool.Prices != nil {
				l.slowestTokenS = max(l.slowestTokenS, float64(pool.Prices.Far.TokenS))
			}
		}
	}
	aheadTokens := min(max(queueLoads*tokens, queueTokens), worstQueueTokens)
	return max(l.slowestTokenS*float64(aheadTokens), far.LoadS(aheadTokens)) + burstFactor*max(l.clearS-nowS, 0)
}
