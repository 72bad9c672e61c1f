package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// silentS is how long a node may go without reporting before it is given no work.
const silentS = 1.0

type machine struct {
	name      string
	firstSlot plan.Slot
	instances []*instance
	// answers holds its instances' lists, side by side.
	answers  []report.Answer
	cordoned bool
	heard    bool
	heardAtS float64
	version  plan.Version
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

// ownClass counts a class that this planner lacks as the first that the instance's pool serves.
func (m *machine) ownClass(index int, id fleet.ClassID) fleet.ClassID {
	if int(id) < len(m.classIDs) && m.classIDs[id] != fleet.NoClass {
		return m.classIDs[id]
	}
	return m.instances[index].pool.home
}

// instance is two cache lines, and a report touches only the first. A large fleet's planning is bound by memory.
type instance struct {
	slot plan.Slot
	role plan.Role
	duty duty
	// From its last report:
	up                                  bool
	load                                plan.Load
	foreign                             int32
	modelW, measuredW, reportedSlowdown float32
	keptTokens, hotTokens               uint32
	kvTokens                            uint32
	answers                             []report.Answer
	// changedAtS is when it last went from idle to busy, or back.
	changedAtS float64
	pool       *pool

	// slowdown is a long average of the reported one, or 0 until the instance has been busy.
	slowdown float32
	hardware *hardware
	machine  *machine
}

func (i *instance) running() int { return len(i.answers) + int(i.foreign) }

// followSlowdown averages out the noise in small differences, and follows large ones at once.
func (i *instance) followSlowdown(elapsedS float64) {
	reported := cmp.Or(i.reportedSlowdown, 1)
	if math.Abs(float64(reported-i.slowdown)) > 0.1*float64(reported) {
		i.slowdown = reported
	}
	i.slowdown += (reported - i.slowdown) * float32(min(elapsedS/5, 1))
}

// profileW is the profile's power for the instance's load right now.
func (i *instance) profileW(nowS float64) float64 {
	if i.running() == 0 {
		return i.hardware.profile.EmptiedW(nowS - i.changedAtS)
	}
	return max(float64(i.modelW), i.hardware.profile.DecodeW(float64(i.running())))
}

type routerState struct {
	heardAtS    float64
	version     plan.Version
	silentGates int
}

// SetRoster replaces the list of gates. What is known about the ones that stay is kept.
func (p *Planner) SetRoster(roster plan.Roster) {
	known := p.byName
	if roster.Numbering != p.roster.Numbering {
		known = nil
	}
	p.roster, p.machines, p.byName = roster, nil, make(map[string]*machine, len(roster.Members))
	for _, pool := range p.pools {
		pool.instances, pool.hardware, pool.adapters = nil, nil, map[plan.Slot][]string{}
	}
	classes := p.settings.Classes.Names()
	for _, member := range roster.Members {
		m := known[member.Name]
		if m == nil || m.firstSlot != member.FirstSlot {
			m = &machine{name: member.Name, firstSlot: member.FirstSlot}
			for index := range member.Instances {
				m.instances = append(m.instances, &instance{slot: member.FirstSlot + plan.Slot(index), pool: p.poolNamed(member.Instances[index].Pool), machine: m, changedAtS: math.Inf(-1)})
			}
		}
		m.classIDs = nil
		if !slices.Equal(member.Classes, classes) {
			for _, name := range member.Classes {
				m.classIDs = append(m.classIDs, p.settings.Classes.ID(name))
			}
		}
		for index, i := range m.instances {
			i.pool.add(i, &member.Instances[index])
		}
		p.machines, p.byName[m.name] = append(p.machines, m), m
	}
	for _, pool := range p.pools {
		pool.adoptInstances()
	}
	p.markCordons()
}

func (p *Planner) poolNamed(name fleet.Pool) *pool {
	return p.pools[slices.IndexFunc(p.pools, func(known *pool) bool { return known.name == name || known.name == unlisted })]
}

// SetCordoned names the gates that must take no new work.
func (p *Planner) SetCordoned(names []string) {
	if !slices.Equal(names, p.cordoned) {
		p.cordoned = slices.Clone(names)
		p.markCordons()
	}
}

func (p *Planner) markCordons() {
	for _, m := range p.machines {
		m.cordoned = false
	}
	for _, name := range p.cordoned {
		if m := p.byName[name]; m != nil {
			m.cordoned = true
		}
	}
}

// Gate takes a gate's report. One from a gate that is not in the roster is ignored.
func (p *Planner) Gate(nowS float64, gate report.Gate) {
	m := p.byName[gate.Name]
	if m == nil || len(gate.Instances) != len(m.instances) {
		return
	}
	if m.classIDs != nil {
		gate.Instances = report.Renumbered(gate.Instances, m.ownClass)
	}
	// After a gap, answers may have ended in reports that were lost.
	unbroken := !m.silent(nowS)
	if gate.PlanVersion != m.version {
		m.versionAtS = nowS
	}
	if !m.heard && !p.recalled && len(gate.PastW) > 0 {
		m.pastW = gate.PastW
		if p.pastTellers++; p.pastTellers == 1 {
			p.firstToldAtS = nowS
		}
	}
	m.heard, m.heardAtS, m.version = true, nowS, gate.PlanVersion
	p.contact.lastS = max(p.contact.lastS, nowS)
	// Asking all the instances first lets their fetches from memory overlap.
	p.wasIdle = p.wasIdle[:0]
	for _, i := range m.instances {
		p.wasIdle = append(p.wasIdle, i.running() == 0)
	}
	for index, i := range m.instances {
		state := &gate.Instances[index]
		if p.wasIdle[index] && len(state.Running)+len(state.Started)+len(state.Finished)+state.Foreign == 0 {
			continue
		}
		if unbroken && state.Up {
			i.pool.learn(i, state)
		}
		for at := range state.Finished {
			p.service.finish(&state.Finished[at])
		}
		if wasIdle, idle := p.wasIdle[index], len(state.Running)+state.Foreign == 0; wasIdle != idle || wasIdle && len(state.Finished) > 0 {
			i.changedAtS = nowS
		}
	}
	m.keep(gate.Instances)
}

// keep copies what outlasts a report, so that the collector need not trace a fleet's worth of them.
func (m *machine) keep(states []report.Instance) {
	m.answers = m.answers[:0]
	for index, i := range m.instances {
		state, from := &states[index], len(m.answers)
		m.answers = append(m.answers, state.Running...)
		i.up, i.load, i.foreign, i.answers = state.Up, state.Load, int32(min(state.Foreign, math.MaxInt32)), m.answers[from:]
		i.keptTokens, i.hotTokens = state.KeptTokens, state.HotTokens
		i.kvTokens, i.modelW, i.measuredW, i.reportedSlowdown = state.KVTokens, state.ModelW, state.MeasuredW, state.Slowdown
	}
}

// Router takes a router's report.
func (p *Planner) Router(nowS float64, router report.Router) {
	p.routers[router.Name] = &routerState{heardAtS: nowS, version: router.PlanVersion, silentGates: int(router.SilentGates)}
	p.contact.lastS = max(p.contact.lastS, nowS)
	p.service.route(router)
}
