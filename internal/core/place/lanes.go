package place

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A Quick instance that is over sharedLoad shares its lane's requests with emptier Open ones.
const sharedLoad = plan.FullLoad / 4

// lanes sorts one pool's instances by role, once for each plan.
type lanes struct {
	plan   *plan.Plan
	untilS float64

	// byRole lists the instances that take each lane's requests, by position in the pool. The Solo ones are also among the Quick.
	byRole [plan.Batch + 1][]int32
	// canaries lists the open instances of each, which are in no lane.
	canaries map[canaryID][]int32
	// terms is nil where the pool spreads over its Open instances.
	terms *plan.Lanes
	// lasting is nil unless the longest answers have the Heavy lane to themselves.
	lasting *plan.Lasting
	// brief is nil unless some requests run alone on the instances that are Closed. awake lists those of them that have answers.
	brief     *plan.Brief
	awake     []int32
	overflow  [][]*instance // built at first use, as are awake, emptiest and surge
	emptiest  []*instance
	surge     *[lifeCount][][]*instance
	market    market
	crowded   float64
	anyCapped bool
}

func (p *Placer) lanesOf(nowS float64, pool *pool) *lanes {
	l := &pool.lanes
	if l.plan == p.held.Plan && nowS < l.untilS {
		return l
	}
	// Roles change with time alone once a plan goes stale.
	*l = lanes{plan: p.held.Plan, untilS: nowS + 2*plan.PeriodS, byRole: l.byRole, market: l.market.emptied()}
	for role := range l.byRole {
		l.byRole[role] = l.byRole[role][:0]
	}
	// If plans stop, a scheduled cut still needs its packed instances.
	unsteered := p.held.Unsteered(nowS)
	if l.plan != nil && l.plan.Numbering == p.roster.Numbering &&
		(!unsteered || l.plan.Schedule != nil && p.held.CommandID(nowS) == "" && l.plan.Pools[pool.name].Unaided) {
		l.terms, l.lasting = l.plan.Pools[pool.name].Lanes, l.plan.Pools[pool.name].Lasting
	}
	// This runs for every plan, so it stays out of the instances themselves.
	var planned []plan.Role
	if !unsteered && l.plan.Numbering == p.roster.Numbering {
		planned, l.brief = l.plan.Roles, l.plan.Pools[pool.name].Brief
	}
	p.markCanaries(pool)
	p.borrow(nowS, pool)
	var absent []int32
	for at, slot := range pool.slots {
		var role plan.Role
		if int(slot) < len(planned) {
			role = planned[slot].Current()
		} else {
			role = p.unplannedRole(nowS, slot, l.terms != nil)
		}
		if role == plan.Out || role == plan.Barred || role == plan.Resting {
			absent = append(absent, int32(at))
		}
		if pool.hasCanaries() && pool.instances[at].canary != 0 {
			p.addCanary(pool, at, role)
		} else {
			l.add(int32(at), role)
		}
	}
	pool.heirs.setAbsent(absent)
	return l
}

// add lists the instance at a position in the pool under each lane that its role serves.
func (l *lanes) add(at int32, role plan.Role) {
	l.anyCapped = l.anyCapped || role == plan.Capped
	if role == plan.Solo {
		l.byRole[plan.Quick] = append(l.byRole[plan.Quick], at)
	}
	if role >= plan.Open && role <= plan.Heavy || role == plan.Batch || role == plan.Closed && l.brief != nil {
		l.byRole[role] = append(l.byRole[role], at)
	}
}

// unplannedRole is an instance's role when no fresh plan gives it one.
func (p *Placer) unplannedRole(nowS float64, slot plan.Slot, keepsLanes bool) plan.Role {
	role := p.held.Role(nowS, p.roster.Numbering, slot)
	if !keepsLanes || role != plan.Open || int(slot) >= len(p.held.Plan.Roles) {
		return role
	}
	role = p.held.Plan.Roles[slot]
	if role != plan.Open && role != plan.Heavy && role != plan.Batch {
		return plan.Quick
	}
	return role
}

// choose gives a request the two best lanes that have any instance, and says whether it first tries to be alone.
func (l *lanes) choose(job *plan.Job, blur float64) (own, other plan.Role, solo bool) {
	lane := plan.Open
	if l.terms != nil {
		price := l.terms.Price(job, blur)
		lane = l.terms.Lane(&price)
		if lane == plan.Open && l.lasting.Covers(&price) {
			lane = plan.Heavy
		}
		if job.Brisk && lane != plan.Heavy && len(l.byRole[plan.Batch]) > 0 {
			lane = plan.Batch
		}
		solo = l.terms.SoloPrice(&price) < float64(l.terms.SoloBelow)
	}
	for _, role := range slices.Backward(preferences[lane]) {
		if len(l.byRole[role]) > 0 {
			own, other = role, own
		}
	}
	return own, other, solo
}

// fromLane draws an instance of the request's own lane.
//
// Lanes have whole instances, so in a small, busy pool an Open one can stand nearly empty while the Quick lane is full.
// A quick request then goes there. That costs a cut nothing, since the Open instance would stay awake anyway.
func (s *Search) fromLane(nowS float64, l *lanes, lane plan.Role) *instance {
	if heard := s.betterOfTwo(nowS, s.heardSince(l.byRole[lane])); heard != nil {
		return heard
	}
	p, chosen := s.placer, s.betterOfTwo(nowS, l.byRole[lane])
	if lane != plan.Quick || chosen == nil || p.load(nowS, chosen) <= sharedLoad {
		return chosen
	}
	if open := s.betterOfTwo(nowS, l.byRole[plan.Open]); open != nil && p.load(nowS, open) < p.load(nowS, chosen) {
		return open
	}
	return chosen
}

// preferences orders the lanes for each one's requests.
var preferences = [...][]plan.Role{
	plan.Open:   {plan.Open, plan.Heavy, plan.Quick},
	plan.Heavy:  {plan.Heavy, plan.Open, plan.Quick},
	plan.Cohort: {plan.Cohort, plan.Open, plan.Heavy, plan.Quick},
	plan.Quick:  {plan.Quick, plan.Open, plan.Heavy},
	plan.Batch:  {plan.Batch, plan.Quick, plan.Open, plan.Heavy},
}

func (p *Placer) role(nowS float64, i *instance) plan.Role {
	return p.held.Role(nowS, p.roster.Numbering, i.slot)
}
