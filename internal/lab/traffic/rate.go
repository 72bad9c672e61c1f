package traffic

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// rateCurve is a scenario's arrival rate over time.
type rateCurve struct {
	initial float64
	drift   *scenario.Drift
	ramps   []ramp
	surges  []surge
}

type ramp struct{ startS, overS, from, to float64 }

type surge struct{ startS, endS, factor float64 }

func newRateCurve(s *scenario.Scenario) rateCurve {
	curve := rateCurve{initial: s.Traffic.Rate, drift: s.Traffic.Drift}
	for _, event := range s.Events {
		if change := event.Traffic; change != nil && change.Rate != nil {
			curve.ramps = append(curve.ramps, ramp{event.AtS, change.OverS, curve.level(event.AtS), *change.Rate})
		}
		if event.Surge > 0 {
			endS := math.Inf(1)
			if event.BackAfterS > 0 {
				endS = event.AtS + event.BackAfterS
			}
			curve.surges = append(curve.surges, surge{event.AtS, endS, event.Surge})
		}
	}
	return curve
}

// level is the rate before drift and surges.
func (c *rateCurve) level(atS float64) float64 {
	for _, r := range slices.Backward(c.ramps) {
		if atS >= r.startS+r.overS {
			return r.to
		}
		if atS >= r.startS {
			return r.from + (r.to-r.from)*(atS-r.startS)/r.overS
		}
	}
	return c.initial
}

func (c *rateCurve) at(atS float64) float64 {
	rate := c.level(atS)
	if c.drift != nil {
		rate *= 1 + c.drift.Share*math.Sin(2*math.Pi*atS/c.drift.PeriodS)
	}
	for _, s := range c.surges {
		if atS >= s.startS && atS < s.endS {
			rate *= s.factor
		}
	}
	return rate
}

// advance returns the time by which the given number of arrivals is expected
// after fromS, or untilS if that is sooner. The rate is taken as level within each slice.
func (c *rateCurve) advance(fromS, expected, untilS float64) float64 {
	const slicesPerS = 20
	for slice := math.Floor(fromS * slicesPerS); fromS < untilS; slice++ {
		endS := (slice + 1) / slicesPerS
		rate := c.at((slice + 0.5) / slicesPerS)
		inSlice := rate * (endS - fromS)
		if expected < inSlice {
			return fromS + expected/rate
		}
		expected -= inSlice
		fromS = endS
	}
	return untilS
}
