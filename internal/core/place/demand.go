package place

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A cut that starts with no controller counts from a baseline that no node knows. If traffic has fallen since the last plan, so has
// that baseline, and the router packs its work tighter. A rise changes nothing: the router may only have taken over another's clients.

// fallDeviations keeps chance from passing for a fall.
const fallDeviations = 3

// demand counts a router's new requests over a baseline's window.
type demand struct {
	bySecond [int(plan.DefaultBaselineS)]int32
	second   int64
	// planned is the count when the plan was made, and quiet has Held.Quiet for each baseline that has been due since.
	planned float64
	quiet   map[float64]float64
}

// advance moves the window on, and returns the count of the present second.
func (d *demand) advance(nowS float64) *int32 {
	size := int64(len(d.bySecond))
	for d.second = max(d.second, int64(nowS)-size); d.second < int64(nowS); {
		d.second++
		d.bySecond[d.second%size] = 0
	}
	return &d.bySecond[d.second%size]
}

// count leaves out the present second, which is not whole.
func (d *demand) count(nowS float64) float64 {
	sum := -*d.advance(nowS)
	for _, requests := range d.bySecond {
		sum += requests
	}
	return float64(sum)
}

func (d *demand) notePlan(madeAtS float64) { d.planned, d.quiet = d.count(madeAtS), nil }

// quietFor is fixed when it is first asked for, as the baseline is.
func (d *demand) quietFor(nowS, baselineAtS float64) float64 {
	quiet, known := d.quiet[baselineAtS]
	if known {
		return quiet
	}
	if count := d.count(nowS); d.planned-count > fallDeviations*math.Sqrt(d.planned+count) {
		quiet = min((1-count/d.planned)/plan.QuietFall, 1)
	}
	if d.quiet == nil {
		d.quiet = map[float64]float64{}
	}
	d.quiet[baselineAtS] = quiet
	return quiet
}

func (p *Placer) followDemand(nowS float64, arrival bool) {
	p.held.Quiet = 0
	if atS, found := p.held.UnmeasuredBaseline(nowS); found {
		p.held.Quiet = p.demand.quietFor(nowS, atS)
	}
	if arrival {
		*p.demand.advance(nowS)++
	}
}
