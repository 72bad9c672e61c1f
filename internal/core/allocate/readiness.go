package allocate

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

const (
	// A pool aims for spreadUse of what spreading would draw. The model of that may have busyExcess too many
	// instances busy where requests come in bursts, unless all are.
	spreadUse, busyExcess = 1.003, 0.03
	// All of FlexAheadShare is taken to add aheadWorth of the commitment.
	aheadWorth = 0.2
	// The offer is kept wanderDeviations of the forecast above the commitment, so that its own wander leaves it there.
	wanderDeviations = forecast.MomentDeviations
	// readyS is how slowly instances are woken and closed to follow the commitment.
	readyS = 5.0
	// Flexible work moves ahead over aheadS, and comes back over backS: the instances that it frees take minutes to empty.
	aheadS, backS = 10.0, 60.0
	// aheadUse is how much of FlexAheadShare is planned for, since the kinds that move come unevenly.
	aheadUse = 0.95
	// Work that has moved ahead may raise the site's power by aheadPowerShare.
	aheadPowerShare = 0.005
)

// Readiness keeps instances busy so that there is something to cut.
type Readiness struct {
	// Ease is the loop that follows a commitment, from -1 to 1. Above 0 it is the share of the power kept on only for readiness that is
	// saved. Below 0 it is the share of FlexAheadShare that moves. The offer falls as it rises, so it settles where the offer is just enough.
	Ease float64
	// KW is what the site draws beyond what it would if it saved power and had promised nothing.
	// SpareKW is what it draws beyond the fewest instances that keep its own allowances, which is all that Ease could save.
	KW, SpareKW float64
	// SavedKW is how much less it draws than with the most readiness.
	SavedKW float64
	// Noticed is set if Ease last followed a scheduled cut that is larger than the commitment.
	Noticed bool
}

// getReady returns the outcome for a site with no limit. For a commitment's sake it may pull the levers that degrade answers.
func (a *Allocator) getReady() outcome {
	if cutting := a.Hold.Cutting(a.order); cutting == nil && a.f.Renewed {
		a.followCommitment()
	} else if cutting != nil && a.f.NowS >= cutting.EndS {
		a.Readiness.dropNotice()
	}
	d, aheadShare := &a.ladder, max(-a.Readiness.Ease, 0)*aheadUse*a.FlexAheadShare
	uses := d.only(d.each(func(l *lever) float64 { return min(aheadShare, d.most.of(l)) }), degrades)
	return outcome{Allocation: a.readyAllocation(d.pull(uses).Moves), uses: uses}
}

// allowed is the fewest instances that keep the latency allowances.
func (a *Allocator) allowed() forecast.Allocation {
	least := a.ladder.fewest(nil)
	for id, p := range a.f.Pools {
		lanes := min(a.Lanes[id].Least, len(p.Instances))
		if a.Save && lanes > 0 { // Fewest has room for the brief requests too, which run elsewhere
			least.Busy[id] = p.Pinned
		}
		least.Busy[id] = max(least.Busy[id], lanes)
	}
	return least
}

// readyAllocation keeps about as many instances busy as plain spreading would, or as few as a commitment allows.
func (a *Allocator) readyAllocation(moves forecast.Moves) forecast.Allocation {
	ready := forecast.Allocation{Busy: make([]int, len(a.f.Pools)), Moves: moves}
	for id, p := range a.f.Pools {
		if len(p.Instances) == 0 {
			continue
		}
		l := &a.Lanes[id]
		spread := p.Spread()
		guestW := a.guestW(p, moves)
		near := spread.Busy + numeric.Ratio(guestW, p.WakeW())
		excessW := busyExcess * min(spread.Busy, float64(len(p.Instances))-spread.Busy) * p.WakeW()
		lackingW := spreadUse*spread.W - excessW + guestW - p.RecentW
		l.followPower(lackingW/p.WakeW()/max(near, 1), a.f.ElapsedS)
		if l.Eased { // it cannot follow the pool's power then, and must not hold it over spreading's
			numeric.Approach(&l.Lean, 0, a.f.ElapsedS, leanS)
		}
		ready.Busy[id], l.Eased = min(int((1+l.Lean)*near)+1, len(p.Instances)), false
	}
	if a.Readiness.Ease > 0 {
		a.save(ready)
	}
	return ready
}

// guestW is what a pool may draw for the work that has moved to it.
func (a *Allocator) guestW(p *forecast.Pool, moves forecast.Moves) float64 {
	ownW, _ := packedW(p, p.Present(nil))
	allW, _ := packedW(p, p.Present(moves))
	return numeric.Clamp(allW-ownW, 0, aheadPowerShare*1000*a.f.Site.KW/a.f.Site.SettledGain)
}

// save closes what the commitment does not need.
// The coarsest instances go first: more of them are stuck in a cut, so they offer less for their power.
func (a *Allocator) save(ready forecast.Allocation) {
	least := a.allowed()
	spare := func(p *forecast.Pool) int { return max(ready.Busy[p.ID]-least.Busy[p.ID], 0) }
	savedW := 0.0
	for _, p := range a.f.Pools {
		savedW += a.Readiness.Ease * float64(spare(p)) * p.WakeW()
	}
	coarsestFirst := slices.SortedStableFunc(slices.Values(a.f.Pools), func(p, q *forecast.Pool) int {
		return cmp.Compare(q.WakeW(), p.WakeW())
	})
	eased := true // until a pool has some to spare. Those after it only make up for its rounding
	for _, p := range coarsestFirst {
		closed := min(int(math.Round(numeric.Ratio(savedW, p.WakeW()))), spare(p))
		a.Lanes[p.ID].Eased, eased = eased, eased && closed == spare(p)
		ready.Busy[p.ID] -= closed
		savedW = max(savedW-float64(closed)*p.WakeW(), 0)
	}
}

// followCommitment is called about once a second outside a command.
func (a *Allocator) followCommitment() {
	const periodS = 1.0
	r, site := &a.Readiness, &a.f.Site
	leastKW := a.f.Power(a.allowed(), forecast.Settled).Mean
	numeric.Approach(&r.SpareKW, site.SettledGain*max(site.KW-leastKW, 0), periodS, readyS)
	numeric.Approach(&r.KW, a.overSavingKW(), periodS, readyS)
	numeric.Approach(&r.SavedKW, a.underSpreadingKW(), periodS, readyS)
	if a.ReadyForKW == nil || !a.f.Learned {
		r.Ease = 0
		return
	}
	r.Noticed = a.Save && a.NoticeKW > *a.ReadyForKW
	commitmentKW := *a.ReadyForKW
	if r.Noticed {
		commitmentKW = a.NoticeKW
	}
	if commitmentKW == 0 {
		r.Ease = 1
		return
	}
	// The baseline is a mean that lags, so the offer is taken as it will be once that has caught up.
	offerKW := a.FirmKW(site.KW, forecast.DeadlineS)
	marginKW := wanderDeviations * a.Deepest().At(forecast.DeadlineS).Deviation()
	spareKW := offerKW - commitmentKW - marginKW
	if r.Ease > 0 || r.Ease == 0 && spareKW > 0 {
		spanKW := max(r.SpareKW/max(1-r.Ease, 1/readyS), commitmentKW/readyS)
		r.Ease = numeric.Clamp(r.Ease+spareKW/spanKW*periodS/readyS, 0, 1)
		return
	}
	if a.FlexAheadShare <= 0 || r.Noticed { // only a commitment moves work ahead
		return
	}
	spareKW = max(spareKW, -a.packedSurplusKW())
	settleS := aheadS
	if spareKW > 0 {
		settleS = backS
	}
	r.Ease = numeric.Clamp(r.Ease+spareKW/(aheadWorth*commitmentKW)*periodS/settleS, -1, 0)
}

// dropNotice lets a cut's release climb only to the site's usual power, and not to the readiness that was bought for that cut.
func (r *Readiness) dropNotice() {
	if r.Noticed {
		r.Ease, r.Noticed = 1, false
	}
}

// packedSurplusKW is the most that moving more work ahead could add to the offer. It frees packed instances, but a cut keeps
// the fewest busy anyway. Past that it only takes away the answers that keep a pool's baseline up, and the result is under 0.
func (a *Allocator) packedSurplusKW() float64 {
	fewest := a.f.Fewest(a.inDeepestCut(), 0)
	mostKW := math.Inf(-1)
	for id, p := range a.f.Pools {
		if fewest.Busy[id] > 0 {
			mostKW = max(mostKW, (a.Lanes[id].Packed-float64(fewest.Busy[id]))*p.WakeW()/1000)
		}
	}
	return mostKW
}
