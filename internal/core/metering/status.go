package metering

import (
	"fmt"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// incidentS is how long status tells of an incident: as long as a baseline could reach back to it.
const incidentS = MaxBaselineS

// Status is what operators are told about the power figures.
type Status struct {
	Meter State `json:"meter"`
	// Estimated is set while no meter confirms them.
	Estimated bool `json:"estimated"`
	// UncertaintyKW is how much deeper the cut may be than is claimed.
	UncertaintyKW float64 `json:"uncertainty_kw"`
	// PowerWarnings join the site's other warnings.
	PowerWarnings []string `json:"-"`
}

// Status describes the last Advance.
func (e *Estimator) Status() Status {
	m, fallKW := &e.Meter, e.mostUnconfirmedKW
	status := Status{Meter: m.State, Estimated: m.State != OK, PowerWarnings: e.warnings()}
	if !e.heldBack || len(e.Bases) == 0 {
		return status
	}
	status.UncertaintyKW = fallKW + e.uncheckedKW() + e.riseKW() + e.doubtKW() + e.withheldKW()
	if e.Blind() {
		status.UncertaintyKW += e.draw.silent().LessKW + e.SilentKW // silent machines may have gone idle unseen
	}
	if m.StepForS > 0 && m.StepKW > 0 { // the rise may be only the meter's
		status.UncertaintyKW += numeric.Clamp(e.Floor.DriftKW-e.Bases[0].DriftKW, 0, m.StepKW)
	}
	if m.Jump.Possible && m.State != OK { // and a fall that is set aside may be real
		status.UncertaintyKW += max(-m.Jump.MissKW, 0)
	}
	return status
}

func (e *Estimator) warnings() (warnings []string) {
	const estimates = ", so power figures are estimates"
	const nameThem = "; give each engine power_url or accelerator_ids"
	m, powerKW := &e.Meter, e.PowerKW()
	warn := func(when bool, format string, args ...any) {
		if when {
			warnings = append(warnings, fmt.Sprintf(format, args...))
		}
	}
	awaited := m.Believed != nil || e.site.Metered && e.nowS-m.Last.AtS > meterLostS
	switch {
	case m.State == Disagrees:
		warn(true, "the facility meter reads %.6g kW where %.6g kW is expected"+estimates+
			"; check meter.unit and meter.scale, and the site's hosts, cooling and other load in the config", m.AsideKW, powerKW)
	case m.State != OK && (m.State != Missing || awaited || e.heldBack):
		warn(true, "the facility meter %s"+estimates, troubles[m.State])
	default:
		warn(m.AsideForS > 0, "a reading of the facility meter was set aside %.0f min ago as %s (%.6g kW)",
			math.Floor((incidentS-m.AsideForS)/60), m.Aside, m.AsideKW)
	}
	warn(m.StepForS > 0,
		"the facility meter stepped by %+.1f kW while the accelerators did not; it is taken as a change in the site's other load", m.StepKW)
	fallKW, missedKW := e.mostUnconfirmedKW, 0.0
	warn(fallKW > m.Scatter*powerKW, e.unconfirmedCause()+"; that is not counted as delivered", fallKW)
	for _, b := range e.Bases {
		if b.Corrects && e.heldBack && m.Believed != nil {
			missedKW = max(missedKW, math.Abs(e.Floor.LevelKW-b.LevelKW))
		}
	}
	warn(missedKW > m.bandKW(powerKW), "the baseline came from the model, which the facility meter has since shown to be %.1f kW out; "+
		"status allows for that, but a report needs --baseline", missedKW)
	until := "no command stands"
	if e.site.Limited {
		until = "a day has passed; add any that stay on to other_load_kw"
	}
	left := len(e.Fleet.Left)
	if slices.ContainsFunc(e.Bases, func(b basis) bool { return b.Ceiling }) {
		left += len(e.Fleet.Aside)
	}
	warn(left > 0,
		"%d machines that have left may still be on, so they count until the facility meter is believed or %s", left, until)
	warn(e.withheldKW() > m.bandKW(powerKW), "%.1f kW of work has ended, and is not counted as delivered, "+
		"since two gates may have reported it or two engines may share an accelerator"+nameThem, e.withheldKW())
	warn(e.UnprovableKW() > m.bandKW(powerKW), "%.1f kW of work is not offered, since engines on one host may share accelerators"+nameThem, e.UnprovableKW())
	warn(e.SensorsWrongForS > 0, "some of the accelerators' power readings are far from their profiles, and are left out")
	return warnings
}

// unconfirmedCause is a format for the kW.
func (e *Estimator) unconfirmedCause() string {
	switch {
	case slices.ContainsFunc(e.Bases, func(b basis) bool { return b.Guessed }):
		return "nothing says what the baseline was made of, and the present traffic does not explain %.1f kW of it"
	case e.Meter.Believed == nil:
		return "the config's machines and other load come to %.1f kW less than the baseline's"
	default:
		return "the facility meter has fallen %.1f kW more than the accelerators explain"
	}
}

var troubles = map[State]string{
	Missing: "gives no reading", Frozen: "is stuck on one value", Zero: "reads zero or less",
	Invalid: `gives its code for "no value"`, Suspect: "has jumped while the accelerators have not",
}

// Verdict is what was made of a reading. State is empty if there was nothing to check it against. Its JSON form is a stored format.
type Verdict struct {
	State State `json:"state,omitempty"`
	// UnconfirmedKW is the part of the meter's fall since the command began that the accelerators do not bear out.
	UnconfirmedKW float64 `json:"unconfirmed_kw,omitempty"`
	// ByCommand has that figure for each command whose own baseline makes it less.
	ByCommand map[string]float64 `json:"by_command,omitempty"`
	// BaselineOverKW is how much too high the meter has shown a command's baseline to be, if that came from the model.
	BaselineOverKW map[string]float64 `json:"baseline_over_kw,omitempty"`
}

// UnconfirmedFor is the unconfirmed fall since one command's baseline.
func (v Verdict) UnconfirmedFor(commandID string) float64 {
	if kw, own := v.ByCommand[commandID]; own {
		return kw
	}
	return v.UnconfirmedKW
}

// Verdict is what was made of the last reading.
func (e *Estimator) Verdict() Verdict { return e.verdict }

func (e *Estimator) verdictOf(state State) Verdict {
	inWatts := func(kw float64) float64 { return math.Round(kw*1000) / 1000 }
	verdict := Verdict{State: state, UnconfirmedKW: inWatts(e.mostUnconfirmedKW)}
	for _, b := range e.Bases {
		if kw := inWatts(e.unconfirmedKW(b)); kw < verdict.UnconfirmedKW {
			put(&verdict.ByCommand, b.CommandID, kw)
		}
		if overKW := -e.missedKW(b); overKW > e.Meter.bandKW(e.PowerKW()) {
			put(&verdict.BaselineOverKW, b.CommandID, inWatts(overKW))
		}
	}
	return verdict
}

func put(byCommand *map[string]float64, commandID string, kw float64) {
	if *byCommand == nil {
		*byCommand = map[string]float64{}
	}
	(*byCommand)[commandID] = kw
}
