package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/forecast"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// silentS is how long a node may go without reporting before it is given no work.
const silentS = 1.0

type machine struct {
	name      string
	firstSlot plan.Slot
	instances []*instance
	// answers holds the lists that are too long for its instances, side by side.
	answers []report.Answer
	heard   bool
	// markedSilent is what its instances have been told.
	markedSilent bool
	heardAtS     float64
	version      plan.Version
	// versionAtS is when it last had a new plan.
	versionAtS float64
	stranding  stranding
	// drainedForS is how long it is known to have worked on while silent.
	drainedForS float64
	// pastW is the past that its first report told of.
	pastW []float32
	// classIDs has this planner's ID for each of the gate's classes, if they differ.
	classIDs []fleet.ClassID
}

func (m *machine) silent(nowS float64) bool { return !m.heard || nowS-m.heardAtS > silentS }

// markSilent tells instances whether their machines are, so that passes over a pool need not visit those.
func (e *estimator) markSilent(nowS float64) {
	for _, m := range e.machines {
		if m.silent(nowS) == m.markedSilent {
			continue
		}
		m.markedSilent = !m.markedSilent
		for _, i := range m.instances {
			i.silent = m.markedSilent
		}
	}
}

// ownClass counts a class that this planner lacks as the first that the instance's pool serves.
func (m *machine) ownClass(index int, id fleet.ClassID) fleet.ClassID {
	if int(id) < len(m.classIDs) && m.classIDs[id] != fleet.NoClass {
		return m.classIDs[id]
	}
	return m.instances[index].pool.home
}

// instance is two cache lines. A large fleet's planning is bound by memory.
type instance struct {
	silent, cordoned bool
	loan             loan
	// From its last report:
	up                                  bool
	modelW, measuredW, reportedSlowdown float32
	keptTokens, hotTokens               uint32
	forecast.Instance
	// few holds its Answers if they fit, as most do, so that reading them waits for no other memory.
	few     [6]report.Answer
	pool    *pool
	machine *machine
}

// setAnswers copies them into the instance or, if there are too many, to the end of more, which it returns.
func (i *instance) setAnswers(answers, more []report.Answer) []report.Answer {
	if len(answers) <= len(i.few) {
		i.Answers = i.few[:copy(i.few[:], answers)]
		return more
	}
	more = append(more, answers...)
	i.Answers = more[len(more)-len(answers):]
	return more
}

// followSlowdown averages out the noise in small differences, and follows large ones at once.
func (i *instance) followSlowdown(elapsedS float64) {
	reported := cmp.Or(i.reportedSlowdown, 1)
	if math.Abs(float64(reported-i.Slowdown)) > 0.1*float64(reported) {
		i.Slowdown = reported
	}
	i.Slowdown += (reported - i.Slowdown) * float32(min(elapsedS/5, 1))
}

// profileW is the profile's power for the instance's load right now.
func (i *instance) profileW(nowS float64) float64 {
	if i.Running() == 0 {
		return i.Hardware.Profile.EmptiedW(nowS - i.ChangedAtS)
	}
	return max(float64(i.modelW), i.Hardware.Profile.DecodeW(float64(i.Running())))
}

type routerState struct {
	heardAtS    float64
	version     plan.Version
	silentGates int
}

// SetRoster replaces the list of gates. What is known about the ones that stay is kept.
func (e *estimator) SetRoster(roster plan.Roster) {
	known := e.byName
	if roster.Numbering != e.roster.Numbering {
		known = nil
	}
	e.roster, e.machines, e.byName = roster, nil, make(map[string]*machine, len(roster.Members))
	for _, pool := range e.pools {
		pool.all, pool.hardware, pool.adapters = nil, nil, map[plan.Slot][]string{}
	}
	e.racks = map[string]uint16{}
	classes := e.classes.Names()
	for _, member := range roster.Members {
		m := known[member.Name]
		if m == nil || m.firstSlot != member.FirstSlot {
			m = &machine{name: member.Name, firstSlot: member.FirstSlot}
			for index := range member.Instances {
				i := &instance{pool: e.poolNamed(member.Instances[index].Pool), machine: m}
				i.Slot, i.ChangedAtS = member.FirstSlot+plan.Slot(index), math.Inf(-1)
				m.instances = append(m.instances, i)
			}
		}
		m.classIDs = nil
		if !slices.Equal(member.Classes, classes) {
			for _, name := range member.Classes {
				m.classIDs = append(m.classIDs, e.classes.ID(name))
			}
		}
		rack := e.rackOf(member.Labels[plan.RackLabel])
		for index, i := range m.instances {
			i.Rack = rack
			i.pool.add(i, &member.Instances[index])
		}
		e.machines, e.byName[m.name] = append(e.machines, m), m
	}
	for _, pool := range e.pools {
		pool.adoptInstances()
	}
	e.markCordons()
}

// rackOf numbers a rack from 1. Machines in none have 0.
func (e *estimator) rackOf(name string) uint16 {
	if name != "" && e.racks[name] == 0 && len(e.racks) < math.MaxUint16 {
		e.racks[name] = uint16(len(e.racks) + 1)
	}
	return e.racks[name]
}

func (e *estimator) poolNamed(name fleet.Pool) *pool {
	return e.pools[slices.IndexFunc(e.pools, func(known *pool) bool { return known.name == name || known.name == unlisted })]
}

// SetCordoned names the gates that must take no new work.
func (e *estimator) SetCordoned(names []string) {
	if !slices.Equal(names, e.cordoned) {
		e.cordoned = slices.Clone(names)
		e.markCordons()
	}
}

func (e *estimator) markCordons() {
	for _, p := range e.pools {
		for _, i := range p.all {
			i.cordoned = false
		}
	}
	for _, name := range e.cordoned {
		if m := e.byName[name]; m != nil {
			for _, i := range m.instances {
				i.cordoned = true
			}
		}
	}
}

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
		e.past.hear(nowS, m, gate.PastW)
	}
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
		}
		for at := range state.Finished {
			e.service.finish(&state.Finished[at])
		}
		if wasIdle, idle := e.wasIdle[index], len(state.Running)+state.Foreign == 0; wasIdle != idle || wasIdle && len(state.Finished) > 0 {
			i.ChangedAtS = nowS
		}
	}
	m.keep(gate.Instances)
}

// keep copies what outlasts a report, so that the collector need not trace a fleet's worth of them.
func (m *machine) keep(states []report.Instance) {
	m.answers = m.answers[:0]
	for index, i := range m.instances {
		state := &states[index]
		m.answers = i.setAnswers(state.Running, m.answers)
		i.up, i.Load, i.Foreign = state.Up, state.Load, int32(min(state.Foreign, math.MaxInt32))
		i.keptTokens, i.hotTokens = state.KeptTokens, state.HotTokens
		i.KVTokens, i.modelW, i.measuredW, i.reportedSlowdown = state.KVTokens, state.ModelW, state.MeasuredW, state.Slowdown
	}
}

// Router takes a router's report.
func (e *estimator) Router(nowS float64, router report.Router) {
	e.routers[router.Name] = &routerState{heardAtS: nowS, version: router.PlanVersion, silentGates: int(router.SilentGates)}
	e.contact.lastS = max(e.contact.lastS, nowS)
	e.service.route(router)
}
