// Package planner decides which instances take new work, so that the facility
// draws what a command allows, and says what it could shed if called now.
//
// It has three parts, which each Step runs in turn:
//
//	estimator   reports become traffic, answer lengths, speeds and power (traffic.go, observe.go)
//	forecaster  gives the power at any horizon under any allocation (drain.go, forecast.go), and so the offer (outlook.go)
//	allocator   chooses how many instances are awake (steer.go, readiness.go), and their roles (lanes.go, layout.go)
package planner

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// Settings are the operator's choices.
type Settings struct {
	Classes fleet.Classes
	Site    model.Site
	// Prepare arranges work so that most instances can empty quickly. Without it, work is spread evenly.
	Prepare bool
	// Allowances are the defaults if zero.
	Allowances fleet.Allowances
	// CommitmentKW is the firm cut to keep on offer. 0 is as much as can be.
	CommitmentKW float64
	// FlexAheadShare is the largest share of flexible requests that may move outside a command, for the commitment's sake.
	FlexAheadShare float64
}

// Planner is the leading controller's picture of the site.
type Planner struct {
	settings Settings
	roster   plan.Roster
	machines []*machine
	byName   map[string]*machine
	cordoned []string
	routers  map[string]*routerState
	classes  []class
	pools    []*pool

	stepAtS float64
	stepped bool
	// reachedAtS is when the cut in force was last clear of 90%, or not yet due. It is 0 if this planner has not seen that.
	reachedAtS float64
	// restoredAtS is the time of a Memory that no Step has used yet.
	restoredAtS *float64
	// pastTellers counts the gates whose first report told of a spell with no plans.
	pastTellers  int
	firstToldAtS float64
	recalled     bool
	wasIdle      []bool  // scratch space for Gate
	drains       []drain // and for drainsAt

	contact   contact
	traffic   traffic
	power     *metering.Estimator
	steering  steering
	readiness readiness
	outlook   outlook
	service   service
}

// New returns a planner that has learned nothing yet.
func New(settings Settings) *Planner {
	p := &Planner{settings: settings, routers: map[string]*routerState{}, power: metering.New(settings.Site)}
	p.settings.Allowances = cmp.Or(settings.Allowances, fleet.DefaultAllowances())
	pools := append(settings.Classes.Pools(), unlisted)
	for _, spec := range settings.Classes {
		c := class{target: spec.Target}
		for _, name := range spec.Pools {
			c.pools = append(c.pools, slices.Index(pools, name))
		}
		p.classes = append(p.classes, c)
	}
	for id, name := range pools {
		p.pools = append(p.pools, newPool(id, name, p.classes, &p.traffic))
		p.pools[id].prepares = settings.Prepare
		p.pools[id].home = settings.Classes.Home(name)
	}
	p.service.classes, p.drains = make([]classService, len(p.classes)), make([]drain, len(p.pools))
	p.traffic.Bursts, p.readiness.least.count = make([]bursts, len(p.classes)), make([]int, len(p.pools))
	return p
}

// Decision is the result of one Step.
type Decision struct {
	// Plan has no Version yet.
	Plan   *plan.Plan
	Loads  plan.Loads
	Status Status
	// Kinds is for routers. It is the same table until there is a new one.
	Kinds *estimate.Table
}

// Step plans for the next plan.PeriodS. order is nil when no command is in force or being released.
func (p *Planner) Step(nowS float64, order *plan.Order) Decision {
	elapsedS := plan.PeriodS
	if p.stepped {
		elapsedS = min(max(nowS-p.stepAtS, 0), 1)
	} else if p.restoredAtS != nil {
		p.contact.beganS, p.contact.leaderlessS = nowS, nowS-*p.restoredAtS
	}
	p.contact.cutOff = len(p.routers) > 0 && nowS-p.contact.lastS > silentS/2
	p.stepAtS, p.stepped = nowS, true
	if order != nil && nowS >= order.EndS+order.ReleaseS {
		order = nil
	}

	p.distrustOldMemory(nowS)
	refreshed := p.observe(nowS, elapsedS, order != nil)
	p.refreshOutlook(nowS, order, refreshed)
	awake := p.steer(nowS, elapsedS, order)

	next := &plan.Plan{
		Numbering: p.roster.Numbering,
		Roles:     make([]plan.Role, p.roster.SlotCount),
		Pools:     make(map[fleet.Pool]plan.PoolPlan, len(p.pools)),
		Moves:     p.named(awake.moves),
	}
	if order != nil {
		next.Cut = &plan.Cut{CommandID: order.CommandID, LeftS: order.EndS - nowS, ReleaseS: order.ReleaseS}
	}
	loads := make(plan.Loads, p.roster.SlotCount)
	for _, pool := range p.pools {
		next.Pools[pool.name] = p.layOut(pool, elapsedS, awake, order != nil)
		for _, i := range pool.instances {
			next.Roles[i.slot], loads[i.slot] = i.role, i.load
		}
	}
	return Decision{Plan: next, Loads: loads, Status: p.status(nowS, order, awake.moves), Kinds: p.traffic.kinds}
}

// layOut gives roles to a pool's instances. Lanes spend their allowances against spreading over
// the whole pool, or under a command over the instances that it leaves.
func (p *Planner) layOut(pool *pool, elapsedS float64, awake allocation, commanded bool) plan.PoolPlan {
	count, over := awake.count[pool.id], len(pool.usable)
	if commanded {
		over = count
	}
	s, d := shape{least: over}, p.demand(pool.id, awake.moves)
	pool.split.gather(pool, d)
	if p.settings.Prepare && over > 0 {
		s = pool.shape(elapsedS, over, d, p.settings.Allowances, p.outlook.ageS == 0)
	}
	// While a cut is still biting, the few instances awake have no latency to spare.
	packed := commanded && float64(count) <= nearLeastFactor*float64(p.steering.least.count[pool.id])
	pool.Lanes.Prepared = pool.Lanes.Prepared && !packed && !p.contact.cutOff && count >= max(leastLaneInstances, p.steering.settled.count[pool.id]*3/4)
	if !commanded {
		p.readiness.least.count[pool.id] = s.least
	}
	return pool.layOut(elapsedS, count, &s)
}

// observe reports whether the traffic's lengths were refreshed.
func (p *Planner) observe(nowS, elapsedS float64, commanded bool) (refreshed bool) {
	p.service.advance(elapsedS)
	p.findIslands(nowS)
	p.followDrains(nowS, elapsedS)
	var total metering.Draw
	for _, pool := range p.pools {
		p.power.Calibrate(&pool.Gains, pool.observe(nowS, elapsedS, &p.contact), len(pool.instances), elapsedS)
		total.Add(pool.draw)
		pool.sizeForAdapters(p.demand(pool.id, nil))
	}
	p.power.Advance(nowS, elapsedS, total, p.recallPast(nowS), commanded)
	if p.contact.cutOff {
		elapsedS = 0
	}
	if refreshed = p.traffic.advance(elapsedS, p.quickTokens); refreshed {
		p.traffic.kinds.Classes = p.settings.Classes.Names()
	}
	return refreshed
}

func (p *Planner) quickTokens() []float32 {
	tokens := make([]float32, len(p.classes))
	for at, c := range p.classes {
		tokens[at] = float32(p.pools[c.pools[0]].quickTokens())
	}
	return tokens
}
