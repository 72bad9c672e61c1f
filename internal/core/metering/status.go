package metering

import (
	"fmt"
	"math"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// incidentS is how long status tells of an incident: as long as a baseline could reach back to it.
const incidentS = MaxBaselineS

// incidents are the last of each kind, with how much longer each is told of.
type incidents struct {
	SetAside               State
	StepKW                 float64
	SetAsideForS, StepForS float64
	SensorsForS            float64
}

// age keeps a step until the command is over, since it bears on all of that command's figures.
func (i *incidents) age(elapsedS float64, commanded bool) {
	i.SetAsideForS = max(i.SetAsideForS-elapsedS, 0)
	i.SensorsForS = max(i.SensorsForS-elapsedS, 0)
	if !commanded {
		i.StepForS = max(i.StepForS-elapsedS, 0)
	}
}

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
	c, m := &e.Command, &e.Meter
	fallKW := e.mostUnconfirmedKW()
	status := Status{Meter: m.State, Estimated: m.State != OK, UncertaintyKW: fallKW + c.BlindKW + c.RiseKW + e.DoubtKW()}
	if c.InForce && e.blind() {
		status.UncertaintyKW += e.draw.silent().LessKW + e.SilentKW // silent machines may have gone idle unseen
	}
	if c.InForce && e.Incidents.StepForS > incidentS-plan.DefaultBaselineS {
		// A rise may be only the meter's, and a fall may have been left out of the baseline.
		status.UncertaintyKW += max(math.Abs(e.Incidents.StepKW)-c.UnconfirmedKW, 0)
	}
	if c.InForce && (m.State == Suspect || m.State == Disagrees) {
		status.UncertaintyKW += m.Jump.FallKW
	}
	warn := func(format string, args ...any) {
		status.PowerWarnings = append(status.PowerWarnings, fmt.Sprintf(format, args...))
	}
	const estimates = ", so power figures are estimates"
	switch {
	case m.State == Disagrees:
		warn("the facility meter reads %.6g kW where %.6g kW is expected"+estimates+
			"; check meter.unit and meter.scale, and the site's hosts, cooling and other load in the config", m.AsideKW, e.PowerKW())
	case m.State != OK && (m.State != Missing || e.Metered || c.InForce):
		warn("the facility meter %s"+estimates, m.State.trouble())
	case e.Incidents.SetAsideForS > 0:
		warn("a reading of the facility meter was set aside %.0f min ago as %s (%.6g kW)",
			math.Floor((incidentS-e.Incidents.SetAsideForS)/60), e.Incidents.SetAside, m.AsideKW)
	}
	if e.Incidents.StepForS > 0 {
		warn("the facility meter stepped by %+.1f kW while the accelerators did not; it is taken as a change in the site's other load",
			e.Incidents.StepKW)
	}
	if fallKW > m.Scatter*e.PowerKW() {
		warn("the facility meter has fallen %.1f kW more than the accelerators explain; that is not counted as delivered", fallKW)
	}
	if missedKW := c.mostMissedKW(); missedKW > m.bandKW(e.PowerKW()) {
		warn("the baseline came from the model, which the facility meter has since shown to be %.1f kW out; "+
			"status allows for that, but a report needs --baseline", missedKW)
	}
	if len(e.Left) > 0 && e.blind() {
		warn("machines that have left may still be on, so %.1f kW is counted for them until the facility meter is believed or no command stands",
			e.idleKW(e.withLeavers(fleetSize{})))
	}
	if e.Incidents.SensorsForS > 0 {
		warn("some of the accelerators' power readings are far from their profiles, and are left out")
	}
	return status
}

func (s State) trouble() string {
	return map[State]string{
		Missing: "gives no reading", Frozen: "is stuck on one value", Zero: "reads zero or less",
		Invalid: `gives its code for "no value"`, Suspect: "has jumped while the accelerators have not",
	}[s]
}
