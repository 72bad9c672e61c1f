package metering

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// Cut is how far power has fallen from one command's baseline. Each error is one standard deviation.
type Cut struct {
	// OwnKW is the fall in what the machines themselves draw.
	OwnKW, OwnErrorKW float64
	// Metered is the fall by the last believed reading, with the time that it was taken, or nil.
	// Fresh is set while such readings come every few seconds.
	Metered *Sample
	Fresh   bool
	// ProvenKW is the lesser of the two, once the metered cut is carried forward by what work has done since the reading.
	// With no meter to check it, it is the machines' own cut less the error in that.
	ProvenKW, ProvenErrorKW float64
	// AheadKW is the part of a steep fall that has probably come since the last reports. ProvenKW leaves it out.
	AheadKW float64
	// DoubtKW is the part of the meter's last word that ProvenKW allows for, and NowKW does not.
	DoubtKW float64
}

// Cut counts from the baseline that a command is steered by.
func (e *Estimator) Cut(commandID string, baselineKW float64) Cut {
	// The baseline and the floor are means of many readings, which leaves half of one reading's miss.
	const averagedMiss = 0.5
	b, m := e.basisOf(commandID), &e.Meter
	unseenKW := math.Hypot(e.draw.wanderKW(), b.ErrorKW)
	cut := Cut{AheadKW: e.aheadKW, DoubtKW: e.doubtKW(), ProvenErrorKW: math.Hypot(averagedMiss*e.MissKW(), unseenKW)}
	cut.ProvenKW = baselineKW + e.lacksKW(b) - e.NowKW() - e.aheadKW - e.surgeKW() - cut.DoubtKW

	ownBaselineKW := baselineKW + e.correctionKW(b)
	cut.OwnKW = ownBaselineKW - e.PowerKW() + e.Floor.DriftKW - b.DriftKW - b.AllowedKW - e.Fleet.JoinedKW - e.unshownRestKW(b.DriftKW)
	cut.OwnErrorKW = math.Hypot(e.errorKW(e.Work.minus(b.Work)), unseenKW)
	if m.Believed != nil {
		cut.Metered = &Sample{AtS: e.takenS(m.Believed.AtS), KW: ownBaselineKW - m.Believed.KW}
		cut.Fresh = !e.Blind() && m.periodS() == 0
	}
	return cut
}

// surgeKW is the rest of a steep rise in work that has begun. Power follows it while status is still being read.
func (e *Estimator) surgeKW() float64 {
	return max(e.draw.workKW()-e.Work.NowKW-leastBand*e.PowerKW(), 0)
}

// shown is what the last reading shows beyond work: the floor and silent machines together, before any averaging.
// It is zero if other load could not explain that reading.
type shown struct {
	// ReadKW is that figure. KW is higher if the reading before was, and this one does not prove a fall.
	KW, ReadKW float64
	// LateKW is what a late poll could have added to it.
	LateKW float64
}

func (e *Estimator) noteShown(r *reading) {
	m, before := &e.Meter, e.Meter.Shown
	bandKW := m.bandKW(r.KW)
	if !e.Floor.Fixed || math.Abs(r.unexplainedKW()) > bandKW && (!e.possible(r) || !e.likelyStep(r)) {
		m.Shown = shown{}
		return
	}
	kw := e.Floor.kw() + r.missKW
	if !r.watched || m.periodS() > 0 { // work is not known well enough for the moment that was read
		kw -= r.timing.clamp(r.missKW)
	}
	m.Shown = shown{KW: kw, ReadKW: kw, LateKW: math.Abs(r.slopeKW) * pollS / timingS}
	// Among silent machines, one low reading may be a spike and not their deaths, or may have been taken as they came back.
	if m.State == OK && m.periodS() == 0 && r.then.Leeway != (leeway{}) {
		m.Shown.KW = max(kw, before.ReadKW-bandKW, min(before.ReadKW, kw+r.timing.LessKW))
	}
}

// doubtKW is a rise that the last reading shows beyond NowKW, and beyond its noise.
// It is not steered by, since it may be a spike or a late meter, and a cut that goes deeper moves flexible work for a minute.
func (e *Estimator) doubtKW() float64 {
	m := &e.Meter
	if !e.heldBack || m.State != OK && m.State != Suspect || m.State == OK && e.Blind() {
		return 0
	}
	riseKW := m.Shown.KW - e.Floor.kw() - e.SilentKW
	if riseKW < m.bandKW(e.PowerKW())/2+2*m.Shown.LateKW {
		riseKW = max(riseKW-m.Scatter*e.PowerKW()-2*m.Shown.LateKW, 0) // a smaller rise counts by as much as it passes the usual miss
	}
	return max(max(riseKW, e.switchedOnKW())-e.riseKW()-e.leastUnconfirmedKW, 0)
}

// switchedOnKW is the floor of the machines that have joined since the last reading, and may have been switched on just then.
// Those that only make up for others that left are gates that have restarted, on machines that the meter has counted all along.
func (e *Estimator) switchedOnKW() float64 {
	if e.Blind() {
		return 0
	}
	then, _ := e.history.at(e.takenS(e.Meter.Believed.AtS) - timingS)
	kw := e.fleetFloorKW() - then.FleetKW
	for _, s := range slices.Backward(e.history.before(then.AtS)) {
		if kw <= 0 {
			break
		}
		kw = min(kw, e.fleetFloorKW()-s.FleetKW)
	}
	return max(kw, 0)
}

// riseKW is a rise that two readings show, and that may yet prove real. As far as it undoes an unconfirmed fall, it is allowed for already.
func (e *Estimator) riseKW() float64 {
	if !e.heldBack || e.Meter.State != Suspect {
		return 0
	}
	return max(e.Meter.Jump.RiseKW-e.leastUnconfirmedKW, 0)
}

// uncheckedKW is one standard deviation of the fall that only the model shows.
// It is less if a meter has shown the config to be right about the machines as a whole.
func (e *Estimator) uncheckedKW() float64 {
	const leastDistrust, wrongShare = 0.15, 0.05
	if !e.heldBack || !e.Blind() {
		return 0
	}
	distrust, change := 1.0, e.Work.minus(e.Checked)
	if e.workKW(change) >= 0 {
		distrust = 0
	} else if e.Floor.Fixed {
		distrust = numeric.Clamp(math.Abs(e.Floor.kw()-e.fleetFloorKW())/(wrongShare*e.PowerKW()), leastDistrust, 1)
	}
	return math.Hypot(distrust*e.errorKW(change), e.draw.wanderKW())
}

// unconfirmedKW is how much further the meter has fallen since a baseline than the accelerators explain, beyond
// its noise. Whether other load went off or the meter went wrong, Ebbgate did not cut it.
func (e *Estimator) unconfirmedKW(b basis) float64 {
	if !e.heldBack {
		return 0
	}
	// Other load that goes off makes room under a ceiling, but no reading makes the machines draw less than their own floor.
	fromKW := min(max(b.LevelKW, e.Floor.LevelKW)+b.DriftKW, e.fleetFloorKW())
	switch floorKW := e.Floor.LevelKW + b.DriftKW + b.AllowedKW; {
	case b.Ceiling:
	case b.Corrects:
		fromKW = floorKW
	default:
		fromKW = max(fromKW, floorKW)
	}
	noiseKW := max(2*e.Meter.Scatter, noiseShare) * e.PowerKW()
	if e.Meter.StepForS > 0 || e.Meter.Believed == nil {
		noiseKW = 0 // the step may have been one of scale, which shows only as power falls
	}
	// A fall of twice the noise is real, so all of it is left out.
	fallKW := fromKW - e.Floor.kw()
	return max(min(2*(fallKW-noiseKW), fallKW), 0)
}

// tallyUnconfirmed follows any change in the floor or the bases.
func (e *Estimator) tallyUnconfirmed() {
	e.leastUnconfirmedKW, e.mostUnconfirmedKW = 0, 0
	for at, b := range e.Bases {
		kw := e.unconfirmedKW(b)
		if e.mostUnconfirmedKW = max(e.mostUnconfirmedKW, kw); at == 0 || kw < e.leastUnconfirmedKW {
			e.leastUnconfirmedKW = kw
		}
	}
}
