package planner

import "slices"

const (
	// commitmentMargin is how far above the commitment the offer is held, so that its noise stays over it.
	commitmentMargin = 0.01
	// readyS is how slowly instances are woken and closed to follow the commitment.
	readyS = 5.0
	// An offer that dips under the commitment widens the margin by that much in dipS. The gain is forgotten over forgetDipS.
	dipS, forgetDipS = 5.0, 600.0
)

// readiness keeps instances busy so that there is something to cut: as many as plain
// spreading would, or as few as a commitment needs.
type readiness struct {
	// Saved is the share of the instances beyond the least, by their power, that stay closed.
	Saved float64
	// least is the fewest that keep the latency allowances.
	least allocation
	// kw is what the site draws beyond that.
	kw float64
	// dipKW is the margin that the offer's own wander has proved to need, which on a small site is several percent.
	dipKW float64
	// ahead is the share of flexible requests that move outside a command.
	ahead float64
}

// normal is the allocation when no command is in force.
func (p *Planner) normal() allocation {
	r := &p.readiness
	if r.Saved == 0 {
		a := p.everything()
		a.moves = p.ahead()
		return a
	}
	fewest := p.fewest(nil)
	least := p.allocate(nil, func(pool *pool) int {
		return min(max(r.least.count[pool.id], fewest.count[pool.id]), len(pool.usable))
	})
	// The coarsest instances close first, since more of them are stuck in a cut and so offer less for their power.
	a, savedW := p.everything(), 0.0
	spareW := func(pool *pool) float64 { return float64(len(pool.usable)-least.count[pool.id]) * pool.wakeW() }
	for _, pool := range p.pools {
		savedW += r.Saved * spareW(pool)
	}
	for _, pool := range slices.Backward(p.finestFirst()) {
		if closedW := min(savedW, spareW(pool)); closedW > 0 {
			a.count[pool.id], savedW = a.count[pool.id]-int(closedW/pool.wakeW()), savedW-closedW
		}
	}
	return a
}

// ahead is the flexible work that moves outside a command.
func (p *Planner) ahead() moves {
	m := make(moves, len(p.classes))
	for at, c := range p.classes {
		if len(c.pools) > 1 {
			m[at] = move{c.pools[1], p.readiness.ahead}
		}
	}
	return m
}

// followCommitment is called with each new outlook outside a command.
func (p *Planner) followCommitment(elapsedS float64) {
	r, o := &p.readiness, &p.outlook
	least := p.allocate(nil, func(pool *pool) int { return min(r.least.count[pool.id], len(pool.usable)) })
	_, follows := p.power.Follows()
	leastKW := p.settledKW(least)
	approach(&r.kw, follows*max(p.power.KWIf(0)-leastKW, 0), elapsedS, readyS)
	if p.settings.CommitmentKW == 0 || !p.traffic.learned() {
		r.Saved, r.dipKW = 0, 0
		return
	}
	// The baseline is a mean that lags, so the offer is taken as it will be once that has caught up.
	spareKW := p.firmKW(p.power.KWIf(0)) - (1+commitmentMargin)*p.settings.CommitmentKW
	approach(&r.dipKW, 0, elapsedS, forgetDipS)
	if r.Saved > 0 {
		r.dipKW += min(max(-spareKW, 0), o.noiseKW) * elapsedS / dipS
	}
	spareKW -= o.noiseKW + r.dipKW
	if spanKW := p.settledKW(p.everything()) - leastKW; spanKW > 0 {
		step := spareKW / spanKW * min(elapsedS/readyS, 1)
		if r.Saved == 0 {
			const aheadPerStep = 0.05
			r.ahead = min(max(r.ahead-aheadPerStep*step, 0), p.settings.FlexAheadShare)
		}
		if r.ahead == 0 {
			r.Saved = min(max(r.Saved+step, 0), 1)
		}
	}
}
