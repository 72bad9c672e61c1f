// Package facility is the physics around the engines: hosts, cooling, and the
// imperfect instruments through which Ebbgate sees them. It has no clock and does no I/O.
package facility

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

const (
	// SampleS is how often true power is sampled.
	SampleS = 0.1
	// SettleS is how long after the start cooling follows IT power at once.
	SettleS = 30
)

// Facility turns accelerator power into true power.
type Facility struct {
	site            physics.Site
	startS, atS     float64
	itKW, coolingKW float64
}

// New returns a facility whose drill starts at startS.
func New(startS float64, site physics.Site) *Facility {
	return &Facility{site: site, startS: startS, atS: startS}
}

// ITKW is the power of some accelerators and their hosts, without cooling. It is what a feed carries.
func (f *Facility) ITKW(accelerators int, acceleratorW float64) float64 {
	return (acceleratorW + float64(accelerators)*f.site.HostWPerAccelerator) / 1000
}

// Step takes the power that all the accelerators draw now, and returns true
// power. Call it every SampleS.
func (f *Facility) Step(nowS float64, accelerators int, acceleratorW float64) (trueKW float64) {
	itKW := f.ITKW(accelerators, acceleratorW)
	if nowS-f.startS <= SettleS || f.site.CoolingLagS <= 0 {
		f.coolingKW = itKW * f.site.CoolingShare
	} else {
		settledKW := (itKW + f.itKW) / 2 * f.site.CoolingShare
		f.coolingKW = settledKW + (f.coolingKW-settledKW)*math.Exp(-(nowS-f.atS)/f.site.CoolingLagS)
	}
	f.atS, f.itKW = nowS, itKW
	return f.itKW + f.coolingKW
}
