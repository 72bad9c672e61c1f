package planner

import (
	"fmt"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// classWork has, for each scope and class, a fading sum of the work that may go there.
type classWork [scopeCount][fleet.MaxClasses]float64

func (w *classWork) add(class fleet.ClassID, where report.Whereabouts, workS float64) {
	anywhere := where == report.Movable || where == report.Left
	if anywhere {
		w[distant][class] += workS
	}
	if anywhere || where == report.InArea || where == report.LeftInArea {
		w[nearby][class] += workS
	}
}

func (w *classWork) fade(keep float64) {
	const forgottenS = 1e-4
	for in := range w {
		for class := range w[in] {
			if w[in][class] *= keep; w[in][class] < forgottenS {
				w[in][class] = 0
			}
		}
	}
}

// movableClasses lists those whose requests could lately have left a pool for a scope.
func (p *Planner) movableClasses(pool fleet.Pool, in scope) (classes []lease.Class) {
	totalS := 0.0
	for id, workS := range p.peers.classWork[in] {
		if workS > 0 && p.classes[id].Pools[0] == pool {
			classes = append(classes, lease.Class{Name: p.classes[id].Name, PerTokenMs: p.classes[id].PerTokenMs, Share: workS})
			totalS += workS
		}
	}
	for at := range classes {
		classes[at].Share /= totalS
	}
	return classes
}

// mismatch says, for a peer's operator, why this site's routers would decline some of a demand, and whether to grant it room.
// A rare class costs only a warning. Otherwise its first request could end a lease in the middle of a cut.
func (p *Planner) mismatch(demand *lease.Demand) (reason string, serves bool) {
	const rareShare = 0.05
	if own := p.modelsOf(demand.Pool); p.poolNamed(demand.Pool) == nil || !demand.Serves(own) {
		return fmt.Sprintf("its pool %s has %s, and this site's has %s", demand.Pool, listModels(own), listModels(demand.Models)), false
	}
	declinedShare := 0.0
	for _, theirs := range demand.Classes[:min(len(demand.Classes), fleet.MaxClasses)] {
		switch own := p.classes.Named(theirs.Name); {
		case own == nil || own.Pools[0] != demand.Pool:
			reason = fmt.Sprintf("it has no class %s whose first pool is %s", theirs.Name, demand.Pool)
		case own.PerTokenMs > theirs.PerTokenMs:
			reason = fmt.Sprintf("its class %s has a per_token_ms of %g, and this site's has %g", own.Name, own.PerTokenMs, theirs.PerTokenMs)
		default:
			continue
		}
		declinedShare += theirs.Share
	}
	return reason, declinedShare < rareShare
}
