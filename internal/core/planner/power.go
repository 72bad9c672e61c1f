package planner

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// acceleratorLagS is how slowly power follows load, less the age of the reports that give the load.
	acceleratorLagS = 0.15
	// MaxBaselineS is the longest window that a baseline can be taken over.
	MaxBaselineS = 900.0
	// meterLostS is how long the meter may be silent, or stuck, before it is reported.
	meterLostS = 5.0
	// pollS is the mean time that a new reading waits to be polled.
	pollS = 0.2
	// trimS is how slowly the meter corrects the model. fastTrimS applies to an error well
	// above its noise, and blindTrimS when it is the only witness to silent machines.
	trimS, fastTrimS, blindTrimS = 6.0, 2.0, 0.7
)

// MeterState says whether the facility meter can be believed.
type MeterState string

// The states of the meter. In all but the first, power figures come from the model.
const (
	MeterOK      MeterState = "ok"
	MeterMissing MeterState = "missing"
	MeterFrozen  MeterState = "frozen"
	MeterZero    MeterState = "zero"
)

// draw is the accelerators' power, as the reports give it.
type draw struct {
	accelerators int
	acceleratorW float64
	// unheard counts instances that have yet to report.
	unheard int
	// idleW is their profiles' idle power.
	idleW float64
	// How far the silent instances could be below or above what is assumed for them.
	silentAboveIdleW, silentBelowFullW float64
	// strandedW is what it would add to wake the instances that have just been found on an island.
	strandedW float64
}

func (d *draw) add(other draw) {
	d.accelerators += other.accelerators
	d.acceleratorW += other.acceleratorW
	d.idleW += other.idleW
	d.unheard += other.unheard
	d.strandedW += other.strandedW
	d.silentAboveIdleW += other.silentAboveIdleW
	d.silentBelowFullW += other.silentBelowFullW
}

// calibration is the part of the estimate that took time to learn.
type calibration struct {
	CoolingKW float64
	// CoolingLagsForS is how much longer cooling is taken to lag behind a cut.
	CoolingLagsForS float64
	// TrimKW is what the meter shows beyond the model, and SilentKW the part put down to silent machines.
	TrimKW, SilentKW float64
	Trimmed          bool
}

// estimator knows facility power sooner than the meter does, from the gates'
// reports, and as truly, because the meter trims it.
type estimator struct {
	calibration
	site model.Site

	draw           draw
	itKW, laggedKW float64
	modelled       trace // recent, untrimmed
	estimated      trace // a sample a second
	metered        trace // good readings only

	meter       MeterState
	lastReading sample
	changed     sample // the model's power when the reading last changed
	// islandUnseenS is until when an island may not have woken yet, so that readings cannot clear it.
	islandUnseenS float64
	pinned        bool
	lastMissKW    float64
}

func (e *estimator) advance(nowS, elapsedS float64, now draw, commanded bool) {
	// What was put down to a silent machine goes when it reports again.
	e.SilentKW = min(max(e.SilentKW, -now.silentAboveIdleW/1000), now.silentBelowFullW/1000)
	if now.silentBelowFullW < e.draw.silentBelowFullW {
		e.SilentKW *= now.silentBelowFullW / e.draw.silentBelowFullW
	}
	// The model of a time when much of the fleet was silent is no yardstick for the readings still to come from it.
	if (e.draw.silentBelowFullW-now.silentBelowFullW)/1000 > 0.01*e.itKW {
		e.modelled = nil
	}
	if now.strandedW > 0 {
		e.SilentKW += now.strandedW / 1000
		e.islandUnseenS = nowS + plan.StaleS
	}
	if len(e.modelled) > 0 && (now.accelerators != e.draw.accelerators || now.unheard != e.draw.unheard) {
		e.changeFleet(now)
	}
	e.draw = now
	e.itKW = (now.acceleratorW + float64(now.accelerators)*e.site.HostWPerAccelerator) / 1000
	if len(e.modelled) == 0 {
		e.laggedKW = e.itKW
	}
	approach(&e.laggedKW, e.itKW, elapsedS, acceleratorLagS)

	// Only a cut moves load faster than cooling follows. At other times cooling
	// is taken as settled, so that a wrong first guess cannot linger.
	e.CoolingLagsForS = max(e.CoolingLagsForS-elapsedS, 0)
	if commanded {
		e.CoolingLagsForS = 4 * e.site.CoolingLagS
	}
	switch settledKW := e.site.CoolingShare * e.itKW; {
	case e.CoolingKW == 0:
		e.CoolingKW = settledKW
	case e.CoolingLagsForS > 0:
		approach(&e.CoolingKW, settledKW, elapsedS, e.site.CoolingLagS)
	default:
		approach(&e.CoolingKW, settledKW, elapsedS, min(5, e.site.CoolingLagS))
	}

	e.modelled = append(e.modelled.since(nowS-e.site.MeterDelayS-5), sample{nowS, e.laggedKW + e.CoolingKW})
	// Until a reading can be compared with the model of its own moment, the model starts from the last one.
	if !e.Trimmed && !e.pinned && len(e.metered.since(nowS-meterLostS)) > 0 {
		e.pinned = true
		e.trim(e.metered[len(e.metered)-1].KW - e.nowKW())
	}
	if len(e.estimated) == 0 || nowS-e.estimated[len(e.estimated)-1].AtS > 0.9 {
		e.estimated = append(e.estimated.since(nowS-MaxBaselineS), sample{nowS, e.nowKW()})
	}
	if e.meter == "" || nowS-e.lastReading.AtS > meterLostS {
		e.meter = MeterMissing
	}
}

// changeFleet allows for gates that joined or left. Their machines drew power
// before and go on drawing it, so it only passes between the trim and the model.
func (e *estimator) changeFleet(now draw) {
	if !e.Trimmed {
		e.calibration, e.modelled, e.pinned = calibration{}, nil, false // the fleet is still gathering
		return
	}
	itKW := (now.idleW - e.draw.idleW + float64(now.accelerators-e.draw.accelerators)*e.site.HostWPerAccelerator) / 1000
	coolingKW := e.site.CoolingShare * itKW
	e.laggedKW += itKW
	e.CoolingKW += coolingKW
	e.TrimKW -= itKW + coolingKW
	for i := range e.modelled {
		e.modelled[i].KW += itKW + coolingKW
	}
}

// nowKW is facility power now.
func (e *estimator) nowKW() float64 { return e.laggedKW + e.CoolingKW + e.TrimKW + e.SilentKW }

// instantKW is where facility power is heading for the present load.
func (e *estimator) instantKW() float64 { return e.nowKW() + e.itKW - e.laggedKW }

// Meter takes a reading of the facility meter.
func (p *Planner) Meter(nowS, kw float64) { p.power.read(nowS, kw) }

func (e *estimator) read(nowS, kw float64) {
	if math.IsNaN(kw) || math.IsInf(kw, 0) {
		return
	}
	takenS := nowS - e.site.MeterDelayS - pollS
	modelKW := e.modelled.at(takenS)
	previous := e.lastReading
	e.lastReading = sample{nowS, kw}
	switch {
	case kw < 0.1*modelKW || kw <= 0:
		e.meter = MeterZero
	case kw == previous.KW:
		// A repeat is no news. A coarse meter on a quiet site repeats too, but seldom for long.
		stuckS, movedShare := nowS-e.changed.AtS, math.Abs(modelKW/e.changed.KW-1)
		if stuckS > 4*meterLostS || stuckS > 2 && movedShare > 0.01 {
			e.meter = MeterFrozen
		}
	default:
		e.meter, e.changed = MeterOK, sample{nowS, modelKW}
		e.metered = append(e.metered.since(nowS-MaxBaselineS), e.lastReading)
		if len(e.modelled) == 0 || takenS < e.modelled[0].AtS {
			return // taken before this planner began
		}
		missKW := kw - modelKW - e.TrimKW - e.SilentKW
		if takenS < e.islandUnseenS {
			missKW = max(missKW, 0)
		}
		// While power moves fast, a small error in the delay would look like a large one in the model.
		calm := math.Abs(e.modelled.at(takenS+1)-e.modelled.at(takenS-1)) < 0.012*modelKW
		if !e.Trimmed {
			e.Trimmed = true
			e.trim(missKW)
		} else if memoryS := e.trimMemoryS(missKW, modelKW); calm || memoryS == blindTrimS {
			e.trim(missKW * (1 - fade(min(nowS-previous.AtS, 2), memoryS)))
		}
	}
}

// trimMemoryS shortens when machines are silent, or two readings in a row miss the same way by more than noise.
func (e *estimator) trimMemoryS(missKW, modelKW float64) float64 {
	noiseKW, lastMissKW := 0.005*modelKW, e.lastMissKW
	e.lastMissKW = missKW
	switch {
	case e.draw.silentBelowFullW/1000 > 2*noiseKW:
		return blindTrimS
	case min(missKW, lastMissKW) > noiseKW || max(missKW, lastMissKW) < -noiseKW:
		return fastTrimS
	default:
		return trimS
	}
}

func (e *estimator) trim(correctionKW float64) {
	// A silent machine is assumed to be drawing power until the meter shows otherwise.
	silentKW := min(max(e.SilentKW+correctionKW, -e.draw.silentAboveIdleW/1000), e.draw.silentBelowFullW/1000)
	e.TrimKW += correctionKW - (silentKW - e.SilentKW)
	e.SilentKW = silentKW
}

// BaselineKW is mean facility power over the last windowS. It is measured if
// the meter covered at least half of that time, and else the model's estimate.
// If no controller was watching either, it is the last windowS that one was.
func (p *Planner) BaselineKW(nowS, windowS float64) (kw float64, measured bool) {
	e := &p.power
	estimated := e.estimated.since(nowS - windowS)
	if float64(len(estimated)) < windowS/2 {
		estimated = e.estimated[max(len(e.estimated)-int(windowS), 0):]
	}
	if len(estimated) == 0 {
		return e.nowKW(), false
	}
	if metered := e.metered.since(estimated[0].AtS - 1); 2*metered.seconds() >= len(estimated) {
		return metered.mean(), float64(e.metered.since(nowS-windowS).seconds()) >= windowS/2
	}
	return estimated.mean(), false
}
