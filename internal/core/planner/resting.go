package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/metering"
	"github.com/ebbgate/ebbgate/internal/core/numeric"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

// This file joins rest.Steward to the estimate. A machine that is not awake leaves its pool's Instances, as a cordoned one does,
// so that nothing which counts room can count on it.

const (
	// A machine is taken to draw bootW more than idle for each accelerator while it wakes, give or take bootLeewayW. Both are assumed.
	bootW, bootLeewayW = 50.0, 100.0
	// shownS after a machine has been read to be off, a meter has shown it.
	shownS = 10.0
	// offeredRestShare of what more rests would save is offered: the reserve may grow, and a machine may fail to empty or to stop.
	offeredRestShare = 0.9
	// surgeShare of the site's power is how far wakes that can wait may take it over its power with every machine on.
	surgeShare = 0.0025
	// Rates are known once they rest on watchedS of traffic. At a large site, and after any rise, they never rest on more than leastRateS.
	watchedS = 0.8 * leastRateS
	// Where long contexts are much of the work, closeShare of the machines may close in a second. Their contexts must load elsewhere while
	// their answers end, which draws power for a minute before they save any. Half of a site then rests within five minutes of a call.
	closeShare = 0.004
	// With no machine allowed to rest, status says every couldRestS which ones could.
	couldRestS = 10.0
)

// resting is the estimator's part in rests.
type resting struct {
	steward *rest.Steward
	ledger  rest.Ledger
	// serving has the machines that should report: all but those that have been ordered off, and are not back.
	serving []*machine
	// marked is set while any machine's state is not rest.Awake.
	marked    bool
	steppedS  float64
	restState *rest.Status
	// stoppingKW is forecast.Site's.
	stoppingKW float64
}

// machineRest is one machine's.
type machineRest struct {
	state rest.State
	// away is set if it has been ordered off, and its gate does not report an engine that serves. powered is set if it is known to be on.
	// settled is set once it has been off for long enough for a meter to show that.
	away, powered, settled bool
	cleared                uint64
}

// SetRests gives the ledger's rests for the next Step.
func (e *estimator) SetRests(ledger rest.Ledger) { e.ledger = ledger }

// Readings takes the answer of the power hook's side.
func (e *estimator) Readings(nowS float64, readings rest.Readings) { e.steward.Read(nowS, readings) }

func (m *machine) up(nowS float64) bool {
	return !m.silent(nowS) && slices.ContainsFunc(m.instances, func(i *instance) bool { return i.up })
}

// markRests gives each machine its state for this plan.
func (e *estimator) markRests(nowS float64) {
	e.steward.Follow(nowS, e.ledger)
	if e.steward.AllAwake() && !e.marked {
		e.serving = e.machines
		return
	}
	e.marked, e.serving = false, make([]*machine, 0, len(e.machines))
	for _, p := range e.pools {
		p.Rest.Out = 0
	}
	for _, m := range e.machines {
		up := m.up(nowS)
		r := &m.rest
		r.state = e.steward.State(m.name, up)
		r.away = r.state != rest.Awake && r.state != rest.Closing && r.state != rest.Clearing && !up
		r.powered = !m.silent(nowS) || (r.state == rest.Waking || r.state == rest.Stuck) && e.steward.Reading(m.name).Power == rest.PowerOn
		r.settled = r.state == rest.Off && e.steward.SinceS(m.name) > shownS
		if e.marked = e.marked || r.state != rest.Awake; !r.away {
			e.serving = append(e.serving, m)
		}
		for _, i := range m.instances {
			if i.resting = r.state != rest.Awake; i.resting {
				i.pool.Rest.Out++
			}
		}
	}
}

func (i *instance) away() bool { return i.resting && i.machine.rest.away }

// restingRole is that of an instance whose machine is not awake.
func (i *instance) restingRole() plan.Role {
	if i.machine.rest.state == rest.Closing {
		return plan.Out
	}
	return plan.Resting
}

// awayDraw takes an instance whose machine has been ordered off to be idle, and leaves it to a meter to show that it draws less.
// So a rest counts only as far as a meter shows it, whatever the hook says.
func (i *instance) awayDraw() metering.Draw {
	profile, r := &i.Hardware.Profile, &i.machine.rest
	idleW, count := i.pool.IdleGain*profile.IdleW, float64(profile.Accelerators)
	draw := metering.Draw{AcceleratorW: idleW, SilentAccelerators: profile.Accelerators}
	switch {
	case r.state == rest.Waking && r.powered:
		draw.AcceleratorW += bootW * count
		draw.SilentLessW, draw.SilentMoreW = bootLeewayW*count, bootLeewayW*count
	case r.powered:
		draw.SilentLessW, draw.SilentMoreW = bootLeewayW*count, bootLeewayW*count
	default:
		draw.RestingW = idleW + i.pool.hostW*count
		draw.SilentLessW, draw.OffW = draw.RestingW, boolShare(r.settled)*draw.RestingW
		if r.state == rest.Waking || r.state == rest.Stuck {
			draw.SilentMoreW = bootLeewayW * count
		}
	}
	draw.RecentW = draw.AcceleratorW
	return draw
}

// returningKW is the fall that the meter last showed of machines which have since been ordered on. They may boot at any moment,
// and both the meter and the hook tell of that seconds later, so it is no proven cut.
func (e *estimator) returningKW() float64 {
	if !e.marked {
		return 0
	}
	idleW := 0.0
	for _, m := range e.machines {
		if m.rest.state == rest.Waking && m.rest.away {
			for _, i := range m.instances {
				idleW += i.awayDraw().RestingW
			}
		}
	}
	return e.power.ReturningKW(idleW / 1000)
}

// observeAway accounts for such an instance.
func (p *pool) observeAway(i *instance) {
	i.takeOut()
	i.Answers = i.Answers[:0]
	delete(p.guesses, i.Slot)
	p.draw.Add(i.awayDraw())
}

// restedForLimitsKW is forecast.Site's RestedKW. A site that always rests would have most of those machines off anyway.
func (e *estimator) restedForLimitsKW() float64 {
	if e.steward.Settings().Mode == rest.Always {
		return 0
	}
	return e.power.SettledGain() * e.power.RestedKW()
}

// planRests follows the allocator's Step, and returns what the ledger should record.
func (p *Planner) planRests(nowS float64, next *plan.Plan) *rest.Change {
	periodS, settings := 1.0, p.steward.Settings()
	if !settings.Mode.Rests() && p.steward.AllAwake() {
		periodS = couldRestS
	}
	if p.restState == nil || nowS-p.steppedS > periodS-plan.PeriodS/2 {
		p.stepRests(nowS, min(nowS-p.steppedS, periodS+silentS))
		p.steppedS = nowS
	}
	if record := p.ledger.Record; len(record.All()) > 0 {
		next.RestsEndS = float32(max(record.WakeAt.Sub(p.ledger.Now).Seconds()*settings.ClockScale, 0))
	}
	next.Rests = p.ledger.Record.Number()
	return p.steward.Change()
}

func (p *Planner) stepRests(nowS, elapsedS float64) {
	e, mode := &p.latest, p.steward.Settings().Mode
	site := rest.Site{
		Machines: p.restMachines(nowS), Keep: make([]rest.Keep, len(p.pools)),
		Lasting: mode == rest.Always || p.allocator.LimitKW > 0, LackKW: math.Inf(-1), CommandsLackKW: math.Inf(-1), Feeds: p.restFeeds(nowS),
		SurgeKW: surgeShare*p.power.PowerKW() + p.unspreadKW(), RiseKWPerS: p.allocator.RampUpKWPerS / 2,
	}
	// A leader that is cut off, or has yet to learn the traffic, rests no more machines, and wakes none for want of knowing.
	informed := e.Learned && e.Obeyed && e.UnheardS == 0 && e.WatchedS >= watchedS
	if mode.Rests() {
		kw, commandsKW := p.allocator.RestLackKW()
		closingKW := p.closingKW(site.Machines) // the forecast counts on them, but the steward chooses them anew
		site.LackKW, site.CommandsLackKW = kw/p.restGain()+closingKW, commandsKW/p.restGain()+closingKW
	}
	if !informed && !math.IsInf(site.LackKW, -1) || site.LackKW > 0 && p.shedding(nowS) {
		site.LackKW = 0
	}
	site.Known = informed
	if slices.ContainsFunc(p.pools, func(pool *pool) bool { return pool.Priced }) {
		site.ClosesPerS = closeShare * float64(len(p.machines))
	}
	racks := rackInstances(site.Machines, p.steward, len(p.pools))
	for id, pool := range p.pools {
		if len(pool.all) == 0 {
			continue
		}
		if informed {
			pool.reserve.Follow(elapsedS, p.restNeed(pool))
		}
		site.Keep[id] = pool.reserve.Keep(mode, site.LackKW > 0, racks[id])
	}
	p.steward.Step(site)
	p.describeRests(&site)
}

// closingKW is what the machines that are closing would save.
func (p *Planner) closingKW(machines []*rest.Machine) (kw float64) {
	for _, m := range machines {
		kw += boolShare(p.steward.State(m.Name, m.Up) == rest.Closing) * m.SavesKW
	}
	return kw
}

// restFeeds counts a feed's ceiling from a wake's time before it starts, since a machine that boots cannot be stopped.
func (p *Planner) restFeeds(nowS float64) []rest.Feed {
	feeds := make([]rest.Feed, len(p.feeds))
	for id, f := range p.feeds {
		limitKW, status := cmp.Or(f.LimitKW, math.Inf(1)), f.status()
		for _, order := range p.feedOrders {
			if order.Feed == f.Name && order.StartS < nowS+p.steward.Settings().SlowWakeS() && nowS < order.EndS {
				limitKW = min(limitKW, order.LimitKW)
			}
		}
		limitKW -= f.marginKW()
		feeds[id] = rest.Feed{RoomKW: limitKW - status.PowerKW, IdleRoomKW: limitKW - status.IdleKW, SavedKW: f.power.RestedKW()}
	}
	return feeds
}

// unspreadKW is how much more a site that spreads its work would draw for it with every machine awake.
func (p *Planner) unspreadKW() (kw float64) {
	for _, pool := range p.pools {
		if out := float64(pool.Rest.Out); out > 0 && p.allocator.Readiness.Ease <= 0 {
			all := pool.SpreadOver(float64(len(pool.Instances)) + out)
			kw += max(all.W-out*pool.IdleGain*pool.Profile.IdleW-pool.Spread().W, 0) / 1000
		}
	}
	return kw
}

// restGain is the facility's fall for each kW that machines shed by resting, with the part of cooling that soon follows.
func (p *Planner) restGain() float64 { return (1 + p.power.SettledGain()) / 2 }

// shedding reports whether a cut has yet to reach its hold. Status has promised a figure for then, which emptying machines would upset.
func (p *Planner) shedding(nowS float64) bool {
	hold := &p.allocator.Hold
	return !hold.Free && hold.FreeAtS > nowS-forecast.HeldFromS
}

// restNeed adds the instances that are set aside from the pool's Instances, and allows for those that are slower than its typical one.
func (p *Planner) restNeed(pool *pool) rest.Need {
	need, aside := p.allocator.RestNeed(&pool.Pool), -float64(len(pool.Instances))
	for _, i := range pool.all {
		aside += boolShare(i.mayServe() && !i.resting)
	}
	worth := 0.0
	for _, i := range pool.Instances {
		worth += 1 / i.Hardware.WorkRatio
	}
	for _, count := range []*float64{&need.Own, &need.Here, &need.Cut} {
		*count *= max(numeric.Ratio(float64(len(pool.Instances)), worth), 1)
		*count += max(aside, 0)
	}
	need.Paced += max(aside, 0)
	if p.steward.Settings().Mode != rest.Always && (pool.Rest.Out > 0 || !p.allocator.Hold.Free) {
		// A turn whose home has lost its context is tied no longer, so each rest would otherwise make room for the next.
		need.Cached = max(need.Cached, pool.reserve.Mean.Cached)
	}
	return need
}

func (i *instance) mayServe() bool {
	return !i.cordoned && i.serves == nil && (i.away() || i.up && !i.silent)
}

func (p *Planner) restMachines(nowS float64) []*rest.Machine {
	// Answers whose backlog is under quickBacklog end within seconds.
	const quickBacklog = 500 * 500
	offW, idleShare := p.steward.Settings().OffWPerAccelerator, p.power.IdleShare()
	machines, counts := make([]*rest.Machine, len(p.machines)), make([]int, len(p.machines)*len(p.pools))
	all := make([]rest.Machine, len(p.machines))
	for at, m := range p.machines {
		one := &all[at]
		*one = rest.Machine{Name: m.name, Heard: !m.silent(nowS), Up: m.up(nowS), Empty: true, Cleared: m.rest.cleared}
		one.Needed = p.roster.Members[at].Labels[rest.NeverLabel] == string(rest.Never)
		one.Instances, counts = counts[:len(p.pools)], counts[len(p.pools):]
		for _, i := range m.instances {
			profile, count := &i.Hardware.Profile, float64(i.Hardware.Profile.Accelerators)
			one.Rack, one.Empty = i.Rack, one.Empty && i.Running() == 0
			if len(p.feeds) > 0 {
				one.Feeds = p.latest.FeedsOf[i.Slot]
			}
			one.SavesKW += max(idleShare*(profile.IdleW+i.pool.hostW*count)-offW*count, 0) / 1000
			one.BootKW += bootW * count / 1000
			if i.mayServe() {
				one.Instances[i.pool.ID]++
			}
			if backlog := float64(i.pool.backlog(&i.Instance)); backlog > quickBacklog {
				one.Backlog = max(one.Backlog, backlog)
			}
			one.Needed = one.Needed || i.neededAwake(nowS)
		}
		machines[at] = one
	}
	return machines
}

// neededAwake reports whether an instance keeps its machine from resting: the reserve does not count what it does, or someone else may be using it.
func (i *instance) neededAwake(nowS float64) bool {
	p := i.pool
	return i.cordoned || i.sharing || i.foreignPeak.at(nowS) > 0 || i.serves != nil || p.name == unlisted ||
		i.Hardware.Profile.ContextTokens > p.Typical.ContextTokens || p.revisions.isCanary(i) || len(p.adapters[i.Slot]) > 0 && len(p.adapters) < len(p.all)
}

// rackInstances counts, for each pool, the most instances that losing one rack would take from those that are awake.
// A machine in no rack fails alone.
func rackInstances(machines []*rest.Machine, steward *rest.Steward, pools int) []int {
	most, racks := make([]int, pools), map[uint16][]int{}
	for _, m := range machines {
		if steward.State(m.Name, m.Up) != rest.Awake {
			continue
		}
		if racks[m.Rack] == nil || m.Rack == 0 {
			racks[m.Rack] = make([]int, pools)
		}
		for pool, count := range m.Instances {
			racks[m.Rack][pool] += count
			most[pool] = max(most[pool], racks[m.Rack][pool])
		}
	}
	return most
}

// describeRests tells status, and the next forecasts, what rests have done and could do.
func (p *Planner) describeRests(site *rest.Site) {
	status, gain := p.steward.Status(site.Machines), p.power.SettledGain()
	status.SavedKW = p.power.RestedKW()
	awake, waking, spare := make([]int, len(p.pools)), make([]int, len(p.pools)), make([]int, len(p.pools))
	count := func(counts []int, m *rest.Machine) {
		for pool, instances := range m.Instances {
			counts[pool] += instances
		}
	}
	var offKW, unshownKW, couldKW, accelerators float64
	for _, m := range site.Machines {
		switch state := p.steward.State(m.Name, m.Up); state {
		case rest.Awake, rest.Closing:
			count(awake, m)
		case rest.Waking:
			count(waking, m)
		case rest.Clearing, rest.Stopping, rest.Off:
			offKW += m.SavesKW
			if state != rest.Off || p.steward.SinceS(m.Name) < shownS || p.power.Blind() {
				unshownKW += m.SavesKW
			}
		default:
		}
	}
	p.stoppingKW = p.closingKW(site.Machines) + numeric.Clamp(offKW-status.SavedKW, 0, unshownKW)
	for _, m := range p.steward.Could() {
		count(spare, m)
		couldKW += m.SavesKW
	}
	status.CouldSaveKW = gain * couldKW
	offered := status.Mode.Rests() && status.HookHeard && p.ledger.Records && !p.power.Blind()
	for id, pool := range p.pools {
		accelerators += float64(spare[id] * pool.Typical.Accelerators)
	}
	for id, pool := range p.pools {
		pool.Rest.Spare, pool.Rest.Lacking = 0, max(int(math.Ceil(site.Keep[id].Least))-awake[id], 0)
		if offered {
			pool.Rest.Spare = spare[id]
			pool.Rest.SavedW = offeredRestShare * 1000 * couldKW * numeric.Ratio(float64(pool.Typical.Accelerators), accelerators)
		}
		if len(pool.all) > 0 && pool.name != unlisted {
			reserve := site.Keep[id].Least
			if status.Mode == rest.Always && p.allocator.Hold.Free {
				reserve = site.Keep[id].Wanted
			}
			status.Reserves = append(status.Reserves, rest.PoolStatus{
				Pool: pool.name, Needed: int(math.Ceil(pool.reserve.Mean.Own)), Reserve: int(math.Ceil(reserve)), Awake: awake[id], Waking: waking[id],
			})
		}
	}
	p.restState = status
}

// whyRestsLack is the reason for a shortfall that only rests could meet, at a site whose machines may rest. Otherwise it is empty.
func (p *Planner) whyRestsLack(order *plan.Order, dueKW float64) string {
	status := p.restState
	switch {
	case status == nil || !status.Mode.Rests():
		return ""
	case p.stoppingKW > 0:
		return "machines are being emptied and switched off; the cut deepens as they stop"
	case p.cutAhead(order, plan.NoticeS).Mean >= dueKW:
		return ""
	case !p.latest.Learned:
		return "machines would have to be switched off, and too few answers have ended to size their reserve"
	case !status.HookHeard:
		return "machines would have to be switched off, and the power hook does not answer"
	case len(status.CouldRest) == 0:
		return "the traffic needs more power than the command leaves, and no more machines may rest beside the reserve"
	case p.ledger.HeldUntil.Sub(p.ledger.Now).Seconds()*p.steward.Settings().ClockScale <= rest.WorthS:
		return "machines would have to be switched off, and the command ends too soon for that"
	default:
		return "machines are about to be switched off; the cut deepens as they stop"
	}
}

// neededWithRests keeps an autoscaler from removing the instances that rest, or adding others in their place. While machines may rest,
// it is rest that owns the pool's count under its present size.
func (p *Planner) neededWithRests(pool *pool, needed int) int {
	if pool.Rest.Out == 0 && p.steward.Settings().Mode != rest.Always {
		return needed
	}
	return max(needed, len(pool.all))
}
