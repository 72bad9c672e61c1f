package planner

import (
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// sideGroup is a forecast.SideGroup: a canary's instances, or a pool's prefill workers.
type sideGroup struct {
	pool    *pool
	members []*instance
	wanted  int
}

// canaryGroups lists those of every pool.
func (e *estimator) canaryGroups() (groups []sideGroup) {
	for _, p := range e.pools {
		groups = append(groups, p.canaryGroups()...)
	}
	return groups
}

// describeSides gives the estimate its side groups, in the order in which they claim the feeds' power.
// Any worker may have to open within a plan, so each claims its power whether or not it is needed now.
func (e *estimator) describeSides() {
	groups := e.canaryGroups()
	for _, p := range e.pools {
		groups = append(groups, sideGroup{p, p.workers.usable, len(p.workers.usable)})
	}
	e.latest.SideGroups = e.latest.SideGroups[:0]
	for _, group := range groups {
		described := forecast.SideGroup{Pool: group.pool.ID, Wanted: group.wanted}
		for _, i := range group.members {
			described.Members = append(described.Members, forecast.SideInstance{Slot: i.Slot, Open: i.Role == plan.Open, OpenW: i.openW()})
		}
		e.latest.SideGroups = append(e.latest.SideGroups, described)
	}
}

// open gives the group's instances their roles: the first that are not capped are open, as many as are wanted.
func (g sideGroup) open(capped plan.SlotSet) {
	for _, i := range g.members {
		switch {
		case capped.Has(i.Slot):
			i.Role = plan.Capped
		case g.wanted > 0:
			i.Role, g.wanted = plan.Open, g.wanted-1
		default:
			i.Role = plan.Closed
		}
	}
}

// openW is what an instance is taken to draw above idle while it is open, if it is in a side group.
func (i *instance) openW() float64 {
	if profile := &i.Hardware.Profile; i.serves != nil {
		return i.pool.gains.BusyGain * (profile.PrefillW - profile.IdleW)
	}
	return max(i.pool.PackedDraw, i.pool.BusyGain)*i.Hardware.AloneW - i.pool.IdleGain*i.Hardware.Profile.IdleW
}
