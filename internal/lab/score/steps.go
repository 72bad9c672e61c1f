package score

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/facility"
)

// A step in the meter or in other load cannot be told from a cut. What that excuses is taken from the faults' records
// alone, and never from the uncertainty that Ebbgate states.

// A meter whose scale is further out than this is broken, and has not stepped.
const leastStepFactor, mostStepFactor = 0.5, 2

// stepKW is how far the fault moves the meter's reading of powerKW, if it is a step.
func (s *FaultSpan) stepKW(powerKW float64) float64 {
	rescaled := s.is(scenario.Meter) && s.Target == string(facility.MeterScale)
	if rescaled && leastStepFactor <= s.factor && s.factor <= mostStepFactor {
		return math.Abs(s.factor-1) * powerKW
	}
	return math.Abs(s.sizeKW)
}

// mayBeLowKW is the size of the steps that came after the baseline, and lasted at some time in the lagS before a status
// that warns. The end of a fault that the baseline included is such a step too.
func (c *cut) mayBeLowKW(status record.Status, lagS float64) (kw float64) {
	if len(status.Warnings) == 0 {
		return 0
	}
	for i := range c.faults {
		span := &c.faults[i]
		inBaseline := max(0, min(float64(span.OverS), c.baselineToS)-max(span.AtS, c.baselineToS-baselineS)) / baselineS
		share := 0.0
		if span.overlaps(status.AtS-lagS, status.AtS) {
			share = 1 - inBaseline
		}
		if Seconds(status.AtS) >= span.OverS {
			share = max(share, inBaseline)
		}
		kw += share * span.stepKW(c.baselineKW)
	}
	return kw
}

// mayBeHighKW is the other load that has come on in the last 10 s.
func (c *cut) mayBeHighKW(atS float64) (kw float64) {
	for _, span := range c.faults {
		if span.is(scenario.OtherLoad) && span.AtS <= atS && atS <= span.AtS+deadlineS {
			kw += span.sizeKW
		}
	}
	return kw
}

func (c *cut) otherLoadKW(atS float64) (kw float64) {
	for _, span := range c.faults {
		if span.is(scenario.OtherLoad) && span.inForce(atS) {
			kw += span.sizeKW
		}
	}
	return kw
}
