package planner

import (
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Meter takes a reading of the facility meter.
func (e *estimator) Meter(nowS, kw float64) { e.power.Read(nowS, kw) }

// MeterVerdict is what was made of the last reading.
func (e *estimator) MeterVerdict() metering.Verdict { return e.power.Verdict() }

// BaselineKW is mean facility power over the last windowS, and whether the meter measured it.
func (e *estimator) BaselineKW(nowS, windowS float64) (kw float64, measured bool) {
	return e.power.BaselineKW(nowS, windowS)
}

// Makeup is that of BaselineKW.
func (e *estimator) Makeup(nowS, windowS float64) plan.Makeup { return e.power.Makeup(nowS, windowS) }
