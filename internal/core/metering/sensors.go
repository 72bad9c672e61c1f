package metering

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// Gains are one pool's measured power over its profiles'. Start from NewGains, and keep them across a change of leader.
type Gains struct {
	IdleGain, BusyGain float64
	Idle, Busy         gainRecord
	// WildForS is for how long some reading has been wild. One that is only out of step with its load soon passes.
	WildForS float64
}

// gainRecord says how many time constants of readings a gain rests on, and for how long readings have contradicted it.
type gainRecord struct{ Evidence, AsideForS float64 }

// NewGains takes the profiles as written.
func NewGains() Gains { return Gains{IdleGain: 1, BusyGain: 1} }

// Readings gathers one tick's sensor readings of a pool.
type Readings struct {
	idle, busy sums
	wild       int
}

type sums struct {
	measuredW, profileW float64
	count               int
}

// wildFactor is further from its profile than any working sensor reads.
const wildFactor = 2.5

// mostGain bounds what sensors alone can add to the offer. If they are right to read higher, a cut only runs deeper.
const mostGain = 1.2

// Add takes the reading of an instance whose load has held long enough for a sensor to show it. 0 is no reading.
func (r *Readings) Add(measuredW, profileW float64, busy bool) {
	s := &r.idle
	if busy {
		s = &r.busy
	}
	if plausible(measuredW, profileW) {
		s.measuredW, s.profileW, s.count = s.measuredW+measuredW, s.profileW+profileW, s.count+1
	} else if measuredW != 0 {
		r.wild++
	}
}

// AddUnsettled takes the reading of an instance whose load changes faster than its sensor shows, as a prefill worker's does.
// If that is far from its present load it is left out, but it is wild only if no load would explain it.
func (r *Readings) AddUnsettled(measuredW, profileW, idleW, peakW float64) {
	if plausible(measuredW, profileW) || !plausible(measuredW, numeric.Clamp(measuredW, idleW, peakW)) {
		r.Add(measuredW, profileW, true)
	}
}

func plausible(measuredW, profileW float64) bool {
	return measuredW > profileW/wildFactor && measuredW < profileW*wildFactor
}

// Calibrate moves the gains of a pool of so many instances. The more of them the readings cover, the more they count.
func (e *Estimator) Calibrate(g *Gains, r Readings, instances int, elapsedS float64) {
	const warnedS = 60
	e.follow(&g.BusyGain, &g.Busy, r.busy, instances, elapsedS)
	e.follow(&g.IdleGain, &g.Idle, r.idle, instances, elapsedS)
	if g.Idle.Evidence == 0 {
		g.IdleGain = g.BusyGain
	}
	g.WildForS += elapsedS
	if r.wild == 0 {
		g.WildForS = 0
	}
	capped := r.busy.count > 0 && g.BusyGain == mostGain && g.Busy.Evidence > 1
	if capped || g.WildForS > stepS || r.busy.count > 0 && g.Busy.AsideForS > stepS || r.idle.count > 0 && g.Idle.AsideForS > stepS {
		e.SensorsWrongForS = warnedS
	}
}

// follow sets aside a pool's readings when they jump together: hardware does not change at a stroke, and a fall would pass for a cut.
func (e *Estimator) follow(gain *float64, record *gainRecord, s sums, instances int, elapsedS float64) {
	// One instance's reading strays by up to oneStray, as prefills come and go.
	const settled, leastJump, oneStray = 4, 0.1, 0.4
	if s.count == 0 {
		return
	}
	read := numeric.Clamp(s.measuredW/s.profileW, 0.5, 2)
	if record.Evidence >= settled && math.Abs(read / *gain - 1) > leastJump+oneStray/math.Sqrt(float64(s.count)) {
		record.AsideForS += elapsedS
		if record.AsideForS < strangeStepS || e.heldBack {
			return
		}
		record.Evidence = 0
	}
	memoryS := 3 * float64(instances+20) / float64(s.count+20)
	numeric.Approach(gain, read, elapsedS, memoryS)
	*gain = min(*gain, mostGain)
	record.Evidence, record.AsideForS = record.Evidence+elapsedS/memoryS, 0
}
