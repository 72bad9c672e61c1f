package allocate

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
)

// LimitID names a limit from plan to plan, and to a successor.
type LimitID string

// wholeSite stands for every machine, where a feed's number is expected.
const wholeSite = -1

// unboundedKW is the level of a limit that asks for something other than less power.
const unboundedKW = math.MaxFloat64

// Limit is a set of machines, and the most power that they may draw. Limits are made anew for each plan, by the files limit_*.go.
type Limit struct {
	ID LimitID
	// Feed is the set of machines: a place in the estimate's Feeds, or wholeSite.
	Feed int
	// KW is the most that they may draw at a time on the planner's clock.
	KW func(atS float64) float64

	// margin lowers that level to the power to aim for. With none, the level itself is the aim.
	margin func(levelKW float64, n Noise) (aimKW float64)
	// may is the set of the levers that it may pull.
	may leverSet
	// onlyKeeps, unless nil, is the set of those that it may keep where the last plan had them, but may pull no further.
	onlyKeeps leverSet
	// byMean is set if a lever's step is enough when the mean of its forecast meets the aim, with no room for steering.
	byMean bool
	// cut is set for a command, which has a deadline too, and release while it is being lifted.
	cut     *cut
	release *release
	// fits, unless nil, is a condition that the busy instances must meet, besides the power that they draw.
	fits func(forecast.Allocation) bool
	// mostBusy, unless nil, bounds a pool's busy instances as far as its latency targets allow.
	mostBusy func(*forecast.Pool) int
}

// cut is a fall from a baseline that must be firm.
type cut struct {
	baselineKW, kw float64
	// deadlineS is the time left, counted from the last full forecast. It is 0 once no lever can help the deadline.
	deadlineS float64
	// ceiling is set if the command gave a level, so that it asks for no fall as such.
	ceiling bool
}

// release is the lifting of a limit.
type release struct {
	// share of its ramp has passed.
	share float64
	// toNormal is set if no other command bounds the climb.
	toNormal bool
}

// Noise is how power varies about an aim.
type Noise struct {
	// KW is its standard deviation, and PileUpKW what long prompts that come together may add.
	KW, PileUpKW float64
}

// Tracking is how one limit stood at the last plan.
type Tracking struct {
	// LevelKW is the most that the limit allowed, and AimKW the power that was aimed for.
	LevelKW, AimKW float64
	// Binds is set if the limit is what held its machines under the power that the earlier tiers allow.
	// A limit on a feed binds while that feed has any instance capped.
	Binds bool
	// Needs is the least use of the levers that this limit would need by itself.
	Needs Uses
	// LacksRoom is set if the limit could use more room at other sites than is leased.
	LacksRoom bool
	// A limit that rises began to do so at FromKW. For a release, FromShare of its ramp had passed by then.
	FromKW, FromShare float64
	// RecentKW is the machines' mean power lately, for a limit that follows it.
	RecentKW float64
}

func steady(kw float64) func(atS float64) float64 { return func(float64) float64 { return kw } }

// aimKW is the power to aim for at a time.
func (l *Limit) aimKW(atS float64, n Noise) float64 {
	if l.margin == nil {
		return l.KW(atS)
	}
	return l.margin(l.KW(atS), n)
}

// lowestAimKW is the aim that meets all of some limits. It is infinite if there are none.
func lowestAimKW(limits []Limit, atS float64, n Noise) float64 {
	kw := math.Inf(1)
	for at := range limits {
		kw = min(kw, limits[at].aimKW(atS, n))
	}
	return kw
}

// track changes a limit's Tracking, and keeps that for the next plan.
func (a *Allocator) track(id LimitID, change func(*Tracking)) {
	t := a.Limits[id]
	change(&t)
	a.Limits[id], a.tracked[id] = t, true
}
