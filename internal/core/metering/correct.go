package metering

import "math"

const (
	// pollS is the mean time that a new reading waits to be polled, and timingS how wrong the meter's delay may be.
	pollS, timingS = 0.2, 1.5
	// The floor follows a miss within noiseShare of the reading over calmS, and the rest of it over promptS.
	noiseShare, calmS, promptS = 0.005, 6.0, 1.0
)

// check is a fresh reading beside the estimate for the time that it was taken.
type check struct {
	Sample
	// spanS is the time since the reading before.
	spanS   float64
	then    second
	watched bool
	// before is the leeway of the machines that were surely silent when it was taken.
	before leeway
	// missKW is what it shows beyond the estimate.
	missKW float64
	// An error in the meter's timing would explain a miss within timing. driftKW is how far work moved across it.
	timing  leeway
	driftKW float64
}

// takenS is when the meter took a reading that arrived at readS.
func (e *Estimator) takenS(readS float64) float64 { return readS - e.site.MeterDelayS - pollS }

// check allows that a slow meter may show any moment of its period, or the mean.
func (e *Estimator) check(readS, kw, spanS float64) check {
	c := check{Sample: Sample{AtS: e.takenS(readS), KW: kw}, spanS: spanS}
	c.then, c.watched = e.history.at(c.AtS)
	workKW := e.workKW(c.then.Work)
	c.missKW = kw - workKW - e.FloorKW
	fromS, toS := c.AtS-e.Meter.periodS()-timingS, c.AtS+timingS
	first, _ := e.history.at(fromS)
	last, _ := e.history.at(toS)
	c.before = first.Leeway
	c.then.Leeway = c.then.Leeway.widest(last.Leeway) // a machine is found to be silent only a second after it has died
	for _, s := range append(history{first, last}, e.history.since(fromS).before(toS)...) {
		movedKW := e.workKW(s.Work) - workKW
		c.timing = c.timing.widest(leeway{LessKW: -movedKW, MoreKW: movedKW})
	}
	c.driftKW = e.workKW(last.Work.minus(first.Work)) / 2
	return c
}

// unexplainedKW is the part of the miss that neither silent machines nor timing could account for.
func (c *check) unexplainedKW() float64 { return c.timing.beyond(c.then.Leeway.beyond(c.missKW)) }

// steady reports whether work moved little enough for a reading to fix the floor.
func (e *Estimator) steady(c *check) bool { return math.Abs(c.driftKW) < leastBand*c.KW }

// correct takes a believed reading. As much of its miss as they can explain is put down to
// the machines that were silent, for as long as they stay so. The rest moves the floor.
func (e *Estimator) correct(c *check) {
	noiseKW := noiseShare * c.KW
	then, now := c.then.Leeway, e.draw.silent()
	silentKW := then.clamp(c.missKW)
	shownKW := then.shareOf(now) * (now.shareOf(then)*silentKW - e.SilentKW)
	if shownKW < 0 && e.SilentKW > 0 { // a reading from before an island formed says nothing against its waking
		shownKW *= c.before.shareOf(now)
	}
	followedKW := weight(c.spanS, promptS) * shownKW
	e.SilentKW = now.clamp(e.SilentKW + followedKW)

	// While work moves fast, a small miss says more of the meter's delay than of the floor.
	steadiness := 1 / (1 + c.driftKW*c.driftKW/(noiseKW*noiseKW))
	largeKW := leeway{LessKW: noiseKW, MoreKW: noiseKW}.beyond(c.unexplainedKW())
	smallKW := c.missKW - silentKW - largeKW
	correctionKW := weight(c.spanS, promptS)*largeKW + steadiness*weight(c.spanS, calmS)*smallKW
	e.FloorKW += correctionKW
	if e.Meter.periodS() == 0 {
		// Machines that have reported again explain a rise only as far as they bore it out.
		deniedKW := max((1-now.shareOf(then))*silentKW-max(e.Command.ReturnedKW, 0), 0)
		e.Meter.noteExcess(c, c.missKW-silentKW-correctionKW+deniedKW, shownKW-followedKW)
		// One low reading may be a spike, so a fall of silent machines is claimed only as far as two show it.
		e.Meter.ExcessKW += max(-followedKW-e.Meter.SilentFallKW-e.Meter.bandKW(c.KW), 0)
		e.Meter.SilentFallKW = max(-shownKW, 0)
	}
	e.history.backdate(e.nowS, c.spanS, func(s *second, share float64) { s.FloorKW += share * correctionKW })
	if then.MoreKW < noiseKW {
		e.Meter.noteMiss(math.Abs(smallKW+largeKW)/c.KW, steadiness)
	}
	c.KW -= (1 - steadiness) * smallKW // a baseline must not keep that part of the miss either
	e.believe(c, min(c.spanS, slowS))
}

// noteExcess takes what a believed reading still shows over the estimate, and over what silent machines are taken to draw.
// A rise in other load hides in the meter's timing while power falls. A large one shows in one reading, and a small one by lasting.
func (m *meterRecord) noteExcess(c *check, leftKW, silentKW float64) {
	const lastingS = 2
	lateKW := math.Abs(c.driftKW) * pollS / timingS
	m.LastingKW += weight(c.spanS, lastingS) * (leftKW - lateKW - m.LastingKW)
	if leftKW > m.bandKW(c.KW)/2+2*lateKW {
		m.ExcessKW = leftKW
	} else if m.LastingKW > m.Scatter*c.KW {
		m.ExcessKW = min(m.LastingKW, max(leftKW, 0))
	}
	m.ExcessKW += max(silentKW, 0)
}

// believe writes a reading into the seconds that it stands for.
func (e *Estimator) believe(c *check, spanS float64) {
	missKW := c.KW - e.workKW(c.then.Work) - e.FloorKW
	silentKW := c.then.Leeway.clamp(missKW)
	covered := e.history.since(c.AtS + 0.5 - spanS).before(c.AtS + 0.5)
	for i := range covered {
		covered[i].SilentKW = silentKW
		covered[i].FloorKW = e.FloorKW + missKW - silentKW
		covered[i].Metered, covered[i].HungKW = true, 0
	}
	if e.Meter.periodS() > 0 { // a slow meter's reading also replaces what was guessed of silent and hung engines since its last
		guessed := e.history.since(c.AtS - c.spanS).before(c.AtS + 0.5)
		for i := range guessed {
			guessed[i].SilentKW, guessed[i].HungKW = min(guessed[i].SilentKW, guessed[i].Leeway.clamp(silentKW)), 0
		}
	}
	e.ShownHungKW = max(c.before.LessKW+min(silentKW, 0), 0)
	e.meterForeign(c)
	e.Confirmed, e.believedAtS, e.Meter.Jump = c.then.Work, e.last.AtS, jump{}
}
