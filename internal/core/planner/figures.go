package planner

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Evidence says what a status of Holding rests on.
type Evidence string

// The kinds of evidence. It is empty in any state but Holding.
const (
	// MeterAndEngines is a cut that the facility meter and the engines' own power both show.
	MeterAndEngines Evidence = "meter_and_engines"
	// Engines is a cut that only the engines' own power shows, because no meter is believed, or its last reading is old or low.
	Engines Evidence = "engines"
)

// Figures are three accounts of the cut in force, with no margin in any. They are zero with no command.
// Each error is one standard deviation.
type Figures struct {
	// MeteredCutKW is the baseline less the meter's last believed reading, which was taken MeteredAgeS ago. Both are nil with none.
	MeteredCutKW *float64 `json:"metered_cut_kw,omitempty"`
	MeteredAgeS  *float64 `json:"metered_age_s,omitempty"`
	// OwnCutKW is how far the engines' power and its cooling have fallen since the baseline, by their profiles and sensors.
	OwnCutKW      float64 `json:"own_cut_kw"`
	OwnCutErrorKW float64 `json:"own_cut_error_kw"`
	// ForecastCutKW is the cut expected ForecastInS from now: at the deadline, then at the start of the hold, then a moment ahead.
	ForecastCutKW   float64  `json:"forecast_cut_kw"`
	ForecastErrorKW float64  `json:"forecast_error_kw"`
	ForecastInS     float64  `json:"forecast_in_s"`
	Evidence        Evidence `json:"evidence"`
}

// figuresOf counts from the frozen baseline, as the rest of status does, though a ceiling's may have moved since.
func (p *Planner) figuresOf(nowS float64, order *plan.Order, cut *metering.Cut) Figures {
	f := Figures{OwnCutKW: cut.OwnKW - order.MovedKW, OwnCutErrorKW: cut.OwnErrorKW, ForecastInS: nearS}
	if cut.Metered != nil {
		f.MeteredCutKW, f.MeteredAgeS = new(cut.Metered.KW-order.MovedKW), new(nowS-cut.Metered.AtS)
	}
	if sinceS := nowS - order.DeadlineFromS(); sinceS < forecast.DeadlineS {
		f.ForecastInS = forecast.DeadlineS - sinceS
	} else if sinceS < forecast.HeldFromS {
		f.ForecastInS = forecast.HeldFromS - sinceS
	}
	ahead := p.prospectOf(order, cut, f.ForecastInS, p.allocator.TargetKW(nowS+f.ForecastInS)).expected()
	if p.allocator.Hold.Free { // nothing is steered
		ahead.Mean = cut.ProvenKW
	}
	f.ForecastCutKW, f.ForecastErrorKW = ahead.Mean-order.MovedKW, ahead.Deviation()
	return f
}

// evidence says what shows a cut that the estimate finds to be there. It is empty while a working meter has yet to show it.
// A hold does not end on one low reading, which may be noise or out of date: a rise that it shows lowers the estimate itself.
func (p *Planner) evidence(order *plan.Order, cut *metering.Cut) Evidence {
	reachedKW := min(forecast.DeadlineShare*order.CutKW, order.CutKW)
	switch {
	case cut.Fresh && cut.Metered.KW >= reachedKW:
		return MeterAndEngines
	case !cut.Fresh || slices.Contains(p.holding, order.CommandID):
		return Engines
	default:
		return ""
	}
}
