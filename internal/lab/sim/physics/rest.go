package physics

import "github.com/ebbgate/ebbgate/internal/lab/larkspur"

// Rest is how machines switch off and come back. Its figures are assumed.
type Rest struct {
	// ShutdownS passes from the order until the machine is off.
	ShutdownS float64
	// A machine boots for BootS, and then loads its models for the longest of its pools' LoadS. Each machine's times are off by up to Spread.
	BootS  float64
	LoadS  [larkspur.PoolCount]float64
	Spread float64
	// StuckShare of wakes never get past the boot.
	StuckShare float64
	// WakingShare of a site's machines may begin to wake within WakingWindowS.
	WakingShare, WakingWindowS float64

	// These are for each accelerator, with its host. WakingW comes on top of idle power.
	HostW, OffW, WakingW, StuckW float64
}

// lowIdleW is what an accelerator draws with its clock down, or with no process on it.
const lowIdleW = 72

// Rest returns Larkspur's, with these overheads.
func (o Overheads) Rest() Rest {
	hostW, stuckShare := o.Site().HostWPerAccelerator, 0.02
	if o.StuckShare != nil {
		stuckShare = *o.StuckShare
	}
	return Rest{
		ShutdownS: 60, BootS: 420, LoadS: [larkspur.PoolCount]float64{larkspur.Large: 180, larkspur.Small: 90}, Spread: 0.2, StuckShare: stuckShare,
		WakingShare: 0.25, WakingWindowS: 60, HostW: hostW, OffW: 20, WakingW: 50, StuckW: lowIdleW + hostW,
	}
}

// WakingIn returns the physics of machines that boot and load in a multiple of the time. No scenario can ask for that.
func (r Rest) WakingIn(factor float64) Rest {
	r.BootS *= factor
	for pool := range r.LoadS {
		r.LoadS[pool] *= factor
	}
	return r
}
