package timeline

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// tellS is how long a node tells of a turn, and how long the leader waits to hear of it.
	tellS = 10.0
	// refineS is how long the leader listens even if all have told, since the report that travelled fastest gives the best time.
	refineS = 5 * plan.PeriodS
)

// turn is what makes a plan the first of a delivery: another command binds, or another controller plans.
// The revisions of a site's part are one command, since a call is divided again just when a site is slow.
type turn struct {
	CommandID   string
	Epoch, Term uint64
	StandIn     bool
}

func turnOf(p *plan.Plan) turn {
	t := turn{Epoch: p.Version.Epoch, Term: p.Version.Term, StandIn: p.Version.Interim > 0}
	if p.Cut != nil {
		t.CommandID = command.FirstRevisionID(p.Cut.CommandID)
	}
	return t
}

// Witness is a node's part: it remembers when the plans that it holds last took a turn.
type Witness struct {
	turn turn
	atS  float64
}

// Saw returns the witness once its node has taken a plan.
func (w Witness) Saw(nowS float64, p *plan.Plan) Witness {
	if p == nil || turnOf(p) == w.turn {
		return w
	}
	return Witness{turnOf(p), nowS}
}

// AgoS is for a report that names the plan held. It is 0 if there is nothing to tell.
func (w Witness) AgoS(nowS float64, held *plan.Plan) float32 {
	if held == nil || w.turn.CommandID == "" || turnOf(held) != w.turn || nowS-w.atS > tellS {
		return 0
	}
	return float32(max(nowS-w.atS, 0))
}

// delivery follows one plan to the nodes. Its times count from the command's start.
type delivery struct {
	version        plan.Version
	plannedS       float64
	routers, gates arrivals
}

// arrivals has a time for each node that has reported, which is infinite while it lacks the plan.
type arrivals struct {
	alive, done int
	atS         map[string]float64
}

// hear takes a report. A time includes that report's way to the leader, so the least of several is kept.
func (d *delivery) hear(role *arrivals, name string, heardS float64, holds plan.Version, agoS float32) {
	atS := math.Inf(1)
	if holds.Compare(d.version) >= 0 {
		atS = heardS
		if agoS > 0 && agoS <= tellS {
			atS -= float64(agoS)
		}
		atS = max(atS, d.plannedS)
	}
	before, known := role.atS[name]
	if !known {
		before = math.Inf(1)
	}
	if math.IsInf(before, 1) && !math.IsInf(atS, 1) {
		role.done++
	}
	role.atS[name] = min(before, atS)
}

func (a *arrivals) count() int { return max(a.alive, len(a.atS)) }

func (d *delivery) over(nowS float64) bool {
	all := d.routers.done == d.routers.count() && d.gates.done == d.gates.count()
	return nowS-d.plannedS > tellS || all && nowS-d.plannedS > refineS
}

func (a *arrivals) describe() Arrivals {
	timesS := make([]float64, 0, len(a.atS))
	for _, atS := range a.atS {
		timesS = append(timesS, atS)
	}
	slices.Sort(timesS)
	described := Arrivals{Progress: progressOf(a.count(), a.done, func(n int) float64 { return timesS[n-1] })}
	if a.done == 0 {
		return described
	}
	for name, atS := range a.atS {
		if atS >= timesS[max(a.done-mostNamed, 0)] && atS <= timesS[a.done-1] {
			described.Last = append(described.Last, Arrival{name, atS})
		}
	}
	slices.SortFunc(described.Last, latestFirst)
	described.Last = slices.Clone(described.Last[:min(len(described.Last), mostNamed)])
	return described
}
