package planner

import (
	"sort"

	"github.com/ebbgate/ebbgate/internal/core/model"
)

// acceleratorLagS is how slowly power follows load, less the age of the reports that give the load.
const acceleratorLagS = 0.15

// draw is the accelerators' power, as the reports give it.
type draw struct {
	accelerators int
	acceleratorW float64
	// unheard counts instances that have yet to report.
	unheard int
	// idleW is their profiles' idle power.
	idleW float64
	doubt doubt
	// strandedW is what it would add to wake the instances that have just been found on an island.
	strandedW float64
}

func (d *draw) add(other draw) {
	d.accelerators += other.accelerators
	d.acceleratorW += other.acceleratorW
	d.idleW += other.idleW
	d.unheard += other.unheard
	d.strandedW += other.strandedW
	d.doubt.lessKW += other.doubt.lessKW
	d.doubt.moreKW += other.doubt.moreKW
}

// doubt is how much less or more the silent instances could draw than is assumed for them.
type doubt struct{ lessKW, moreKW float64 }

func (d doubt) clamp(kw float64) float64 { return min(max(kw, -d.lessKW), d.moreKW) }

// shareOf is how much of an earlier doubt is left, as machines report again.
func (d doubt) shareOf(earlier doubt) float64 {
	if spanKW, earlierKW := d.lessKW+d.moreKW, earlier.lessKW+earlier.moreKW; spanKW < earlierKW {
		return spanKW / earlierKW
	}
	return 1
}

// moment is what was believed at one step. A reading is compared with the moment at which it was taken.
type moment struct {
	atS, modelKW, silentKW float64
	doubt                  doubt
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
	moments        []moment // the last few seconds
	estimated      trace    // a sample a second
	metered        trace    // good readings only

	meter       MeterState
	lastReading sample
	changed     sample // the model's power when the reading last changed
	lastMissKW  float64
	// oldTrimKW is the trim of a memory too old to be believed over a working meter.
	oldTrimKW *float64
}

// advance takes the fleet's draw. past is what it drew beyond that while no planner was watching, or nil.
func (e *estimator) advance(nowS, elapsedS float64, now draw, past trace, commanded bool) {
	e.SilentKW = now.doubt.clamp(e.SilentKW*now.doubt.shareOf(e.draw.doubt) + now.strandedW/1000)
	if len(e.moments) > 0 && (now.accelerators != e.draw.accelerators || now.unheard != e.draw.unheard) {
		e.changeFleet(now)
	}
	e.draw = now
	e.itKW = (now.acceleratorW + float64(now.accelerators)*e.site.HostWPerAccelerator) / 1000
	if len(e.moments) == 0 {
		e.laggedKW = e.itKW
	}
	approach(&e.laggedKW, e.itKW, elapsedS, acceleratorLagS)
	e.followCooling(elapsedS, commanded)

	if len(past) > 0 {
		e.moments = nil
	}
	for _, s := range past {
		e.moments = append(e.moments, moment{s.AtS, e.laggedKW + e.CoolingKW + s.KW, e.SilentKW, now.doubt})
	}
	e.moments = append(e.moments[e.momentAt(nowS-e.site.MeterDelayS-5):], moment{nowS, e.laggedKW + e.CoolingKW, e.SilentKW, now.doubt})
	// Until a reading comes from a moment that it knows, the model starts from the last one.
	if readings := e.metered.since(nowS - meterLostS); !e.Trimmed && len(readings) > 0 {
		last := readings[len(readings)-1]
		at := e.momentAt(e.takenS(last.AtS))
		e.trim(at, e.missKW(at, last.KW))
	}
	e.record(nowS, past)
	if e.meter == "" || nowS-e.lastReading.AtS > meterLostS {
		e.meter = MeterMissing
	}
}

// followCooling lets cooling lag only around a cut, since nothing else moves load
// that fast. At other times it is taken as settled, so that a wrong first guess cannot linger.
func (e *estimator) followCooling(elapsedS float64, commanded bool) {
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
}

// changeFleet allows for gates that joined or left. Their machines drew power
// before and go on drawing it, so it only passes between the trim and the model.
func (e *estimator) changeFleet(now draw) {
	if !e.Trimmed {
		e.calibration, e.moments = calibration{}, nil // the fleet is still gathering
		return
	}
	itKW := (now.idleW - e.draw.idleW + float64(now.accelerators-e.draw.accelerators)*e.site.HostWPerAccelerator) / 1000
	coolingKW := e.site.CoolingShare * itKW
	e.laggedKW += itKW
	e.CoolingKW += coolingKW
	e.TrimKW -= itKW + coolingKW
	for i := range e.moments {
		e.moments[i].modelKW += itKW + coolingKW
	}
}

// nowKW is facility power now.
func (e *estimator) nowKW() float64 { return e.laggedKW + e.CoolingKW + e.TrimKW + e.SilentKW }

// instantKW is where facility power is heading for the present load.
func (e *estimator) instantKW() float64 { return e.nowKW() + e.itKW - e.laggedKW }

// momentAt is the position of the first moment from that time on, or else of the last, or else 0.
func (e *estimator) momentAt(atS float64) int {
	return sort.Search(len(e.moments)-1, func(i int) bool { return e.moments[i].atS >= atS })
}

// modelKW is the untrimmed model at a recent time, or 0 before the first step.
func (e *estimator) modelKW(atS float64) float64 {
	if len(e.moments) == 0 {
		return 0
	}
	return e.moments[e.momentAt(atS)].modelKW
}
