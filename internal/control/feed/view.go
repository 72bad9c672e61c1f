package feed

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// View is what a node holds at one moment. It is never modified.
type View struct {
	// Boot names the process of a gate or router.
	Boot uint64
	// Held may have only a gate's own slots.
	Held plan.Held
	// Seat is set on gates, once the roster lists them.
	Seat plan.Seat
	// Left is set on a gate that the roster has listed, and no longer does.
	Left bool
	// Roster is set on routers and hubs, and on a gate that has carried one to a router. The pointer changes when the roster does.
	Roster *plan.Roster
	// Earlier is the last roster of another lineage that had gates, or nil.
	Earlier *plan.Roster
	// LedAtS is when a leader, and not a stand-in, last had Roster. It is nil if none has.
	LedAtS *float64
	// Loads belongs to Roster's numbering, and was current at LoadsAtS.
	Loads    plan.Loads
	LoadsAtS float64
	// Kinds is set on routers, which keep the last one for as long as no other comes.
	Kinds *estimate.Table

	// sealed is the newest whole plan, made at sealedAtS. Only on a gate can it be older than Held.
	sealed    *sealed
	sealedAtS float64
	// slotCount is that of the whole of Held.
	slotCount int
	roster    *packedRoster
	// name is the node's.
	name string
	// loads is Loads as it is sent.
	loads *table
	kinds *packedKinds
}

type packedKinds struct{ bytes []byte }

// confirmedRoster is the roster, unless the plan held names another or there is no plan.
func (v *View) confirmedRoster() *packedRoster {
	if v.sealed == nil || v.sealed.Roster != v.roster.name() {
		return nil
	}
	return v.roster
}

// Trust says when a leader last had a router's roster, or -Inf, and whether that lists this run of the router.
func (v *View) Trust() (ledS float64, listed bool) {
	listed = v.Roster != nil && (len(v.Roster.Routers) == 0 && v.name != "" || v.Roster.Lists(v.run()))
	if v.LedAtS == nil {
		return math.Inf(-1), listed
	}
	return *v.LedAtS, listed
}

func (v *View) run() plan.Router { return plan.Router{Name: v.name, Boot: v.Boot} }

func (v *View) noteLeader() {
	if v.confirmedRoster() != nil && v.sealed.plan.Version.Interim == 0 {
		v.LedAtS = new(v.sealedAtS)
	}
}

func (v *View) setRoster(roster *packedRoster) {
	if v.roster != nil && v.roster.Numbering != roster.Numbering {
		v.Loads, v.loads = nil, nil
	}
	v.roster, v.Roster = roster, roster.Roster
	v.noteLeader()
}

// wholeVersion is that of the newest plan which the node could give a router.
func (v *View) wholeVersion() plan.Version {
	if v.sealed == nil {
		return plan.Version{}
	}
	return v.sealed.plan.Version
}

// setPlan takes a plan that is newer than any whole one held.
func (v *View) setPlan(p *sealed, madeAtS float64) {
	v.sealed, v.sealedAtS = p, madeAtS
	v.noteLeader()
	if p.plan.Version.Compare(v.Held.Version()) >= 0 {
		v.Held, v.slotCount = plan.Held{Plan: p.plan, MadeAtS: madeAtS}, p.SlotCount
	}
}

func (v *View) setLoads(loads *table, atS float64) {
	v.loads, v.LoadsAtS, v.Loads = loads, atS, convert[plan.Load](loads.bytes)
}
