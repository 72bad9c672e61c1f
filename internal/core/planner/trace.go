package planner

import (
	"fmt"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/trial"
)

var tracePeriodS = trial.Knob("TRACE_S", 20)

// trace prints the large pool's state and forecast.
func (p *Planner) trace(nowS float64, chosen forecast.Allocation) {
	pool := p.pools[0]
	if !trial.Traced || !p.latest.Learned || int(nowS/tracePeriodS) == int((nowS-p.latest.ElapsedS)/tracePeriodS) {
		return
	}
	var tiedOn, tied, running, kv float64
	for _, i := range pool.usable {
		tiedOn, tied, running = tiedOn+boolShare(i.tied > 0), tied+float64(i.tied), running+float64(i.Running())
		kv += float64(i.KVTokens)
	}
	spread, present := pool.Spread(), pool.Present(nil)
	fmt.Printf("\n%s t %.0f kw %.0f n %d busy %d tiedOn %.0f tied %.0f run %.0f kv %.0f prefillS %.1f W %.0f spread %.0f/%.0f | %s offer %.0f noise %.1f near %.2f/%.1f far %.2f/%.1f fill %.2f waited %.1f leased %.2f taken %.2f movable %.2f gone %.2f uses %.2f %.2f",
		p.peers.here.Site, nowS, p.latest.Site.KW, chosen.Busy[0], pool.Busy, tiedOn, tied, running, kv/float64(pool.Profile.KVTokens), present.PrefillS(&pool.Profile),
		pool.RecentW/1000, spread.Busy, spread.W/1000, p.forecaster.Trace(p.allocator.Deepest(), p.offer.baselineKW), p.offer.availableKW, p.allocator.Steering.NoiseKW,
		pool.Near.Share, 1e6*pool.Near.TokenS, pool.Far.Share, 1e6*pool.Far.TokenS, p.allocator.Lanes[0].FillWorth, pool.Profile.PrefillS(pool.WaitedTokens),
		pool.Away.LeasedShare, pool.Away.TakenShare, pool.Away.MovableContexts, pool.Away.GoneContexts, p.allocator.Steering.Uses, p.allocator.Standing.Uses)
}
