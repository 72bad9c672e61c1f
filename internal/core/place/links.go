package place

import (
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// No node knows the queue on a shared tier's links, so a router allows for the longest that is usual. When many agents' tool calls
// return together, the queue grows long before any report could show it. Each router then sees its own share of that burst.

const (
	// turnsS is how long a router averages its rate of long turns over.
	turnsS = 60.0
)

var (
	// queueTokens is the most that is usually ahead of a load on its two links: about two of the longest contexts.
	queueTokens = int(xQUEUE)
)

// links estimates the wait for them.
type links struct {
	// usualS is the wait for queueTokens under plan.
	plan   *plan.Plan
	usualS float64
	// turns and spanS are fading sums of the router's long turns, and of the time in which they came. The last came at lastS.
	turns, spanS, lastS float64
	// An average link would have carried the loads of all those but the last by clearS, and the last takes it turnS more.
	clearS, turnS float64
}

// addTurn takes a long turn. It stands for as many at other routers as make up the links' usual use.
func (l *links) addTurn(nowS float64, current *plan.Plan) {
	if l.turns > 0 {
		keep := numeric.Fade(nowS-l.lastS, turnsS)
		l.turns, l.spanS = keep*l.turns, keep*l.spanS+turnsS*(1-keep)
	}
	l.turns, l.lastS = l.turns+1, nowS
	l.clearS = max(l.clearS+l.turnS, nowS)
	if current != nil {
		l.turnS = float64(current.LinkUse) * l.spanS / l.turns
	}
}

// queueS goes by the pool with the slowest tokens, since all pools' loads share the links.
func (l *links) queueS(nowS float64, current *plan.Plan) float64 {
	if current != l.plan && current != nil {
		l.plan, l.usualS = current, 0
		for _, pool := range current.Pools {
			if pool.Prices != nil {
				l.usualS = max(l.usualS, float64(pool.Prices.Far.TokenS)*float64(queueTokens))
			}
		}
	}
	return l.usualS
}

// burstS is what a burst adds to the wait on the busiest links.
func (l *links) burstS(nowS float64) float64 {
	return xBURST * max(l.clearS-nowS-xFREE*l.turnS, 0)
}
