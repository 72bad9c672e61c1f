package feed

import (
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// View is what a node holds at one moment. It is never modified.
type View struct {
	// Held may have only a gate's own slots.
	Held plan.Held
	// Seat is set on gates, once the roster lists them.
	Seat plan.Seat
	// Found is set on a gate that has had no plan, and so no seat, once a router has said that its roster lists the gate as it is.
	Found bool
	// Left is set on a gate that was in the roster, and has been removed from it.
	Left bool
	// Roster is set on routers and hubs, and on a gate that has carried one to a router. The pointer changes when the roster does.
	Roster *plan.Roster
	// Loads belongs to Roster's numbering, and was current at LoadsAtS.
	Loads    plan.Loads
	LoadsAtS float64
	// Kinds is set on routers, which keep the last one for as long as no other comes.
	Kinds *estimate.Table

	// whole is the newest whole plan, made at wholeAtS. Only on a gate can it be older than Held.
	whole    *wholePlan
	wholeAtS float64
	// saved is the plan that a router found on its disk.
	saved plan.Held
	// slotCount is the number of slots in Held's plan, even if Held is only an excerpt.
	slotCount int
	roster    *packedRoster
	// loads is Loads as it is sent.
	loads *table
	kinds *packedKinds
}

type packedKinds struct{ bytes []byte }

// Known reports whether routers know of a gate.
func (v *View) Known() bool { return v.Seat != plan.Seat{} || v.Found && v.Held.Plan == nil }

// confirmedRoster is the roster, unless the plan held names another or there is no plan.
func (v *View) confirmedRoster() *packedRoster {
	if v.whole == nil || v.whole.Roster != v.roster.name() {
		return nil
	}
	return v.roster
}

func (v *View) setRoster(roster *packedRoster) {
	if v.roster != nil && v.roster.Numbering != roster.Numbering {
		v.Loads, v.loads = nil, nil
	}
	v.roster, v.Roster = roster, roster.Roster
}

// wholeVersion is that of the newest plan which the node could give a router.
func (v *View) wholeVersion() plan.Version {
	if v.whole == nil {
		return plan.Version{}
	}
	return v.whole.plan.Version
}

// setPlan takes a plan that is newer than any whole one held.
func (v *View) setPlan(p *wholePlan, madeAtS float64) {
	v.whole, v.wholeAtS = p, madeAtS
	if p.plan.Version.Compare(v.Held.Version()) >= 0 {
		v.Held, v.slotCount = plan.Held{Plan: p.plan, MadeAtS: madeAtS}, p.SlotCount
	}
}

func (v *View) setLoads(loads *table, atS float64) {
	v.loads, v.LoadsAtS, v.Loads = loads, atS, convert[plan.Load](loads.bytes)
}
