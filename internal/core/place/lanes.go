package place

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// lanes sorts one pool's instances by role, once for each plan.
type lanes struct {
	plan   *plan.Plan
	untilS float64

	open, cohort, solo []*instance
	overflow           []*instance // built at first use, as is emptiest
	emptiest           []*instance
}

func (p *Placer) lanesOf(nowS float64, pool fleet.Pool) *lanes {
	l := &p.lanes[pool]
	if l.plan == p.held.Plan && nowS < l.untilS {
		return l
	}
	// Roles change with time alone once a plan goes stale.
	*l = lanes{plan: p.held.Plan, untilS: nowS + 2*plan.PeriodS, open: l.open[:0], cohort: l.cohort[:0], solo: l.solo[:0]}
	// This runs for every plan, so it stays out of the instances themselves.
	for at, slot := range p.slots[pool] {
		switch i := p.instances[pool][at]; p.held.Role(nowS, p.roster.Numbering, slot) {
		case plan.Open:
			l.open = append(l.open, i)
		case plan.Cohort:
			l.cohort = append(l.cohort, i)
		case plan.Solo:
			l.solo = append(l.solo, i)
		case plan.Out, plan.Barred, plan.Closed:
		}
	}
	return l
}

func (p *Placer) role(nowS float64, i *instance) plan.Role {
	return p.held.Role(nowS, p.roster.Numbering, i.slot)
}

// overflowOf lists closed instances in the plan's order of waking.
func (p *Placer) overflowOf(nowS float64, pool fleet.Pool) []*instance {
	l := p.lanesOf(nowS, pool)
	if l.overflow != nil || l.plan == nil || l.plan.Numbering != p.roster.Numbering {
		return l.overflow
	}
	for _, slot := range l.plan.Pools[pool].Overflow {
		if int(slot) < len(p.bySlot) && p.bySlot[slot] != nil {
			l.overflow = append(l.overflow, p.bySlot[slot])
		}
	}
	return l.overflow
}

// emptiestOf lists every instance that may take work, the emptiest first and the doubtful last.
func (p *Placer) emptiestOf(nowS float64, pool fleet.Pool) []*instance {
	l := p.lanesOf(nowS, pool)
	if l.emptiest != nil {
		return l.emptiest
	}
	type ranked struct {
		*instance
		rank int
	}
	all := make([]ranked, 0, len(p.instances[pool]))
	for _, i := range p.instances[pool] {
		if role := p.role(nowS, i); role == plan.Out {
			all = append(all, ranked{i, int(plan.FullLoad) + 1})
		} else if role != plan.Barred {
			all = append(all, ranked{i, int(p.load(nowS, i))})
		}
	}
	slices.SortFunc(all, func(a, b ranked) int { return cmp.Or(a.rank-b.rank, int(a.slot-b.slot)) })
	l.emptiest = make([]*instance, len(all))
	for at, i := range all {
		l.emptiest[at] = i.instance
	}
	return l.emptiest
}
