package planner

import (
	"math"
)

const (
	// packedPace is the share of the per-token target that the fewest instances run at.
	packedPace = 0.88
	// burstSpreads is how many standard deviations of a second's prompts the fewest instances have room for.
	burstSpreads = 2
)

// arrivals is the new work on the awake instances at a drain's horizon.
type arrivals struct {
	load load
	// tokenS is its pace, and running how many of its requests there are.
	tokenS, running float64
	// settledShare is how far it has come toward its steady state.
	settledShare float64
}

func (p *pool) arrivals(old *remains, horizonS float64, d demand) arrivals {
	// The awake instances count as so many of the pool's reference.
	size := max(old.room.workS/p.packed.workS, 1e-9)
	settled := p.traffic.settled(d)
	a := arrivals{tokenS: min(settled.over(size).tokenS(&p.profile), p.perTokenS)}
	a.load = p.traffic.load(d, horizonS/a.tokenS).plus(p.rehomed(d, size), 1)
	a.tokenS = min((1+old.addedS/size/p.profile.DecodeS(0))*a.load.over(size).tokenS(&p.profile), p.perTokenS)
	a.running = a.load.tokens*a.tokenS + a.load.prefillS(&p.profile)
	a.settledShare = a.load.tokens / max(settled.tokens, 1e-9)
	return a
}

// rehomed is the prefill that conversations add when only so many instances stay awake, and the other homes close.
func (p *pool) rehomed(d demand, awake float64) load {
	return load{prefillTokens: max(1-awake/max(float64(p.homes), 1), 0) * p.traffic.returningTokens(d)}
}

// forecastW is what the pool's usable instances draw at a drain's horizon, if the first awake of them take a
// demand from now on. It is the only formula for that: the offer, the status and both loops of steering use it.
func (p *pool) forecastW(dr *drain, awake int, d demand) float64 {
	watts, old := dr.of(dr.count).watts, dr.of(awake)
	n := float64(min(awake, dr.count))
	if n == 0 {
		return watts
	}
	a, empty := p.arrivals(&old, max(dr.horizonS, 0), d), n-old.busy
	woken := p.woken(n, &old, &a)
	if empty > 1e-6 {
		lingering := (empty - woken) * p.IdleGain * p.profile.LingerW * (1 - math.Exp(-a.load.requests/n*min(p.profile.LingerS, dr.horizonS)))
		watts += woken/empty*(old.wakeW-old.lingerW) + max(lingering-(1-woken/empty)*old.lingerW, 0)
	}
	busy := max(old.busy+woken, 1e-9)
	decodeW := p.profile.DecodeW((old.answers + a.running) / busy)
	batchW := busy * (decodeW - p.profile.DecodeW((old.answers+woken)/busy))
	return watts + p.BusyGain*(batchW+min(a.load.prefillS(&p.profile), busy)*(p.profile.PrefillW-decodeW))
}

// woken is how many of n awake instances would be empty but for the arrivals.
func (p *pool) woken(n float64, old *remains, a *arrivals) float64 {
	empty, each := n-old.busy, a.running/n
	if p.Lanes.Prepared {
		// Empty instances get first call on requests, until as many are busy as spreading would keep.
		wanted := busyShare(each/max(a.settledShare, 1e-9))*n - p.Lanes.VacantShare*n
		return max(min(wanted-old.busy, a.running), 0)
	}
	// Two choices give an idle instance up to twice its share, and one that is still busy less than its share.
	const busyInstanceShare = 0.3
	busyNow := 1 - old.idle/n
	settled := -math.Log(1-busyShare(min(each, 8))) + each*old.busy/n
	filled := func(share float64) float64 {
		return 1 - math.Exp(-a.settledShare*settled-(1-a.settledShare)*each*(share+busyNow))
	}
	return old.idle*filled(1) + max(empty-old.idle, 0)*filled(busyInstanceShare)
}

// fewest is the least number of instances that keeps a demand on time at the drain's horizon, beside what is left of their present work.
func (p *pool) fewest(dr *drain, d demand) int {
	if len(p.usable) == 0 {
		return 0
	}
	tokenS := packedPace * p.perTokenS
	l := p.traffic.load(d, dr.horizonS/tokenS)
	needed := l.needs(&p.typical, tokenS)
	needed.workS += l.stallS(&p.typical) + p.typical.PrefillS(burstSpreads*p.traffic.burstTokens(d))
	needed = needed.times(p.Headroom)
	// Gates keep memory for as long as answers will run, so that much is needed from the start.
	kept := room{kvTokens: p.Headroom * p.traffic.settled(d).needs(&p.typical, tokenS).kvTokens}
	tooFew := mostWithin(0, len(p.usable), func(n int) bool {
		old := dr.of(n)
		left := room{old.addedS / p.slowdown / tokenS, old.kvTokens, old.answers}
		left.workS += p.rehomed(d, float64(n)).prefillS(&p.typical)
		return needed.plus(left).over(old.room) > 1 || kept.over(old.room) > 1
	})
	return max(min(tooFew+1, len(p.usable)), p.shared, p.kept)
}

// burstW is the standard deviation of the pool's power that comes from the unevenness of prompts.
func (p *pool) burstW(d demand) float64 {
	if len(p.usable) == 0 {
		return 0
	}
	return p.profile.PrefillS(p.traffic.burstTokens(d)) * p.BusyGain * max(p.profile.PrefillW-p.profile.DecodeW(1), 0)
}

// packedVariance is that of the pool's power, in watts, when it is packed. Bursts also overflow, and each long prompt may wake an instance.
func (p *pool) packedVariance(d demand) float64 {
	if len(p.usable) == 0 {
		return 0
	}
	return p.keepers.variance + p.burstW(d)*p.burstW(d) + p.stalled(d)*p.wakeW()*p.wakeW()
}

// stalled is how many instances it takes to give a demand's long prompts their slack.
func (p *pool) stalled(d demand) float64 {
	return min(p.traffic.settled(d).stallS(&p.profile)/p.packed.workS, float64(len(p.instances)))
}
