package planner

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/allocate"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// Neighbours are the peers in a site's own area. Power that moves between them is no cut, so:
//
//   - A site with a command sends them nothing.
//   - While one of them has a cut, the others take no more guests than they had. The guests that it turns away must leave the area.
//   - Their own work goes back to them in a cut, so its power is left out of the offer, and the cut goes that much deeper.

// nearbyStandbyShare of a site's work has room at its neighbours before any is needed. That takes the start of an overload.
// More would use up the room on which other areas' offers rest.
const nearbyStandbyShare = 0.1

// cutting reports whether a cut is in force or being released.
func (p *Planner) cutting() bool { return p.order != nil && !p.order.OnlyCeilings() }

// followNeighbours completes the latest estimate.
func (p *Planner) followNeighbours(nowS float64) {
	ps, site := &p.peers, &p.latest.Site
	if !p.cutting() {
		kw := 0.0
		for id, pool := range p.pools {
			kw += site.SettledGain * allocate.PackedKW(&pool.Pool, ps.Arrivals[id].sum(ps.SpanS, report.Neighbour))
		}
		// A fading mean of half a baseline's window has the same age as the window.
		numeric.Approach(&ps.NeighboursKW, kw, p.latest.ElapsedS, plan.DefaultBaselineS/2-arrivalsS)
	}
	site.NeighboursKW = ps.NeighboursKW
	numeric.Approach(&ps.GuestsKW, p.guestsKW(), p.latest.ElapsedS, plan.DefaultBaselineS/2-arrivalsS)

	if !ps.neighbourCuts(nowS) {
		for id := range ps.Arrivals {
			ps.Arrivals[id].GuestsBeforeCut = ps.Arrivals[id].sum(ps.SpanS, report.Guest, report.Neighbour)
		}
	}
}

func (ps *peers) neighbourCuts(nowS float64) bool {
	return slices.ContainsFunc(ps.others, func(other *peer) bool { return nowS < other.cutsUntilS && ps.scopeOf(other) == nearby })
}

// guestsKW gives those from other areas their share of each pool's power above idle. Power grows more slowly than load, so they add no more than that.
func (p *Planner) guestsKW() (kw float64) {
	for id, pool := range p.pools {
		arrivals := &p.peers.Arrivals[id]
		here := arrivals.sum(1, report.Pinned, report.Movable, report.InArea, report.Guest, report.Neighbour)
		share := numeric.Ratio(p.work(pool.name, arrivals.sum(1, report.Guest)), p.work(pool.name, here))
		kw += share * p.latest.Site.SettledGain * max(pool.draw.AcceleratorW-pool.IdleGain*pool.draw.IdleW, 0) / 1000
	}
	return kw
}
