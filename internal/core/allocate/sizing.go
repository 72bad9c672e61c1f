package allocate

import (
	"cmp"
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// This file says how many instances each pool should have, for an autoscaler. No plan depends on it. See journal/sizing-a-pool.md.

const (
	// A pool's traffic, packed as tightly as its latency targets allow, should fill trafficShare of it.
	trafficShare = 0.75
	// It needs reserveInstances more: one may be lost, and one may be reading a long prompt.
	reserveInstances = 2
	// The offer should exceed the commitment by commitmentMargin, which covers the error in the model of spreading.
	commitmentMargin = 0.1
	// Every need is raised by tolerance, since an HPA ignores one that is within so much of what it has.
	tolerance = 0.1
	// Past mostPerAnswer instances for each running answer, a further one would be busy under a third of the time.
	// It would then add less to the offer than it draws while idle.
	mostPerAnswer = 1.0
	// sizingS is how long the need is averaged over.
	sizingS = 15.0
)

// NeededInstances is how many instances a pool needs for its traffic and the site's commitment, or 0 if that is not known yet.
func (a *Allocator) NeededInstances(pool int) int { return int(math.Round(a.Lanes[pool].Needed)) }

// followNeed is called about once a second. While a command holds the site back, no need falls under what it was before: the work that
// the command has moved will return, and a drained site seems to have more to offer than it will have once it is released.
// That floor only keeps an autoscaler from removing instances, so it never asks for more than the pool had.
func (a *Allocator) followNeed(heldBack bool) {
	const periodS = 1.0
	if !a.f.Learned || !a.f.Obeyed {
		return
	}
	ranges := make([]sizeRange, len(a.f.Pools))
	for id, p := range a.f.Pools {
		if len(p.Instances) > 0 {
			ranges[id] = a.sizeRange(p)
		}
	}
	perAnswer := a.instancesPerAnswer(ranges)
	for _, p := range a.f.Pools {
		if len(p.Instances) == 0 {
			continue
		}
		l, size := &a.Lanes[p.ID], float64(len(p.Instances))
		l.Needed = cmp.Or(l.Needed, size)
		latest := (1 + tolerance) * ranges[p.ID].at(perAnswer)
		if heldBack {
			l.Kept = cmp.Or(l.Kept, min(l.Needed, (1+tolerance)*size))
			latest = max(latest, l.Kept)
		} else {
			l.Kept = 0
		}
		numeric.Approach(&l.Needed, latest, periodS, sizingS)
	}
}

func (a *Allocator) committedKW() float64 {
	if a.ReadyForKW == nil {
		return 0
	}
	return *a.ReadyForKW
}

// sizeRange is what a pool's size is chosen from.
type sizeRange struct {
	// least is what its traffic needs. Beyond useful, further instances would add nothing to the offer.
	least, useful float64
	// running counts its answers.
	running float64
}

// at is the size with so many instances for each running answer.
func (r sizeRange) at(perAnswer float64) float64 {
	return max(r.least, min(perAnswer*r.running, r.useful))
}

// withReachableTarget copies a pool, with a target for the time a token that more instances could meet.
// As slowed engines' empty steps approach the real target, the instances that it takes grow without bound, and past that none
// would do. The pool is then sized to carry its traffic instead, with half as much of each step left for work as its profile has.
func withReachableTarget(p forecast.Pool) *forecast.Pool {
	const leastWorkShare = 0.05 // for a profile that hardly meets the target itself
	workShare := max((1-p.Typical.DecodeS(0)/p.PackedS())/2, leastWorkShare)
	p.PerTokenS *= max(p.Profile.DecodeS(0)/(1-workShare)/p.PackedS(), 1)
	return &p
}

func (a *Allocator) sizeRange(p *forecast.Pool) sizeRange {
	p = withReachableTarget(*p)
	present, tokenS := p.Present(nil), p.Profile.DecodeS(1)
	packed := max(p.InstancesFor(present, p.PackedS()), p.SteadyFewest(nil))
	r := sizeRange{running: present.Running(&p.Profile, tokenS)}
	if a.committedKW() > 0 {
		packed = max(packed, p.SteadyFewest(a.inDeepestCut().Moves)) // a cut sends flexible work to the pool
		// However answers are placed, a cut empties no more instances than there are answers that end by its deadline.
		ending := r.running * numeric.Ratio(p.Coming(nil, forecast.DeadlineS/tokenS).Tokens, p.SteadyLoad(nil).Tokens)
		r.useful = float64(numeric.Most(0, int(mostPerAnswer*r.running)+1, func(size int) bool {
			return p.SpreadOver(float64(size)).Busy <= packed+ending
		}))
	}
	r.least = packed/trafficShare + reserveInstances
	return r
}

// instancesPerAnswer is the least, alike in all pools, at which the site could offer its commitment. What a cut must leave busy
// depends little on the pools' sizes, so the offer follows what spreading would draw beyond idle.
func (a *Allocator) instancesPerAnswer(ranges []sizeRange) float64 {
	const steps = 1000
	if a.committedKW() == 0 {
		return 0
	}
	wantedKW := (1+commitmentMargin)*a.committedKW() + wanderDeviations*a.Deepest().At(forecast.DeadlineS).Deviation()
	step := numeric.Most(0, steps, func(step int) bool {
		baselineKW := a.f.Site.KW
		for _, p := range a.f.Pools {
			if now := float64(len(p.Instances)); now > 0 {
				size := ranges[p.ID].at(mostPerAnswer * float64(step) / steps)
				baselineKW += (p.SpreadOver(size).W - (size-now)*p.IdleGain*p.Profile.IdleW - p.RecentW) / 1000
			}
		}
		return a.FirmKW(baselineKW, forecast.DeadlineS) < wantedKW
	})
	return mostPerAnswer * float64(step) / steps
}
