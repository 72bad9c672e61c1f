package planner

import (
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// named is how a plan gives the moves between pools: by class, and as shares of the requests that may move and that no milder lever took.
func (p *Planner) named(moves forecast.Moves) (named plan.Moves) {
	for id, move := range moves {
		if move.Given == 0 {
			continue
		}
		flow := p.latest.Flows[id]
		class := p.classes[flow.ID.Class()].Name
		if named == nil {
			named = plan.Moves{}
		}
		byClass, known := named[class]
		if !known {
			byClass = plan.Move{To: p.pools[move.To].name, ByTier: make([]float32, estimate.TierCount)}
		}
		byClass.ByTier[flow.ID.Tier()] = float32(move.Given / (1 - flow.FixedShare) / (1 - move.Taken + move.Given))
		byClass.Share += move.Given * numeric.Ratio(flow.Arriving.Requests, p.classPerS(flow.ID))
		named[class] = byClass
	}
	return named
}

// classPerS is the rate of all requests of a flow's class.
func (p *Planner) classPerS(of report.Flow) (perS float64) {
	for tier := range estimate.Tier(estimate.TierCount) {
		if id := report.FlowOf(of.Class(), tier); int(id) < len(p.latest.Flows) && p.latest.Flows[id] != nil {
			perS += p.latest.Flows[id].Arriving.Requests
		}
	}
	return perS
}
