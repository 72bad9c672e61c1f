package facility

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	meterPeriodS = 1
	meterNoise   = 0.002 // standard deviation
	meterBias    = 0.005
	// roundingS keeps a sample that is due at a tick from slipping to the next.
	roundingS = 1e-4
)

// MeterFault is a way in which the meter fails.
type MeterFault string

// The meter's faults.
const (
	MeterHealthy  MeterFault = ""
	MeterFrozen   MeterFault = "frozen"   // repeats its last reading
	MeterZero     MeterFault = "zero"     // reads 0
	MeterMissing  MeterFault = "missing"  // does not answer
	MeterSentinel MeterFault = "sentinel" // reads 0xFFFFFFFF W, a register's "no value"
	MeterNaN      MeterFault = "nan"      // reads not a number
	MeterSpike    MeterFault = "spike"    // reads Factor times too much, in one sample of every spikeEvery
	MeterScale    MeterFault = "scale"    // reads Factor times too much, as in a wrong unit
	MeterStep     MeterFault = "step"     // reads ByKW too much
	MeterSlow     MeterFault = "slow"     // refreshes every slowPeriodS
)

// MeterFaults lists them all.
var MeterFaults = []MeterFault{MeterFrozen, MeterZero, MeterMissing, MeterSentinel, MeterNaN, MeterSpike, MeterScale, MeterStep, MeterSlow}

const spikeEvery, slowPeriodS = 4, 60

// Disturbance is what is wrong with the meter, and what else has come to draw power behind it.
type Disturbance struct {
	Kind   MeterFault `json:"kind"`
	Factor float64    `json:"factor,omitempty"`
	ByKW   float64    `json:"by_kw,omitempty"`
	// OtherLoadKW is real, and so part of true power.
	OtherLoadKW float64 `json:"other_load_kw,omitempty"`
}

// Validate refuses an unknown fault, and one without its size.
func (d Disturbance) Validate() error {
	switch {
	case d.Kind != MeterHealthy && !slices.Contains(MeterFaults, d.Kind):
		return fmt.Errorf("meter: is %q, but must be one of %q", d.Kind, MeterFaults)
	case (d.Kind == MeterSpike || d.Kind == MeterScale) != (d.Factor != 0) || !(math.Abs(d.Factor) <= 1e9):
		return errors.New("factor: give it, up to 1e9, for a meter's spike or scale, and for no other fault of it")
	case (d.Kind == MeterStep) != (d.ByKW != 0) || !(math.Abs(d.ByKW) <= 1e7):
		return errors.New("by_kw: give it, up to 1e7, for a meter's step, and for no other fault")
	case !(d.OtherLoadKW >= 0 && d.OtherLoadKW <= 1e7):
		return errors.New("other_load_kw: must be from 0 to 1e7")
	}
	return nil
}

// Meter is the facility meter: a sample a second, late, 0.2% noisy and 0.5% high.
type Meter struct {
	// Disturbance may be set at any time.
	Disturbance Disturbance

	delayS            float64
	random            *rand.Rand
	nextS             float64
	underWay          []meterSample
	shownKW, shownAtS float64
	samples           int
	showing           bool
}

type meterSample struct{ dueS, kw float64 }

// NewMeter returns a meter that shows each sample delayS after taking it.
func NewMeter(seed uint64, delayS float64) *Meter {
	const stream = 0x6d65746572
	return &Meter{delayS: delayS, random: rand.New(rand.NewPCG(seed, stream))}
}

// NewFeedMeter returns a feed's, which is like the facility's but has noise of its own.
func NewFeedMeter(seed uint64, feed string, delayS float64) *Meter {
	return NewMeter(seed^xxhash.Sum64String(feed), delayS)
}

// Observe shows the meter true power. Call it every SampleS.
func (m *Meter) Observe(nowS, trueKW float64) {
	if nowS+roundingS >= m.nextS {
		m.nextS = nowS + meterPeriodS
		kw := trueKW * (1 + meterBias) * (1 + meterNoise*m.random.NormFloat64())
		m.underWay = append(m.underWay, meterSample{dueS: nowS + m.delayS, kw: kw})
	}
	for len(m.underWay) > 0 && m.underWay[0].dueS <= nowS+roundingS {
		m.samples++
		held := m.Disturbance.Kind == MeterFrozen || m.Disturbance.Kind == MeterSlow && m.showing && nowS+roundingS < m.shownAtS+slowPeriodS
		if !held {
			m.shownKW, m.shownAtS, m.showing = m.underWay[0].kw, nowS, true
		}
		m.underWay = m.underWay[1:]
	}
}

// Read returns what the meter shows, or false if it gives no reading.
func (m *Meter) Read() (kw float64, ok bool) {
	d := m.Disturbance
	switch {
	case d.Kind == MeterMissing:
		return 0, false
	case d.Kind == MeterZero:
		return 0, true
	case d.Kind == MeterSentinel:
		return math.MaxUint32 / 1000.0, true
	case d.Kind == MeterNaN:
		return math.NaN(), true
	case d.Kind == MeterScale, d.Kind == MeterSpike && m.samples%spikeEvery == 0:
		return m.shownKW * d.Factor, m.showing
	default:
		return m.shownKW + d.ByKW, m.showing
	}
}

// RecordedKW is what the meter shows, or 0 if that is no number.
func (m *Meter) RecordedKW() float64 {
	if kw, ok := m.Read(); ok && !math.IsNaN(kw) {
		return kw
	}
	return 0
}
