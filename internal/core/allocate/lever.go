package allocate

import (
	"maps"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// newLevers lists every lever. Each is defined in a file of its own, and the rest of the planner knows it only by its traits.
func newLevers() []*lever {
	return []*lever{guestsLever(), waitLever(), awayLever(), contextsLever(), nearbyLever(), downgradeLever(), restLever()}
}

// lever is a way to draw less power, which does some harm. How far it is pulled is its use, from 0 to 1.
// Packing (pack.go) is not a lever: it does no harm beyond the latency targets, and every use of the levers is followed by it.
type lever struct {
	// name is its key in Uses, which a successor reads. It must not change between releases.
	name string
	// harm ranks the levers. A limit pulls one only when all that do less harm are pulled as far as helps.
	harm int
	// actS is the time from a pull to its first effect on power, beyond that of any plan. A lever that acts after a cut's
	// deadline adds nothing to the firm offer. Such a lever must rank after all that act in time.
	actS float64
	// undoS is the least time in which its use falls from 1 to 0, once no limit needs it.
	undoS float64
	Traits

	// weigh looks at a new estimate, and returns the greatest use that would be of any help.
	weigh func(e *forecast.Estimate) (most float64)
	// next is the step after a use: the next use that is worth a forecast of its own.
	next func(use float64) float64
	// pull edits an allocation for a use, after the milder levers have edited it. forecast.Forecaster.Fewest then packs the result.
	pull func(e *forecast.Estimate, use float64, a *forecast.Allocation)
	// tell writes a use in the terms of the plan.
	tell func(use float64, routing *Routing)
	// mostInRelease, unless nil, bounds its use while a command is being released.
	mostInRelease func(r *release) float64
}

// Traits are what limits, the offer and status may ask about a lever.
type Traits struct {
	// NeedsPeers is set if it works only as far as other sites have leased room. With no controller, it can only stay in use.
	NeedsPeers bool
	// StaysInArea is set if it moves power within the grid area, which meets a ceiling but is no cut.
	StaysInArea bool
	// Degrades is set if clients get other answers than they would have. Only such a lever is pulled ahead of a cut, for a commitment.
	Degrades bool

	// fine is set if its use can change at any time, at no cost and within a second. It is then set between its steps, it needs a
	// smaller margin, and a release may pull it further. At most one lever has this trait.
	fine bool
	// trims is set if varying its use from plan to plan offsets a cut's noise (trim.go). At most one lever has this trait.
	trims bool
	// inEveryCut is set if any cut pulls it in full, however small the cut is.
	inEveryCut bool
	// reserveUse is how far a cut may pull it only to be able to bear the loss of racks.
	reserveUse float64
}

// leverSet says which levers may be used.
type leverSet func(*lever) bool

func anyLever(*lever) bool { return true }

func noLever(*lever) bool { return false }

// cuts is the set of the levers that lower the power of the whole grid area.
func cuts(l *lever) bool { return !l.StaysInArea }

// firm is the set of the levers that the firm offer counts on.
func firm(l *lever) bool { return cuts(l) && l.actS < forecast.DeadlineS }

// sendsAway is the set of the levers that cut by giving work to other areas.
func sendsAway(l *lever) bool { return l.NeedsPeers && cuts(l) }

// Routing is a use of the levers in the terms of the plan. Each figure is a share of the requests that it applies to.
type Routing struct {
	// TurnedAway is the share by which other sites' grants are lowered.
	TurnedAway float64
	// Held is the share that waits, of the requests that can.
	Held float64
	// OtherAreas is the share that runs in other grid areas, and Contexts that of the requests whose long contexts are cached here.
	OtherAreas, Contexts float64
	// SameArea is the share that runs at other sites of this area.
	SameArea float64
	// LaterPool is the share of flexible requests that go to a pool other than their first.
	LaterPool float64
	// Trim corrects OtherAreas, for one plan alone.
	Trim plan.Trim
}

// Uses has the use of each lever that is pulled, by the lever's name. Values of this type are shared, and so are never edited.
type Uses map[string]float64

func (u Uses) of(l *lever) float64 { return u[l.name] }

// with is a copy in which one lever has another use.
func (u Uses) with(l *lever, use float64) Uses {
	if use == u.of(l) {
		return u
	}
	changed := make(Uses, len(u)+1)
	maps.Copy(changed, u)
	if changed[l.name] = use; use <= 0 {
		delete(changed, l.name)
	}
	return changed
}

func (u Uses) equal(other Uses) bool { return maps.Equal(u, other) }
