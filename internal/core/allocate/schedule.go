package allocate

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// settlingS is how long after a command the fleet is unlike its steady state.
const settlingS = 15.0

// unsteeredDeviations of the site's noise are added to a cut that waiting work delivers, if plans stop.
// It is so many because it must also cover one plan's error in the rate of that work, which nobody then corrects.
const unsteeredDeviations = 9

// ceilingRise is the rise in traffic that a ceiling's open instances must be able to take within it, if plans stop.
// Closing more harms nobody, since a request that finds no room wakes another. The levers do, so they allow only for an aim's Growth.
const ceilingRise = 2

// fallback is what nodes keep open if plans stop now. Nobody would then make up for instances that are still draining,
// so until the deadline it is less than the hold needs.
func (a *Allocator) fallback(order *plan.Order) forecast.Allocation {
	if a.fewest.Unsteered {
		return a.fewest
	}
	aheadS := forecast.HeldFromS
	leftS := order.StartS + forecast.DeadlineS - a.f.NowS
	if leftS > forecast.DeadlineS-settlingS && a.f.NowS < order.EndS && order.RampDownKWPerS == 0 && (leftS > 0 || a.f.UnheardS == 0) {
		aheadS = numeric.Clamp(leftS+a.f.UnheardS, plan.StaleS, forecast.DeadlineS)
	}
	d, s := &a.ladder, a.steering(commandTier)
	least, targetKW := a.fewest, min(a.orderAimKW(order), a.StandingKW())
	if fine := d.pulled(s.Uses, isFine); fine != nil && s.Uses.of(fine) < 1 {
		// Routers would go on starting such work at one plan's rate, with that plan's error. Only less of it makes room for a margin.
		marginKW, use := unsteeredDeviations*s.Noise.KW, s.Uses.of(fine)
		use = numeric.Clamp(use+numeric.Ratio(marginKW, d.fineSpanKW(fine)), use, 1)
		least, targetKW = d.fewest(s.Uses.with(fine, use)), targetKW-marginKW
	}
	least.Unsteered = true
	return a.pack(least, a.everything(), forecast.HorizonAt(aheadS), targetKW)
}

// Stage is the allocation for an aim, and for one with a BaselineAtS also those for plan.Quiet.
type Stage struct {
	forecast.Allocation
	Routing     Routing
	Quiet, Back *forecast.Allocation
}

// Schedule gives an allocation for each aim, for nodes to follow with nobody steering. The first aim is now.
// lastOpen are the instances that stay open longest.
func (a *Allocator) Schedule(aims []plan.Aim) (lastOpen forecast.Allocation, stages []Stage) {
	f, all := a.f, a.everything()
	all.Unsteered = true
	if order := a.Hold.Cutting(a.order); order != nil {
		lastOpen = a.fallback(order)
	} else {
		lastOpen = f.Fewest(a.inDeepestCut(), 0)
		for id, p := range f.Pools {
			lastOpen.Busy[id] = min(max(lastOpen.Busy[id], f.Stuck(p)), len(p.Instances))
		}
	}
	stage, before, uses := all, all, a.chosen.uses
	horizonsS, curveKW := []float64{0}, []float64{f.Site.KW}
	for at, aim := range aims {
		if at > 0 && aim.CommandID != aims[at-1].CommandID {
			before = stage
		}
		aheadS := aim.AtS - aims[0].AtS
		horizonsS = append(horizonsS, aheadS)
		curveKW = append(curveKW, f.Power(stage, forecast.Settled).Mean)
		var quiet, back *forecast.Allocation
		may := a.unsteeredLevers(uses)
		switch {
		case aim.CommandID == "" && a.LimitKW == 0:
			stage, uses = all, nil
		case aim.CommandID != "" && aim.CommandID == a.Command.ID && aim.KW == aims[0].KW && aheadS <= settlingS:
			stage, uses = lastOpen, a.commanded.uses
		default:
			cooledKW := slices.Clone(curveKW)
			f.Site.AddCooling(horizonsS, cooledKW)
			coolingKW := cooledKW[at+1] - curveKW[at+1]
			aim = a.underLimit(aim)
			aim.Ceiling = aim.Ceiling && !precedesBaseline(aim, aims)
			if aim.BaselineAtS != 0 {
				aim.KW -= f.BaselineErrorKW(all)
			}
			stage, uses = a.stageFor(aim, may, before, coolingKW)
			if aim.BaselineAtS != 0 {
				lower := a.quietAim(aim, all)
				inLull, _ := a.stageFor(lower, may, before, coolingKW)
				lower.Growth = aim.Growth
				afterLull, _ := a.stageFor(lower, may, before, coolingKW)
				quiet, back = &inLull, &afterLull
			}
		}
		stages = append(stages, Stage{stage, a.ladder.routing(uses), quiet, back})
	}
	return lastOpen, stages
}

// unsteeredLevers are those that a stage may pull after some uses. With no leader to ask for leases, peers renew only those in use.
func (a *Allocator) unsteeredLevers(before Uses) leverSet {
	sends := a.ladder.pulled(before, sendsAway) != nil
	return func(l *lever) bool { return !l.NeedsPeers || sends && sendsAway(l) }
}

// underLimit lowers an aim to the site's standing limit.
func (a *Allocator) underLimit(aim plan.Aim) plan.Aim {
	if a.LimitKW > 0 && (aim.CommandID == "" || aim.KW > a.LimitKW) {
		return plan.Aim{AtS: aim.AtS, CommandID: aim.CommandID, KW: a.LimitKW, MarginKW: a.steering(standingTier).Noise.KW, Ceiling: true}
	}
	return aim
}

// precedesBaseline reports whether a cut's baseline is due soon after an aim. Nodes take that baseline to be today's power,
// so it would be too high if the site were held well under its ceiling first. They move in a straight line between stages.
func precedesBaseline(aim plan.Aim, aims []plan.Aim) bool {
	const windows = 10
	return slices.ContainsFunc(aims, func(cut plan.Aim) bool {
		return cut.BaselineAtS != 0 && aim.AtS <= cut.BaselineAtS && cut.BaselineAtS-aim.AtS < windows*cut.WindowS
	})
}

// quietAim lowers an aim by what the uncut site would draw less, were traffic to fall by plan.QuietFall.
func (a *Allocator) quietAim(aim plan.Aim, uncut forecast.Allocation) plan.Aim {
	quiet := uncut
	quiet.Growth, aim.Growth = -plan.QuietFall, -plan.QuietFall
	aim.KW -= a.f.Power(uncut, forecast.Settled).Mean - a.f.Power(quiet, forecast.Settled).Mean
	return aim
}

// stageFor is the roomiest allocation that meets an aim, when cooling has changed by coolingKW, with its use of the levers.
func (a *Allocator) stageFor(aim plan.Aim, may leverSet, before forecast.Allocation, coolingKW float64) (_ forecast.Allocation, uses Uses) {
	targetKW := aim.KW - coolingKW - a.f.Site.UnconfirmedKW
	within := func(tried forecast.Allocation) bool {
		power := a.f.Power(tried, forecast.Settled)
		for id, p := range a.f.Pools {
			if aim.DrainS > 0 && tried.Busy[id] < before.Busy[id] {
				power.Mean += a.drainingW(p, before, tried, aim.DrainS) / 1000
			}
		}
		// Nobody trims, so it errs deep: by the noise, as far as a tenth of the cut at the usual margin allows.
		const mostMargins = 5
		return min(power.Above(forecast.MomentDeviations)+aim.MarginKW, max(power.Mean+mostMargins*aim.MarginKW, power.Above(1))) <= targetKW
	}
	const spareShare = 0.03 // of the instances beyond the fewest, which must be affordable too
	var least forecast.Allocation
	for _, o := range a.ladder.within(firm) {
		uses = a.ladder.only(o.uses, may)
		least = a.f.Fewest(a.ladder.pull(uses), forecast.Settled)
		least.Unsteered, least.Growth = true, aim.Growth
		for id, p := range a.f.Pools {
			least.Busy[id] -= int(max(-aim.Growth, 0) * float64(max(least.Busy[id]-p.Pinned, 0)))
		}
		if within(between(least, a.everything(), spareShare)) {
			break
		}
	}
	if aim.Ceiling {
		least.Growth = ceilingRise
	}
	return roomiest(least, a.everything(), within), uses
}

// drainingW is what the instances that are closed between two allocations still draw drainS later. Nodes without plans keep
// their lanes until a command starts, if those need no steering. Otherwise they spread their work evenly.
func (a *Allocator) drainingW(p *forecast.Pool, before, after forecast.Allocation, drainS float64) float64 {
	count := before.Busy[p.ID]
	if a.Command.ID == "" && count == len(p.Instances) && a.Lanes[p.ID].Unaided {
		return max(a.f.PoolW(p, after, forecast.HorizonAt(drainS)).Mean-a.f.PoolW(p, after, forecast.Settled).Mean, 0)
	}
	load := p.SteadyLoad(before.Moves)
	tokenS := min(load.TokenS(&p.Profile, float64(count)), p.PerTokenS)
	lingering := (load.Tokens - p.Coming(before.Moves, drainS/tokenS).Tokens) * tokenS
	closedShare := 1 - float64(after.Busy[p.ID])/float64(count)
	return closedShare * forecast.BusyAtRandom(lingering, float64(count)) * p.WakeW()
}
