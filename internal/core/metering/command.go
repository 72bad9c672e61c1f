package metering

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// commandRecord is how things stood when the command in force began, and how much of the fall since is in doubt.
type commandRecord struct {
	// Idle is set by a tick with no command. Watched is false if the command was found in force.
	Idle, InForce, Watched bool
	Work                   work
	// FloorKW is the floor that the cut is counted from: at first, the baseline's.
	FloorKW float64
	// CooledKW is the work that cooling had followed at the last tick.
	CooledKW float64
	// UnconfirmedKW is the fall that only the meter shows. BlindKW is one standard deviation of the fall that only the model does.
	UnconfirmedKW, BlindKW float64
	// RiseKW is a rise that the meter shows, and that may yet prove real.
	RiseKW float64
}

func (c *commandRecord) unprovenKW() float64 { return c.UnconfirmedKW + c.BlindKW + c.RiseKW }

func (e *Estimator) followCommand(elapsedS float64, commanded bool) {
	c := &e.Command
	if !commanded {
		*c = commandRecord{Idle: true}
		if e.blind() {
			e.Confirmed = e.Work // a baseline will share the model's error
		}
		return
	}
	if !c.InForce {
		*c = commandRecord{InForce: true, Watched: c.Idle, Work: e.Work, FloorKW: e.baselineFloorKW(), CooledKW: e.Work.CooledKW}
		e.Confirmed, e.GuessingForS = e.Work, 0
	}
	e.creditFall(elapsedS)
	c.UnconfirmedKW = e.unconfirmedKW()
	c.BlindKW = 0
	c.RiseKW = 0
	if e.Meter.State == Suspect { // as far as it undoes an unconfirmed fall, it is allowed for already
		c.RiseKW = max(e.Meter.Jump.RiseKW-c.UnconfirmedKW, 0)
	}
	if change := e.Work.minus(e.Confirmed); e.blind() && e.workKW(change) < 0 {
		c.BlindKW = e.distrust() * e.errorKW(change)
	}
}

// ReachedKW is facility power to claim a cut by: NowKW, but for what has yet to come or is in doubt.
func (e *Estimator) ReachedKW() float64 { return e.NowKW() + e.aheadKW + e.DoubtKW() }

// DoubtKW is a rise that the last reading shows, beyond NowKW. It comes off whatever is claimed at once.
// It is not steered by, since it may be a spike or a late meter, and a cut that goes deeper moves flexible work for a minute.
func (e *Estimator) DoubtKW() float64 {
	c, m := &e.Command, &e.Meter
	if !c.InForce || m.State != OK && m.State != Suspect {
		return 0
	}
	return max(m.ExcessKW-c.RiseKW-c.UnconfirmedKW, 0)
}

// baselineFloorKW is the floor in a baseline that ends now.
func (e *Estimator) baselineFloorKW() float64 {
	window := e.history.window(e.nowS, plan.DefaultBaselineS)
	return window.mean(e.nowS-plan.DefaultBaselineS, func(s *second) float64 { return s.FloorKW })
}

// NewBaseline says that a command has taken a baseline of its own while another was in force. Other load is then counted
// from that one. If an older cut stays, the higher of the two floors is used, so that neither claims a fall in other load.
func (e *Estimator) NewBaseline(olderCutStays bool) {
	switch c := &e.Command; {
	case !c.InForce:
	case olderCutStays:
		c.FloorKW = max(c.FloorKW, e.baselineFloorKW())
	default:
		*c = commandRecord{Idle: true}
	}
}

// creditFall counts a slow fall of the floor toward the cut. A command can stand for days while other load drifts, and a
// cooling plant may be stronger or quicker than the config says. Neither leaves the floor far behind, as a step does.
func (e *Estimator) creditFall(elapsedS float64) {
	const driftS, mostCoolingTimes = 3600, 2
	c := &e.Command
	cooledKW := e.site.CoolingShare * max(c.CooledKW-e.Work.CooledKW, 0)
	c.CooledKW = e.Work.CooledKW
	if e.Incidents.StepForS > 0 {
		return
	}
	if fallKW := c.FloorKW - e.FloorKW; 0 < fallKW && fallKW < e.Meter.bandKW(e.PowerKW()) {
		c.FloorKW -= min(fallKW, mostCoolingTimes*cooledKW)
	}
	numeric.Approach(&c.FloorKW, e.FloorKW, elapsedS, driftS)
}

// unconfirmedKW is how much further the meter has fallen since the command began than the accelerators explain,
// beyond its noise. Whether other load went off or the meter went wrong, Ebbgate did not cut it.
func (e *Estimator) unconfirmedKW() float64 {
	if !e.Command.InForce {
		return 0
	}
	noiseKW := max(2*e.Meter.Scatter, noiseShare) * e.PowerKW()
	if e.Incidents.StepForS > 0 {
		noiseKW = 0 // the step may have been one of scale, which shows only as power falls
	}
	return max(e.Command.FloorKW-e.FloorKW-noiseKW, 0)
}

// distrust scales the doubt in the model. It is less if a meter has shown the config to be right about the site as a whole.
func (e *Estimator) distrust() float64 {
	const least, wrongShare = 0.15, 0.05
	if !e.Metered {
		return 1
	}
	return numeric.Clamp(math.Abs(e.FloorKW-e.configuredFloorKW())/(wrongShare*e.PowerKW()), least, 1)
}

// blind reports whether the model has gone unchecked for a while.
func (e *Estimator) blind() bool {
	return e.nowS-e.believedAtS > meterLostS && (e.Meter.State != OK || e.Meter.periodS() > 0)
}
