package planner

import (
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// takeBack weighs the answers that a pool could have running in other areas. It leaves out kept contexts, which have a cache to return to.
func (p *Planner) takeBack(pool *pool) lease.TakeBack {
	// This much of the recovery gap is left for reading, after a silent link has been given up and beside an instance's other steps.
	const readingS = 2.0
	if len(pool.Instances) == 0 {
		return lease.TakeBack{}
	}
	plain := poolArrivals{Plain: p.peers.Arrivals[pool.ID].Plain}
	heldTokens := plain.sum(p.peers.SpanS, report.Movable, report.Left).KVReads * pool.PackedS()
	if workers := float64(len(pool.workers.usable)); pool.HasWorkers() { // Typical leaves out the prompts that these read
		return lease.TakeBack{ReadS: workers * heldTokens / pool.Workers.TokensPerS, HomeS: readingS * workers}
	}
	return lease.TakeBack{ReadS: pool.Typical.PrefillS(heldTokens), HomeS: readingS * float64(len(pool.Instances))}
}

// noteLostPeers marks a surge when routers lose a peer. If it has lost power, its clients bring all their answers here at once.
// Taken for noise, that would hold the site well under its limits for minutes.
func (ps *peers) noteLostPeers(nowS float64) {
	for _, other := range ps.others {
		linked := ps.linkedShare(other.Site, loosestS) >= 0.5
		if other.linked && !linked {
			ps.surgesUntilS = nowS + forecast.DeadlineS
		}
		other.linked = linked
	}
}

// surgeKW is what the answers of a peer that most routers have just lost could add, as they spread over every idle instance
// to be read again in time. Routers miss its pings about half a second before those answers arrive.
func (e *estimator) surgeKW(nowS float64) float64 {
	witnesses, watts := 0, 0.0
	for _, r := range e.routers {
		if r.lostPeer && nowS-r.heardAtS < silentS/2 {
			witnesses++
		}
	}
	if 2*witnesses <= len(e.routers) {
		return 0
	}
	for _, p := range e.pools {
		watts += float64(len(p.Instances)-p.Busy) * p.WakeW()
	}
	return watts/1000 + max(e.power.KWIf(0)-e.power.NowKW(), 0) // those that have woken are still rising
}
