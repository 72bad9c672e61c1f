package planner

// Evidence says what a status of Holding rests on.
type Evidence string

// The kinds of evidence. It is empty in any state but Holding.
const (
	// MeterAndEngines is a cut that the facility meter and the engines' own power both show.
	MeterAndEngines Evidence = "meter_and_engines"
	// Engines is a cut that only the engines' own power shows, because no meter is believed or its reading is old.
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
