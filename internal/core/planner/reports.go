package planner

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/report"
)

// Gate takes a gate's report. One from a gate that is not in the roster is ignored.
func (e *estimator) Gate(nowS float64, gate report.Gate) {
	m := e.byName[gate.Name]
	if m == nil || len(gate.Instances) != len(m.instances) {
		return
	}
	if m.classIDs != nil {
		gate.Instances = report.Renumbered(gate.Instances, m.ownClass)
	}
	// After a gap, answers may have ended in reports that were lost.
	unbroken, sinceS := !m.silent(nowS), nowS-m.heardAtS
	if gate.PlanVersion != m.version {
		m.versionAtS = nowS
	}
	if !m.heard {
		e.past.hear(nowS, m, &gate)
		e.hearOfBoot(nowS, m, &gate)
	}
	m.noteStart(nowS, gate.Instances)
	m.heard, m.heardAtS, m.version = true, nowS, gate.PlanVersion
	e.contact.lastS = max(e.contact.lastS, nowS)
	// Asking all the instances first lets their fetches from memory overlap.
	e.wasIdle = e.wasIdle[:0]
	for _, i := range m.instances {
		e.wasIdle = append(e.wasIdle, i.Running() == 0)
	}
	for index, i := range m.instances {
		state := &gate.Instances[index]
		if e.wasIdle[index] && len(state.Running)+len(state.Started)+len(state.Finished)+state.Foreign == 0 {
			continue
		}
		if unbroken && state.Up {
			i.pool.learn(i, state, sinceS)
			e.tierWatch.learn(state, i.pool.tier.Shared)
		}
		if state.Up { // or else a gate reports its own tests as foreign work
			i.foreignPeak.note(nowS, state.Foreign)
		}
		wasIdle := e.wasIdle[index]
		idle := len(state.Running)+state.Foreign == 0
		if wasIdle != idle || wasIdle && len(state.Finished) > 0 || i.loading {
			i.ChangedAtS = nowS
		}
	}
	m.store(gate.Instances)
	e.followHangs(nowS, m, gate.Instances)
}

// store copies what outlasts a report, so that the collector need not trace a fleet's worth of them.
func (m *machine) store(states []report.Instance) {
	m.answers = m.answers[:0]
	for index, i := range m.instances {
		state := &states[index]
		m.answers = i.setAnswers(state.Running, m.answers)
		i.up, i.hung, i.mayShare, m.host = state.Up, state.Hung, state.MayShare, state.Host
		i.Load, i.roomTokens = state.Load, state.RoomTokens
		i.Foreign = int32(min(state.Foreign, math.MaxInt32))
		i.crowding, i.slackS, i.ReadingS, i.tied = state.Crowding, state.SlackS, state.ReadingS+state.LoadingS, uint8(min(state.Tied, math.MaxUint8))
		i.loading = state.LoadingS > 0 && state.Foreign == 0
		i.KVTokens, m.rest.cleared = state.KVTokens, state.Cleared
		i.modelW = state.ModelW
		i.measuredW = state.MeasuredW
		i.reportedSlowdown = state.Slowdown
		// A new leader needs the speeds of idle instances too, or each would seem faster than one that has just been woken.
		// A gate that has measured nothing says exactly 1.
		if i.Slowdown == 0 && state.Slowdown != 1 && len(state.Running) == 0 {
			i.Slowdown = state.Slowdown
		}
	}
}

// Router takes a router's report.
func (e *estimator) Router(nowS float64, router report.Router) {
	e.routers[router.Name] = &routerState{heardAtS: nowS, version: router.PlanVersion, silentGates: int(router.SilentGates), waiting: router.Waiting}
	if router.Fleet != nil {
		e.routers[router.Name].lostPeers = router.Fleet.JustLost
	}
	if router.Left {
		delete(e.routers, router.Name)
	}
	e.contact.lastS = max(e.contact.lastS, nowS)
	e.service.route(router, e.classes)
}
