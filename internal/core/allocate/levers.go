package allocate

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
)

// Lever is a way to lower power by changing which work a pool gets. Levers are numbered in rising order of harm.
// Packing (pack.go) comes before all of them. It has no number, because it changes the instances and not the work.
type Lever int

// The levers.
const (
	// Guests takes back the room that other sites have been granted.
	Guests Lever = iota
	// Wait holds back requests that can wait.
	Wait
	// Away sends requests to other areas, and AwayContexts also those whose long contexts are cached here.
	Away
	AwayContexts
	// Nearby sends requests to other sites of the same area. It is never used for a command on the site.
	Nearby
	// Downgrade sends flexible requests to a later pool of their class.
	Downgrade
	leverCount
)

// Uses says how far each lever is pulled, as a share of the requests that it applies to.
type Uses [leverCount]float64

// lever is what the allocator needs of one.
type lever interface {
	// weigh looks at a new estimate, and returns the greatest use that would be of any help.
	weigh(e *forecast.Estimate) (most float64)
	// pull adds what a use does to moves, which has what the milder levers do.
	pull(use float64, moves forecast.Moves)
	// easePerS is how fast its use may fall once the limits no longer need it.
	easePerS() float64
	// after is the next use that is worth a forecast of its own.
	after(use float64) float64
}

func newLevers() [leverCount]lever {
	return [...]lever{Guests: &guests{}, Wait: &wait{}, Away: &away{}, AwayContexts: &awayContexts{}, Nearby: &nearby{}, Downgrade: &flexible{}}
}

// option is the deepest safe cut with some use of the levers.
type option struct {
	uses Uses
	*forecast.Curve
}

// weighLevers lists the options in rising order of harm. The first only packs, and a lever is used only once all milder ones are in full.
func (a *Allocator) weighLevers() {
	var uses Uses
	a.options = append(a.options[:0], option{uses, a.f.Deepest(nil)})
	for id, l := range a.levers {
		a.most[id] = l.weigh(a.f.Estimate)
		for uses[id] < a.most[id] && Lever(id) != Nearby {
			uses[id] = min(l.after(uses[id]), a.most[id])
			a.options = append(a.options, option{uses, a.f.Deepest(a.moves(uses))})
		}
	}
}

// moves is what a use of the levers does to the traffic.
func (a *Allocator) moves(uses Uses) forecast.Moves {
	if uses == (Uses{}) {
		return nil
	}
	moves := make(forecast.Moves, len(a.f.Flows))
	for id, l := range a.levers {
		if uses[id] > 0 {
			l.pull(uses[id], moves)
		}
	}
	return moves
}

// atLeast is the greater use of each lever.
func (u Uses) atLeast(other Uses) Uses {
	for id := range u {
		u[id] = max(u[id], other[id])
	}
	return u
}

// atMost is the lesser use of each lever.
func (u Uses) atMost(other Uses) Uses {
	for id := range u {
		u[id] = min(u[id], other[id])
	}
	return u
}

// movesNothing reports whether no work goes to another area or pool.
func (u Uses) movesNothing() bool { return u[Away] == 0 && u[Downgrade] == 0 }

// follow is the use that comes after the last plan's. A lever is pulled at once, and let go slowly.
func (a *Allocator) follow(last, needed Uses) Uses {
	for id, l := range a.levers {
		last[id] -= l.easePerS() * a.f.ElapsedS
	}
	return needed.atLeast(last).atMost(a.most)
}

// deepest is the option that draws least, at the deadline and in the hold.
func (a *Allocator) deepest() option {
	drawKW := func(o option) float64 {
		return o.At(forecast.DeadlineS).Mean + o.At(forecast.HeldFromS).Mean + o.At(forecast.HeldForS).Mean
	}
	return slices.MinFunc(a.options, func(x, y option) int { return cmp.Compare(drawKW(x), drawKW(y)) })
}

// mildest is the least harmful use of the levers that is enough, or the one that draws least if none is.
func (a *Allocator) mildest(enough func(option) bool) Uses {
	deepest := a.deepest()
	at := slices.IndexFunc(a.options, func(o option) bool { return o.uses == deepest.uses || enough(o) })
	if found := a.options[at]; at > 0 && found.uses[Wait] > a.options[at-1].uses[Wait] && enough(found) {
		return a.leastWait(a.options[at-1].uses, found.uses, enough)
	}
	return a.options[at].uses
}

// holds reports whether an option keeps power under a level through a hold, with room left for steering.
func (o option) holds(levelKW float64) bool {
	return o.worstHeld().Above(forecast.HoldDeviations) <= levelKW
}

// holdsByWaiting is holds for an option that only makes work wait, which needs less room for steering.
func (o option) holdsByWaiting(levelKW float64) bool {
	return o.worstHeld().Above(waitDeviations) <= levelKW
}

// worstHeld is power at the worse end of the shortest hold.
func (o option) worstHeld() forecast.Normal {
	held := o.At(forecast.HeldFromS)
	held.Mean = max(held.Mean, o.At(forecast.HeldForS).Mean)
	return held
}
