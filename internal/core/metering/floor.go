package metering

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// The floor follows a miss within noiseShare of the reading over calmS, and the rest of it over promptS.
const noiseShare, calmS, promptS = 0.005, 6.0, 1.0

// floor is the power that work does not explain. A change of LevelKW says that the floor has always been so, and a change
// of DriftKW that it has just moved. The history and the commands keep only the drift, so a new level corrects their past too.
type floor struct {
	// LevelKW is the config's until the meter's first readings give it. It is Fixed once two of them agree.
	LevelKW, DriftKW float64
	Fixed            bool
	// DroppedKW is the level by a first reading that was dropped for standing still, or 0.
	DroppedKW float64
}

func (f *floor) kw() float64 { return f.LevelKW + f.DriftKW }

// judgeLevel takes one of the meter's first readings.
func (e *Estimator) judgeLevel(r *reading, agrees bool, bandKW float64) State {
	m, f := &e.Meter, &e.Floor
	if !e.possible(r) {
		m.Jump = jump{}
		return Disagrees
	}
	// A meter that gives nonsense is now and then possible by chance, so it must give one level twice.
	again := m.Jump.MissKW != 0 && math.Abs(r.timing.beyond(r.missKW-m.Jump.MissKW)) <= bandKW
	if m.State != OK && m.State != Missing && !agrees && !again {
		m.Jump = jump{MissKW: r.missKW}
		return Suspect
	}
	e.noteUnchecked()
	firstKW, wasKW := f.DroppedKW, f.LevelKW
	if m.Believed != nil && m.Last.AtS-m.Believed.AtS >= meterLostS {
		firstKW = f.LevelKW
	}
	f.LevelKW += r.then.Leeway.beyond(r.missKW)
	// A value that comes long after the first may show load that came on between them, unless it is just what the config says.
	riseKW := f.LevelKW - firstKW
	if firstKW > 0 && riseKW > 0 && math.Abs(f.LevelKW-e.configuredLevelKW()) > min(riseKW/3, bandKW) {
		f.LevelKW, f.DriftKW = firstKW, f.DriftKW+riseKW
	}
	e.keepReadings(f.LevelKW - wasKW)
	again = r.live && m.State == OK && math.Abs(r.then.Leeway.beyond(r.missKW)) < leastBand*r.KW
	f.Fixed, f.DroppedKW = again && r.watched && r.steady(), 0
	e.SilentKW = e.draw.silent().clamp(r.then.Leeway.clamp(r.missKW)) // it is all that is known of gates yet to be heard
	e.believe(r, 1)
	return OK
}

// keepReadings keeps metered seconds at their readings when the level moves, as far as swings in work could explain that move.
// Otherwise a whole baseline would have the last reading's error of timing. A greater move shows that a reading was wrong.
func (e *Estimator) keepReadings(movedKW float64) {
	leastKW, mostKW := math.Inf(1), math.Inf(-1)
	for _, s := range e.history {
		leastKW, mostKW = min(leastKW, e.workKW(s.Work)), max(mostKW, e.workKW(s.Work))
	}
	swing := leeway{LessKW: mostKW - leastKW, MoreKW: mostKW - leastKW}
	for at := range e.history {
		if s := &e.history[at]; s.Metered {
			s.DriftKW -= swing.clamp(movedKW)
		}
	}
}

// dropLoneReading goes back to the config's level if the reading after the first shows a broken meter.
// A meter that does not move may only be slow, so its reading stays if that is the higher.
func (e *Estimator) dropLoneReading(next State) {
	m, f := &e.Meter, &e.Floor
	mayBeRight := next == OK || next == Suspect || next == Frozen && f.LevelKW > e.configuredLevelKW()-m.bandKW(e.PowerKW())
	if f.Fixed || m.Believed == nil || mayBeRight {
		return
	}
	if next == Frozen {
		f.DroppedKW = f.LevelKW
	}
	f.LevelKW, e.SilentKW, m.Believed = e.configuredLevelKW(), 0, nil
	for at := range e.history {
		e.history[at].Metered = false
	}
}

// correct takes a reading that agrees. As much of its miss as they can explain is put down to
// the machines that were silent, for as long as they stay so. The rest moves the floor.
func (e *Estimator) correct(r *reading) {
	then, now := r.then.Leeway, e.draw.silent()
	silentKW := then.clamp(r.missKW)
	shownKW := then.shareOf(now) * (now.shareOf(then)*silentKW - e.SilentKW)
	if shownKW < 0 && e.SilentKW > 0 { // a reading from before an island formed says nothing against its waking
		earlier, _ := e.history.at(r.AtS - timingS)
		shownKW *= earlier.Leeway.shareOf(now)
	}
	e.SilentKW = now.clamp(e.SilentKW + weight(r.spanS, promptS)*shownKW)

	// While work moves fast, a small miss says more of the meter's delay than of the floor.
	noiseKW := noiseShare * r.KW
	steadiness := 1 / (1 + r.slopeKW*r.slopeKW/(noiseKW*noiseKW))
	largeKW := leeway{LessKW: noiseKW, MoreKW: noiseKW}.beyond(r.unexplainedKW())
	smallKW := r.missKW - silentKW - largeKW
	driftKW := weight(r.spanS, promptS)*largeKW + steadiness*weight(r.spanS, calmS)*smallKW
	if e.SettlingForS > 0 && math.Abs(largeKW) > noiseKW { // it is the guess at cooling that is out, and not the reading
		driftKW = largeKW + smallKW
	}
	e.Floor.DriftKW, e.Floor.Fixed = e.Floor.DriftKW+driftKW, true
	// After a long gap, nothing says when the floor fell, or whether it had been too high. A baseline must not keep any of that fall.
	fellUnseen := driftKW < 0 && r.spanS > plan.DefaultBaselineS && e.Meter.periodS() == 0
	e.history.backdate(e.nowS, r.spanS, func(s *second, share float64) {
		if fellUnseen {
			share = 1
		}
		s.DriftKW += share * driftKW
	})
	if then.MoreKW < noiseKW {
		e.Meter.noteMiss(math.Abs(smallKW+largeKW)/r.KW, steadiness)
	}
	r.KW -= (1 - steadiness) * smallKW // a baseline must not keep that part of the miss either
	// A reading stands for the meter's usual interval, and not for a gap before it.
	e.believe(r, min(r.spanS, slowS, max(e.Meter.IntervalsS[1], 1)))
}

// believe writes a reading into the spanS of history that it stands for.
func (e *Estimator) believe(r *reading, spanS float64) {
	missKW := r.KW - e.workKW(r.then.Work) - e.Floor.kw()
	silentKW := r.then.Leeway.clamp(missKW)
	covered := e.history.since(r.AtS + 0.5 - spanS).before(r.AtS + 0.5)
	for at := range covered {
		covered[at].SilentKW, covered[at].DriftKW = silentKW, e.Floor.DriftKW+missKW-silentKW
		covered[at].Metered, covered[at].HungKW = true, 0
	}
	// A slow meter's reading also replaces what was guessed of silent and hung engines since its last. So does any, of resting machines.
	if e.Meter.periodS() > 0 || e.draw.RestingW > 0 && r.spanS > meterLostS {
		guessed := e.history.since(r.AtS - r.spanS).before(r.AtS + 0.5)
		for at := range guessed {
			s := &guessed[at]
			fallKW := max(s.SilentKW-s.Leeway.clamp(silentKW), 0)
			s.SilentKW, s.HungKW, s.AbsentKW = s.SilentKW-fallKW, 0, max(s.AbsentKW-e.SettledGain()*fallKW, 0)
		}
	}
	e.Checked, e.Meter.Believed, e.Meter.Jump = r.then.Work, new(e.Meter.Last), jump{}
	e.Fleet.Counted, e.Fleet.JoinedKW = e.draw.size(), 0
}
