package planner

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

// estimator turns reports and meter readings into a forecast.Estimate. It decides nothing.
type estimator struct {
	tierWatch tierWatch
	classes   fleet.Classes
	roster    plan.Roster
	machines  []*machine
	byName    map[string]*machine
	racks     map[string]uint16
	cordoned  []string
	routers   map[string]*routerState
	pools     []*pool
	feeds     []*feed
	// shared has, for each accelerator that several instances have, those instances.
	shared [][]*instance
	// identified is set if every gate is plan.Gate's Identified, so that shared lacks nothing.
	identified bool

	// hangs outlast a gate's restart, and its place in the roster.
	hangs map[engine]hang

	resting
	contact contact
	past    past
	traffic traffic
	power   *metering.Estimator
	service service
	backlog Backlog
	latest  forecast.Estimate

	parallel numeric.Parallel
	stepped  bool
	// firstHeardS is when a machine was first heard, or the last estimate if none has been.
	firstHeardS *float64
	// restoredAtS is the time of a Memory that no estimate has used yet.
	restoredAtS *float64
	wasIdle     []bool // scratch space for Gate
}

func (e *estimator) init(classes fleet.Classes, site model.Site) {
	*e = estimator{classes: classes, routers: map[string]*routerState{}, hangs: map[engine]hang{}, power: metering.New(site)}
	e.steward = rest.NewSteward(rest.Settings{})
	names := append(classes.Pools(), unlisted)
	for id, name := range names {
		p := newPool(id, name, classes, &e.traffic)
		p.hostW = site.HostWPerAccelerator
		e.pools = append(e.pools, p)
		e.latest.Pools = append(e.latest.Pools, &p.Pool)
	}
	for _, class := range classes {
		var pools []int
		for _, name := range class.Pools {
			pools = append(pools, slices.Index(names, name))
		}
		e.latest.Classes = append(e.latest.Classes, pools)
	}
	e.service.classes, e.traffic.Bursts = make([]classService, len(classes)), make([]bursts, len(classes))
}

// estimate returns the site as it is now. The result is valid until the next report.
func (e *estimator) estimate(nowS float64, commanded bool) *forecast.Estimate {
	elapsedS := plan.PeriodS
	if e.stepped {
		elapsedS = min(max(nowS-e.latest.NowS, 0), silentS)
		if pausedS := nowS - e.latest.NowS; pausedS > silentS {
			e.contact.beganS, e.contact.leaderlessS = nowS, pausedS
		}
	} else if e.restoredAtS != nil {
		e.contact.beganS, e.past.watchedFromS = nowS, new(nowS)
		e.contact.leaderlessS += nowS - *e.restoredAtS
	}
	e.stepped, e.latest.NowS = true, nowS
	e.contact.follow(nowS, len(e.routers))
	e.distrustOldMemory(nowS)
	e.service.advance(elapsedS)
	e.observePower(nowS, elapsedS, commanded)

	l := &e.latest
	l.ElapsedS = elapsedS
	l.UnheardS = 0
	l.Obeyed = e.obeyed(nowS)
	if e.contact.cutOff {
		l.ElapsedS, l.UnheardS = 0, nowS-e.contact.lastS
	}
	l.Renewed = e.traffic.advance(l.ElapsedS, e.quickTokens)
	l.WatchedS, l.Learned = e.traffic.SpanS, e.traffic.Ended >= learnedAnswers
	e.learnDemand(nowS)
	e.traffic.describe(l)
	if l.Renewed {
		e.traffic.kinds.Classes = e.classes.Names()
	}
	for _, p := range e.pools {
		p.describeWorkers(nowS, l.ElapsedS)
		p.follow(nowS, l.ElapsedS)
	}
	e.chooseCores()
	l.Parallel.Each(len(e.pools), func(id int) { e.pools[id].list(nowS) })
	for _, p := range e.pools {
		if l.Renewed && len(p.Instances) > 0 {
			p.compareHardware()
			p.paces.renew(&p.Pool)
		}
	}
	l.Site = e.site()
	e.observeFeeds(nowS, elapsedS)
	return l
}

// chooseCores lets this plan use many, if the site is large. Pools share their flows, so it may not while an answer would add one.
func (e *estimator) chooseCores() {
	const leastSlots = 8000 // a plan for fewer takes under 10 ms
	if e.latest.Parallel = nil; e.parallel == nil || e.roster.SlotCount < leastSlots {
		return
	}
	addsFlow := make([]bool, len(e.pools))
	e.parallel(len(e.pools), func(id int) {
		addsFlow[id] = slices.ContainsFunc(e.pools[id].all, func(i *instance) bool { return slices.ContainsFunc(i.Answers, e.traffic.lacksFlowOf) })
	})
	if !slices.Contains(addsFlow, true) {
		e.latest.Parallel = e.parallel
	}
}

func (e *estimator) observePower(nowS, elapsedS float64, commanded bool) {
	e.markSilent(nowS)
	e.markRests(nowS)
	e.countSharedOnce(nowS)
	e.findIslands(nowS)
	e.followDrains(nowS, elapsedS)
	e.tierWatch.age(elapsedS)
	total := metering.Draw{Guessed: e.guessing(nowS)}
	for _, p := range e.pools {
		p.unchecked = commanded && e.power.Blind() && !total.Guessed
		p.tier.age(elapsedS, &p.Typical, e.tierWatch.slow)
		readings := p.observe(nowS, elapsedS, &e.contact, e.silentW)
		e.power.Calibrate(&p.gains, readings, len(p.all), elapsedS)
		total.Add(p.draw)
	}
	total.UnidentifiedW, total.CohostedW = e.unidentifiedW(nowS)
	e.power.Advance(nowS, elapsedS, total, e.recallPast(nowS), commanded)
}

// guessing reports whether most machines have yet to be heard. Those that stay away well after the first has come are taken
// to be dead, so that the rest of the site can still be cut.
func (e *estimator) guessing(nowS float64) bool {
	const stragglersS = 10
	heard := 0
	for _, m := range e.serving {
		if m.heard {
			heard++
		}
	}
	if heard == 0 || e.firstHeardS == nil {
		e.firstHeardS = &nowS
	}
	return 2*heard <= len(e.serving) && nowS-*e.firstHeardS < stragglersS
}

func (e *estimator) site() forecast.Site {
	site := forecast.Site{
		KW: e.power.KWIf(0), NowKW: e.power.NowKW(), UnconfirmedKW: e.power.MarginKW(), Credit: e.power.Credit(),
		SettledGain: e.power.SettledGain(), MeterNoiseKW: e.power.MissKW(), AddCooling: e.power.AddCooling, StoppingKW: e.stoppingKW, RestedKW: e.restedForLimitsKW(),
	}
	if e.contact.cutOff { // forecasts then start from the last reports
		site.KW = e.power.KWIf(-e.power.SilentKW)
	}
	return site
}

// quickTokens has, for each class, the longest answer that ends by a cut's deadline.
func (e *estimator) quickTokens() []float32 {
	tokens := make([]float32, len(e.classes))
	for class, pools := range e.latest.Classes {
		tokens[class] = float32(e.pools[pools[0]].QuickTokens())
	}
	return tokens
}

// gave records the roles of the plan that was made from the latest estimate. Instances that it had set aside keep theirs.
func (e *estimator) gave(roles []plan.Role) plan.Loads {
	rooms := plan.NewRooms(len(roles), slices.ContainsFunc(e.pools, func(p *pool) bool { return p.HasContexts }))
	e.latest.Parallel.Each(len(e.pools), func(id int) {
		p := e.pools[id]
		steered := p.usable
		for _, i := range p.all {
			if len(steered) > 0 && steered[0] == i {
				i.Role, steered = roles[i.Slot], steered[1:]
			}
			roles[i.Slot] = i.Role
			room := p.roomOf(i)
			rooms.Set(i.Slot, i.Load, &room)
		}
	})
	return rooms.Loads
}
