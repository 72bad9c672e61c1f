package energy

import "math"

const (
	// sensorLagS after an instance gets work or loses it, its readings are of the new state.
	sensorLagS = 3.0
	// memoryS is the time of readings over which a gain is averaged. The profile counts for priorS of them at first.
	memoryS, priorS = 60.0, 2.0
	// wildFactor is further from the profile than a working sensor reads. An engine that hangs at a busy one's power is further too.
	wildFactor = 2.5
)

// sensor compares an instance's readings with its profile.
type sensor struct {
	// expectedJ is the profile's energy since the last reading, at atS.
	expectedJ, atS float64
	idle, busy     gain
}

// gain sums the readings of one state, and what the profile expected of them, with the older ones fading.
type gain struct{ measuredJ, expectedJ float64 }

func (s *sensor) idleGain() float64 { return s.idle.or(s.busy.or(1)) }
func (s *sensor) busyGain() float64 { return s.busy.or(s.idle.or(1)) }

func (g gain) or(otherwise float64) float64 {
	if g.measuredJ == 0 || g.expectedJ <= 0 {
		return otherwise
	}
	return g.measuredJ / g.expectedJ
}

// observe takes a reading. levelW is the profile's power for the present load, with no prompt.
func (s *sensor) observe(nowS, measuredW, levelW float64, busy, settled bool) {
	elapsedS, expectedJ := nowS-s.atS, s.expectedJ
	s.atS, s.expectedJ = nowS, 0
	if sane := measuredW > levelW/wildFactor && measuredW < levelW*wildFactor; !sane || !settled || elapsedS > sensorLagS {
		return
	}
	g := &s.idle
	if busy {
		g = &s.busy
	}
	if g.measuredJ == 0 {
		*g = gain{priorS * levelW * s.busyGain(), priorS * levelW}
	}
	// A prompt is expected all at once as it begins, so only the sums over many readings can be compared.
	kept := math.Exp(-elapsedS / memoryS)
	*g = gain{kept*g.measuredJ + measuredW*elapsedS, kept*g.expectedJ + expectedJ}
}
