package forecast

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

const (
	// MomentDeviations is how many standard deviations a firm cut has to spare at any one moment.
	MomentDeviations = 2.5
	// HoldDeviations is the same for the worst moment of a hold.
	HoldDeviations = 4.3
	// modelError is the standard deviation of a forecast fall, as a share of it.
	// The profiles, the lengths and the meter's scale are each a little wrong.
	modelError = 0.015
	// leavingError is the same when long contexts leave the site. It is fitted to drills, and not derived.
	leavingError = 0.04
	// lastingNoise is the share of the noise's variance that a hold does not average out, since traffic also drifts.
	lastingNoise = 0.25
)

// Curve is facility power in kW at each horizon before Settled, if the deepest safe cut began now.
type Curve struct {
	// Power has the variance of a mean over several seconds.
	Power [Settled]Normal
	// Noise is the variance that chance adds from second to second.
	Noise [Settled]float64
	// RackLossKW is what losing a rack would add for a few seconds.
	RackLossKW float64
	// pileUpKW is what the most long prompts that come together would add.
	pileUpKW float64
	// clumpKW is what the largest clump of requests would wake.
	clumpKW float64
	// spareKW is what a promise keeps for an instance that is awake beyond the fewest.
	spareKW Normal
	// These two are the Site's.
	credit, unconfirmedKW float64
}

// Deepest forecasts the deepest safe cut for an allocation that levers have edited.
func (f *Forecaster) Deepest(edited Allocation) *Curve {
	c := &Curve{credit: f.Site.Credit, unconfirmedKW: f.Site.UnconfirmedKW + f.Site.NeighboursKW}
	var meansKW [Settled]float64
	meansKW[0] = f.Site.KW
	var fewest Allocation
	noiseKW := 0.0
	for h := Horizon(1); h < Settled; h++ {
		if h == 1 || h > HorizonAt(2*DeadlineS) {
			fewest = f.Fewest(edited, h)
			fewest.Deepest = true
			noiseKW = f.unsteeredNoiseKW(fewest)
		}
		if h == HorizonAt(HeldFromS) {
			c.RackLossKW, c.clumpKW, c.spareKW = f.RackLossKW(fewest), f.clumpKW(fewest), f.spareKW(fewest)
			c.pileUpKW = f.PileUpKW(fewest)
		}
		c.Power[h], c.Noise[h] = f.Power(fewest, h), noiseKW*noiseKW
		meansKW[h] = c.Power[h].Mean
		c.Power[h].Variance = max(c.Power[h].Variance-c.Noise[h], 0)
		c.Power[h] = c.Power[h].Plus(Around(0, f.fallError(edited.Moves)*(f.Site.KW-meansKW[h])))
	}
	f.Site.AddCooling(HorizonsS[:Settled], meansKW[:])
	for h, kw := range meansKW {
		c.Power[h].Mean = kw
	}
	return c
}

// fallError runs from modelError to leavingError, as long contexts become all of the work that some moves send away.
func (f *Forecaster) fallError(moves Moves) float64 {
	var awayS, contextsS float64
	for id, move := range moves {
		if flow := f.Flows[id]; move.Away > 0 && flow != nil {
			workS := flow.Arriving.WorkS(&f.Pools[flow.FirstPool].Typical)
			awayS, contextsS = awayS+move.Away*workS, contextsS+move.Contexts*flow.ContextShare*workS
		}
	}
	share := min(numeric.Ratio(contextsS, awayS), 1)
	return numeric.Between(modelError, leavingError, share*share)
}

// At is power at any time ahead, noise included.
func (c *Curve) At(aheadS float64) Normal {
	to := min(max(HorizonAt(aheadS), 1), Settled-1)
	share := numeric.Clamp((aheadS-HorizonsS[to-1])/(HorizonsS[to]-HorizonsS[to-1]), 0, 1)
	return Normal{
		Mean:     numeric.Between(c.Power[to-1].Mean, c.Power[to].Mean, share),
		Variance: numeric.Between(c.Power[to-1].Variance+c.Noise[to-1], c.Power[to].Variance+c.Noise[to], share),
	}
}

// meanHeld is mean power over the shortest hold. Its errors last, so their standard deviations add.
func (c *Curve) meanHeld() (meanHeld Normal) {
	first, last := HorizonAt(HeldFromS), HorizonAt(HeldForS)
	deviation := 0.0
	for h := first; h <= last; h++ {
		share := 1 / float64(last-first+1)
		meanHeld.Mean += share * c.Power[h].Mean
		deviation += share * math.Sqrt(c.Power[h].Variance+lastingNoise*c.Noise[h])
	}
	return meanHeld.Plus(Around(0, deviation))
}

// FirmKW is the largest cut from a baseline that would surely be at its share by a deadline, stay there, and be held whole.
// surgeKW may be added for a few seconds at any time.
func (c *Curve) FirmKW(baselineKW, deadlineS, surgeKW float64) float64 {
	c = c.withSpare()
	// A clump at any time in the drain still shows at the deadline.
	highestKW := max(c.At(deadlineS).Above(MomentDeviations), c.At(deadlineS).Mean+c.clumpKW)
	for h := HorizonAt(DeadlineS) + 1; h <= HorizonAt(HeldForS); h++ {
		marginKW := math.Hypot(MomentDeviations*c.Power[h].Deviation(), max(HoldDeviations*math.Sqrt(c.Noise[h]), c.pileUpKW))
		highestKW = max(highestKW, c.Power[h].Mean+marginKW)
	}
	return c.confirmed(min((baselineKW-highestKW-surgeKW)/DeadlineShare, baselineKW-c.meanHeld().Above(MomentDeviations)))
}

// WholeKW is the largest cut from a baseline that would surely be all there at a time ahead.
func (c *Curve) WholeKW(baselineKW, aheadS float64) float64 {
	return c.confirmed(baselineKW - c.withSpare().At(aheadS).Above(MomentDeviations))
}

// HeldKW is the largest cut from a baseline that would surely be all there at a time ahead, and at every later time.
func (c *Curve) HeldKW(baselineKW, fromS float64) float64 {
	kw := c.WholeKW(baselineKW, fromS)
	for h := HorizonAt(fromS); h < Settled; h++ {
		kw = min(kw, c.WholeKW(baselineKW, HorizonsS[h]))
	}
	return kw
}

// SpareKW is what a promise keeps for an instance that is awake beyond the fewest.
func (c *Curve) SpareKW() float64 { return c.spareKW.Mean }

func (c *Curve) withSpare() *Curve {
	spared := *c
	for h := range c.Power {
		spared.Power[h].Mean += c.spareKW.Mean
		spared.Noise[h] += c.spareKW.Variance
	}
	return &spared
}

func (c *Curve) confirmed(cutKW float64) float64 { return max(c.credit*cutKW-c.unconfirmedKW, 0) }

// BaselineErrorKW is how much lower than the last one a later baseline may be, by chance alone. Each is a mean with its own lasting noise.
func (f *Forecaster) BaselineErrorKW(uncut Allocation) float64 {
	return MomentDeviations * math.Sqrt(2*lastingNoise) * f.NoiseKW(uncut)
}
