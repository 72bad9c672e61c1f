package virtual

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ebbgate/ebbgate/internal/base/cores"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

const (
	// planningS is the time that a leader takes to make, sign and send a plan.
	planningS = 0.005
	// tickS is how often each controller looks at its place among the others, and at whether a plan is due.
	tickS = 0.05
	// leaseS is how long a leader goes on without a quorum.
	leaseS = 0.2
	// An election takes between these times.
	quickElectionS, slowElectionS = 0.25, 0.75
	meterPollS                    = 0.5
)

type controller struct {
	node
	index int
	name  string
	loop  *loop.Loop
	// votes is false from a start until the controller has caught up.
	votes bool
	skewS float64
	// writeS is how long its disk takes for a write, since slowedS.
	writeS, slowedS float64
	// agenda is from its own copy of the log, and held the version of the newest plan that it has seen.
	agenda command.Agenda
	held   plan.Version
	// plannedAtS is when the last plan that reached it was made, or 0.
	plannedAtS float64
	// account is from its last plan, while it plans.
	account *loop.Account
	// left is the last handover that reached it. It is kept on disk.
	left *handover
}

type handover struct {
	*loop.Handover
	gatesHeard int
}

// control is the controllers together. Raft's promise, that there is one log
// and it keeps what was acknowledged, is assumed here and tested on real processes.
type control struct {
	members []*controller
	log     command.State
	clock   command.Clock

	leader *controller
	term   uint64
	// electionS is when the present leader is replaced or the vacancy filled, or 0.
	electionS float64
	// leaseEndS is when the leader steps down unless it hears from a quorum.
	leaseEndS float64
}

func (w *world) buildControl() {
	for index := range w.scenario.Fleet.Controllers {
		w.control.members = append(w.control.members,
			&controller{node: w.addNode(), index: index, name: fmt.Sprint("controller-", index), votes: true, loop: w.newLoop()})
	}
	w.elect(w.control.members[0])
}

func (w *world) newLoop() *loop.Loop {
	return loop.New(func() loop.Planner {
		settings := planner.Settings{
			Classes: fleet.DefaultClasses(), Site: model.DefaultSite(), Prepare: true, BetweenCuts: fleet.BetweenCuts(w.scenario.BetweenCuts),
		}
		settings.CommitmentKW, settings.FlexAheadShare = w.scenario.CommitmentKW, w.scenario.FlexAheadShare
		settings.LimitKW, settings.RampUpKWPerS, settings.Feeds = w.scenario.LimitKW, w.scenario.RampUpKWPerS, w.feedSettings()
		settings.Rest, settings.Parallel = w.restSettings(), cores.Share
		settings.Here, settings.Peers = locations(w.scenario)
		if allowed := w.scenario.LatencyAllowance; allowed != nil {
			settings.Allowances = fleet.Allowances(*allowed)
		}
		return w.policy.NewPlanner(settings)
	})
}

// restartController drops what a controller held in memory. The site's time goes with the last of them.
func (w *world) restartController(member *controller, diskToo bool) {
	c := &w.control
	member.votes = false
	member.loop = w.newLoop()
	member.account = nil
	member.held, member.plannedAtS = plan.Version{}, 0
	if diskToo {
		member.left = nil
	}
	if !slices.ContainsFunc(c.members, func(m *controller) bool { return m.votes }) {
		c.clock = command.Clock{}
	}
	if c.leader == member {
		c.leader = nil
	}
}

func (w *world) startControl() {
	for phase := range reportPhases {
		w.sendReports(phase)
		w.every((float64(phase)+0.5)*plan.PeriodS/reportPhases, plan.PeriodS, func() { w.sendReports(phase) })
	}
	w.pollMeter()
	w.every(0, tickS, w.tick)
	w.startHook()
	w.every(0.01, meterPollS, w.pollMeter)
	if w.run.PlannedFaults > 0 {
		w.every(0.02, tickS, w.checkQuorum)
		w.watchReach()
		w.watchLoss()
		w.every(0.06, routerProbeS, w.probeRouters)
	}
	w.watchDials()
}

func (w *world) hasQuorum(candidate *controller) bool {
	votes := 0
	for _, member := range w.control.members {
		if member.votes && w.connected(&candidate.node, &member.node) {
			votes++
		}
	}
	return candidate.votes && 2*votes > len(w.control.members)
}

func (w *world) checkQuorum() {
	c := &w.control
	w.catchUpControllers()
	if c.leader != nil && w.hasQuorum(c.leader) {
		c.leaseEndS, c.electionS = w.nowS+leaseS, 0
		w.yieldWhenSlow(c.leader)
		return
	}
	if w.nowS >= c.leaseEndS {
		c.leader = nil
	}
	candidates := slices.DeleteFunc(slices.Clone(c.members), func(m *controller) bool { return !w.hasQuorum(m) })
	if len(candidates) > 0 { // one that waits for a slow disk loses to one that does not
		leastS := w.diskWaitS(slices.MinFunc(candidates, func(a, b *controller) int { return cmp.Compare(w.diskWaitS(a), w.diskWaitS(b)) }))
		candidates = slices.DeleteFunc(candidates, func(m *controller) bool { return w.diskWaitS(m) > leastS })
	}
	switch {
	case len(candidates) == 0:
		c.electionS = 0
	case c.electionS == 0:
		c.electionS = w.nowS + quickElectionS + (slowElectionS-quickElectionS)*w.random.Float64() + w.diskWaitS(candidates[0])
	case w.nowS >= c.electionS:
		w.elect(candidates[w.random.IntN(len(candidates))])
	}
}

// catchUpControllers gives a restarted controller its vote once it hears from
// a leader that has a quorum without it, or from every member.
func (w *world) catchUpControllers() {
	c := &w.control
	for _, member := range c.members {
		unheard := func(other *controller) bool { return !w.connected(&member.node, &other.node) }
		member.votes = member.votes || !slices.ContainsFunc(c.members, unheard) ||
			c.leader != nil && w.hasQuorum(c.leader) && !unheard(c.leader)
	}
}

func (w *world) elect(winner *controller) {
	c := &w.control
	c.leader, c.term, c.electionS, c.leaseEndS = winner, c.term+1, 0, w.nowS+leaseS
	// Each follower brings the handover that it has, and the newest wins.
	for _, member := range c.members {
		if member.left != nil && (winner.left == nil || member.left.AtS > winner.left.AtS) && w.carries(&member.node, &winner.node) {
			winner.left = member.left
		}
	}
	w.drive(winner)
}

func (w *world) pollMeter() {
	w.pollFeedMeters()
	kw, ok := w.meter.Read()
	for _, member := range w.control.members {
		if ok && member.running() {
			member.loop.Meter(w.nowS, kw)
		}
	}
}

func (w *world) tick() {
	for _, member := range w.control.members {
		if member.running() {
			w.drive(member)
		}
	}
	if leader := w.serving(); leader != nil {
		w.followClockStep()
		w.recordRests(leader)
		if len(leader.account.Started) > 0 || w.control.log.Lapsed(w.siteTime()) {
			_ = w.commit(command.Entry{}) // an entry that only lets time pass cannot fail
		}
	}
}

// drive is the shell of a controller's loop.
func (w *world) drive(m *controller) {
	c := &w.control
	var standing loop.Standing
	if c.leader != nil && m.votes && w.connected(&m.node, &c.leader.node) {
		standing.Led = true
		standing.Ready = true
		m.agenda = c.log.Agenda()
	}
	if m == c.leader {
		standing.Lead.Term = c.term
	}
	if m.loop.Review(w.nowS, standing) {
		m.account = nil
	}
	left := cmp.Or(m.left, &handover{gatesHeard: len(w.machines)})
	state := m.loop.State()
	if m.plannedAtS > 0 {
		m.loop.LastPlanned(w.nowS, m.plannedAtS)
	}
	if !state.Planning() && state != loop.Following && m.loop.Gathered(w.nowS, left.gatesHeard, &w.roster, m.agenda) {
		m.loop.Begin(w.nowS, &w.roster, m.held, left.Handover, cmp.Or(left.Handover, &loop.Handover{}).AtS)
	}
	if m.loop.State().Planning() && w.nowS > m.loop.NextS()-tickS/2 {
		w.replan(m)
	}
}

// feedDelayS is the time that a message takes between a node and the leader, by way of any one controller.
func (w *world) feedDelayS(from, to *node) (float64, bool) {
	if w.carries(from, to) {
		return w.delayS(from, to), true
	}
	for _, relay := range w.control.members {
		if w.carries(from, &relay.node) && w.carries(&relay.node, to) {
			return w.delayS(from, &relay.node) + w.delayS(&relay.node, to), true
		}
	}
	return 0, false
}

// feed delivers a message between a node and the leader, and reports whether it can get there.
func (w *world) feed(from, to *node, deliver func()) bool {
	delayS, ok := w.feedDelayS(from, to)
	if ok && delayS == hopS {
		deliver() // too quick to be worth an appointment for every node
	} else if ok {
		w.after(delayS, func() {
			if to.running() {
				deliver()
			}
		})
	}
	return ok
}

// rootOf is the controller that gets a node's reports: the leader or, failing that, the first that volunteers.
func (w *world) rootOf(n *node) *controller {
	c := &w.control
	if c.leader != nil && len(w.linkFaults) == 0 {
		return c.leader
	}
	var volunteer *controller
	for _, member := range c.members {
		if !w.connected(n, &member.node) {
			continue
		}
		if c.leader != nil && w.connected(&member.node, &c.leader.node) {
			return c.leader
		}
		if volunteer == nil && member.loop.State().Leaderless() {
			volunteer = member
		}
	}
	return cmp.Or(volunteer, c.leader)
}

// tellControllers gives those in reach the handover, and the time of a plan that goes out.
func (w *world) tellControllers(by *controller, decision *loop.Decision) {
	for _, member := range w.control.members {
		if !w.carries(&by.node, &member.node) {
			continue
		}
		if decision.Handover != nil {
			w.keep(member, &handover{decision.Handover, len(w.machines) - len(decision.Account.DeadGates) - decision.Account.RestingGates})
		}
		if !decision.Withheld {
			member.plannedAtS = w.nowS
		}
	}
}

func (w *world) replan(by *controller) {
	agenda := by.agenda.Agenda()
	agenda.Digest = by.agenda.Digest
	decision := by.loop.Step(w.nowS, w.siteTime(), agenda)
	by.loop.Sent(w.nowS)
	by.account = &decision.Account
	w.tellControllers(by, &decision)
	if decision.Withheld {
		return
	}
	by.held = decision.Plan.Version
	held := plan.Held{Plan: decision.Plan, MadeAtS: w.nowS}
	w.after(planningS, func() {
		feed := func(to *node, deliver func()) {
			if !decision.Account.Leaderless || w.rootOf(to) == by {
				w.feed(&by.node, to, deliver)
			}
		}
		for _, m := range w.machines {
			feed(&m.node, func() { w.stream(&m.fed, held) })
		}
		for _, r := range w.routers {
			feed(&r.node, func() {
				w.stream(&r.fed, held)
				if r.held == held {
					r.placer.SetLoads(w.nowS, decision.Loads)
					if placer, learns := r.placer.(interface{ SetKinds(*estimate.Table) }); learns && decision.Kinds != nil {
						placer.SetKinds(decision.Kinds)
					}
				}
			})
		}
	})
}
