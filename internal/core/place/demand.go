package place

import (
	"cmp"
	"math"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A cut that starts with no controller counts from a baseline that no node knows. If traffic has fallen since the last plan, so has
// that baseline, and the router packs its work tighter. A rise loosens nothing: the router may only have taken over another's clients.

const (
	// changeDeviations keeps chance from passing for a change of traffic.
	changeDeviations = 3
	// returnS is the time over which a router judges whether traffic has returned.
	returnS = 4
)

// arrivals has how many requests had been admitted by the start of each second, over the longest window of a baseline.
type arrivals struct {
	before [plan.MaxBaselineS + 1]uint32
	total  uint32
	// first is the second of the first request, and second the latest that has begun.
	first, second int64
}

func (a *arrivals) advance(nowS float64) {
	size := int64(len(a.before))
	for a.second = max(a.second, int64(nowS)-size); a.second < int64(nowS); {
		a.second++
		a.before[a.second%size] = a.total
	}
}

// over counts the requests in the whole seconds of a window, and says how much of it the router has served for.
func (a *arrivals) over(nowS, windowS float64) (requests, spanS float64) {
	a.advance(nowS)
	size := int64(len(a.before))
	span := min(max(int64(windowS), 1), size-1, a.second-a.first)
	return float64(a.before[a.second%size] - a.before[(a.second-span)%size]), float64(span)
}

// rate is a number of requests a second, with its variance.
type rate struct{ perS, variance float64 }

func (a *arrivals) rate(nowS, windowS float64) rate {
	requests, spanS := a.over(nowS, windowS)
	spanS = max(spanS, 1)
	return rate{requests / spanS, requests / spanS / spanS}
}

func (r rate) clearlyOver(other rate) bool {
	return r.perS-other.perS > changeDeviations*math.Sqrt(r.variance+other.variance)
}

// demand follows the new requests that a router has had admitted. Refused ones draw no power.
type demand struct {
	// planned is recent as it was when the plan was made.
	recent, planned arrivals
	// baselines has the traffic for each baseline that has been due since, by its second.
	baselines map[float64]baselineTraffic
}

type baselineTraffic struct{ planned, found rate }

func (d *demand) add(nowS float64) {
	d.recent.advance(nowS)
	if d.recent.total == 0 {
		d.recent.first = d.recent.second
	}
	d.recent.total++
}

func (d *demand) notePlan(madeAtS float64) {
	d.recent.advance(madeAtS)
	d.planned, d.baselines = d.recent, nil
}

// lull fixes the fall when it is first asked for, as the baseline is fixed.
func (d *demand) lull(nowS float64, quiet *plan.Quiet) (lull plan.Lull) {
	traffic, known := d.baselines[math.Round(quiet.BaselineAtS)]
	if !known {
		windowS := cmp.Or(quiet.WindowS, plan.DefaultBaselineS)
		traffic = baselineTraffic{d.planned.rate(0, windowS), d.recent.rate(nowS, windowS)}
		if d.baselines == nil {
			d.baselines = map[float64]baselineTraffic{}
		}
		d.baselines[math.Round(quiet.BaselineAtS)] = traffic
	}
	if !traffic.planned.clearlyOver(traffic.found) {
		return lull
	}
	fall := func(to rate) float64 { return max(1-to.perS/traffic.planned.perS, 0) / plan.QuietFall }
	lull.Fall = fall(traffic.found)
	if present := d.recent.rate(nowS, returnS); present.clearlyOver(traffic.found) {
		lull.Back = lull.Fall - fall(present)
	}
	return lull
}

func (p *Placer) followDemand(nowS float64) {
	p.held.Lull = plan.Lull{}
	if quiet := p.held.UnmeasuredBaseline(nowS); quiet != nil {
		p.held.Lull = p.demand.lull(nowS, quiet)
	}
}
