package planner

import (
	"slices"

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

// overdrawn is plan.Away's. The reserve of awake machines is for the site's own work, and not for reading all of it again at once.
func (p *Planner) overdrawn(pool *pool) bool {
	if pool.Rest.Out == 0 {
		return false
	}
	back := p.takeBack(pool)
	return back.ReadS*p.leftShare(pool.ID, distant) > back.HomeS
}

// noteLostPeers marks a surge when routers lose a peer. If it has lost power, its clients bring all their answers here at once.
// Taken for noise, that would hold the site well under its limits for minutes.
func (ps *peers) noteLostPeers(nowS float64) {
	for _, other := range ps.others {
		linked := ps.linkedShare(other.Site, loosestS) >= 0.5
		if other.linked && !linked {
			ps.surgesUntilS = nowS + forecast.DeadlineS
			ps.clientsDueS = ps.surgesUntilS
		}
		other.linked = linked
	}
}

// justLost reports whether most routers have just lost a peer. They miss its pings about half a second before its answers arrive,
// and before they give up its links.
func (p *Planner) justLost(other *peer) bool {
	witnesses := 0
	for _, r := range p.routers {
		if p.latest.NowS-r.heardAtS < silentS/2 && slices.Contains(r.lostPeers, other.Site) {
			witnesses++
		}
	}
	return 2*witnesses > len(p.routers)
}

// surgeKW is what the answers of such a peer could add, as they spread over every idle instance to be read again in time.
func (p *Planner) surgeKW() float64 {
	if !slices.ContainsFunc(p.peers.others, p.justLost) {
		return 0
	}
	return p.allAwakeKW()
}

// allAwakeKW is what it would add to wake every idle instance.
func (p *Planner) allAwakeKW() float64 {
	kw := max(p.power.KWIf(0)-p.power.NowKW(), 0) // the power of those that have woken is still rising
	for _, pool := range p.pools {
		kw += float64(len(pool.Instances)-pool.Busy) * pool.WakeW() / 1000
	}
	return kw
}

// trustedCurve is the deepest cut that status may count on. Once every receiver is silent, that is the site's alone.
func (p *Planner) trustedCurve() *forecast.Curve {
	ps := &p.peers
	receives := func(other *peer) bool { return ps.scopeOf(other) == distant && other.linked && !p.justLost(other) }
	if slices.ContainsFunc(ps.others, p.justLost) && !slices.ContainsFunc(ps.others, receives) {
		return p.allocator.Alone()
	}
	return p.allocator.Deepest()
}

// awaitsClients reports whether a lost peer's clients may be on their way. Nothing says how many they are until they have come.
func (p *Planner) awaitsClients() bool {
	return p.latest.NowS < p.peers.clientsDueS || slices.ContainsFunc(p.peers.others, p.justLost)
}
