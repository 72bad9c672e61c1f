package planner

import (
	"math/bits"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// workKind is what decides a request's lease.Terms.
type workKind struct {
	class   fleet.ClassID
	adapter string
	// mostTokens is rounded up to a power of two. It is 0 for no bound.
	mostTokens int
}

// classWork has, for each kind and scope, a fading sum of the work that may go there.
type classWork []kindWork

type kindWork struct {
	workKind
	workS [scopeCount]float64
}

func (w *classWork) add(class fleet.ClassID, a *report.Arrivals, workS float64) {
	anywhere := a.Where == report.Movable || a.Where == report.Left
	if !anywhere && a.Where != report.InArea && a.Where != report.LeftInArea {
		return
	}
	kind := workKind{class: class, adapter: a.Adapter}
	if a.MostTokens > 0 {
		kind.mostTokens = 1 << bits.Len32(a.MostTokens-1)
	}
	at := slices.IndexFunc(*w, func(known kindWork) bool { return known.workKind == kind })
	if at < 0 {
		at, *w = len(*w), append(*w, kindWork{workKind: kind})
	}
	(*w)[at].workS[distant] += boolShare(anywhere) * workS
	(*w)[at].workS[nearby] += workS
}

func (w *classWork) fade(keep float64) {
	const forgottenS = 1e-4
	for at := range *w {
		for in, workS := range (*w)[at].workS {
			(*w)[at].workS[in] = boolShare(keep*workS >= forgottenS) * keep * workS
		}
	}
	*w = slices.DeleteFunc(*w, func(kind kindWork) bool { return kind.workS[nearby] == 0 })
}

// demandOf gives the terms of the requests that could lately have left a pool for a scope.
func (p *Planner) demandOf(pool *pool, in scope) lease.Demand {
	wanted, totalS := p.leasePool(pool).Wanted(), 0.0
	demand := lease.Demand{Pool: pool.name, Models: lease.ModelsOf(wanted, "")}
	for _, kind := range p.peers.classWork {
		if class, workS := &p.classes[kind.class], kind.workS[in]; workS > 0 && class.Pools[0] == pool.name {
			demand.Add(lease.TermsOf(class, kind.adapter, kind.mostTokens, wanted), workS)
			totalS += workS
		}
	}
	for at := range demand.Classes {
		demand.Classes[at].Share /= totalS
	}
	return demand
}
