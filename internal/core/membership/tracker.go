package membership

import (
	"fmt"
	"maps"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

const (
	// LiveS is how long a process counts as running after its last report.
	LiveS = 3.0
	// keeperS is how long a gate that falls silent after its retirement may still be passing its answers on.
	keeperS = 30.0
	// takeoverS is how long the process that holds a name must be silent before another takes it, as after a restart.
	takeoverS = 0.6
	// duplicateS is how long two processes must both report under one name before operators are told, and how long that is remembered.
	duplicateS = 2.0
)

// Role is what a process is. A router and a gate may have the same name.
type Role uint8

// The roles. A hub is a follower or a relay: it is heard, but is not in the record.
const (
	RoleGate Role = iota
	RoleRouter
	RoleHub
)

// Report is what the leader needs of one report to tell who is running.
type Report struct {
	Role    Role
	Name    string
	Process ProcessID
	// Address is a gate's.
	Address string
	// About is in about one report a second.
	About *report.About
}

type nodeName struct {
	role Role
	name string
}

// process is what one process has reported to this leader.
type process struct {
	nodeName
	id               ProcessID
	address          string
	sinceS, heardAtS float64
	// about is valid if described is set.
	described bool
	about     report.About
	aboutAtS  float64
	// heldS is how long it has reported while it held its name. A pause, which may be the leader's own, counts as one period.
	heldS float64
}

// live is false for a nil process, which is one that has not been heard.
func (p *process) live(nowS float64) bool { return p != nil && nowS-p.heardAtS < LiveS }

// finished reports whether the process has said that it is stopping, and has no work left.
func (p *process) finished() bool { return p.about.Stopping && p.about.Answers == 0 }

// Tracker is what one leader, or one stand-in, has heard since it began. It is lost at an election, so every silence starts again then.
//
// Invariants: each holder is in processes; a name has at most one holder; and only the holder of a gate's name can change its entry in the record.
type Tracker struct {
	sinceS float64
	// record is the last that SetRecord was given, and position indexes its gates.
	record   *Record
	position map[string]int

	processes map[processKey]*process
	holders   map[nodeName]*process
	claims    map[string]claim
	// retiredAtS has when this leader learned of each retirement.
	retiredAtS map[string]float64
	rests      *rest.Record
	// heardFewAtS and heardNoneAtS are the last times at which it heard too little of the site for DropS, and no gate.
	heardFewAtS, heardNoneAtS float64
}

type processKey struct {
	nodeName
	id ProcessID
}

// NewTracker returns a tracker that has heard nobody, and has an empty record.
func NewTracker(nowS float64) *Tracker {
	return &Tracker{
		sinceS: nowS, heardFewAtS: nowS, heardNoneAtS: nowS, record: &Record{},
		processes: map[processKey]*process{}, holders: map[nodeName]*process{}, claims: map[string]claim{},
	}
}

// SetRecord gives the record from which the next change starts.
func (t *Tracker) SetRecord(record *Record) {
	if record != t.record {
		t.record, t.position = record, record.positions()
	}
}

// SetRests gives the ledger's rests. A gate whose machine rests keeps its place, however it stops and however long it is silent.
func (t *Tracker) SetRests(rests *rest.Record) { t.rests = rests }

// member is nil if the record lacks the gate.
func (t *Tracker) member(name string) *Gate {
	if i, listed := t.position[name]; listed {
		return &t.record.Gates[i]
	}
	return nil
}

// gate is the holder of a gate's name, or nil.
func (t *Tracker) gate(name string) *process { return t.holders[nodeName{RoleGate, name}] }

// Hear notes a report, and says whether it comes from the process that holds its name.
// Two gates with one name would otherwise take turns in the roster.
func (t *Tracker) Hear(nowS float64, heard Report) (holds bool) {
	key := processKey{nodeName{heard.Role, heard.Name}, heard.Process}
	p, holder := t.processes[key], t.holders[key.nodeName]
	if p == nil {
		p = &process{nodeName: key.nodeName, id: key.id, address: heard.Address, sinceS: nowS}
		t.processes[key] = p
	}
	if p == holder {
		p.heldS += min(nowS-p.heardAtS, plan.PeriodS)
	}
	p.heardAtS = nowS
	if heard.About != nil {
		p.described, p.about, p.aboutAtS = true, *heard.About, nowS
	}
	if p != holder && (holder == nil || nowS-holder.heardAtS > takeoverS || t.outranks(p, holder)) {
		holder, p.heldS = p, 0
		t.holders[key.nodeName] = p
	}
	return p == holder
}

// outranks reports whether a process takes a name from its live holder. A certificate file goes before a token, which may have
// taken the name before that gate first started. Then the record decides, so that an election does not change the holder.
func (t *Tracker) outranks(p, holder *process) bool {
	switch {
	case p.finished() != holder.finished():
		return holder.finished()
	case p.described && holder.described && p.about.Enrolled != holder.about.Enrolled:
		return holder.about.Enrolled
	}
	member := t.member(p.name)
	if p.role != RoleGate || member == nil || p.address != member.Address {
		return false
	}
	return p.id == member.Process || holder.address != member.Address
}

func (t *Tracker) forget(beforeS float64) {
	silent := func(p *process) bool { return p.heardAtS < beforeS }
	maps.DeleteFunc(t.processes, func(_ processKey, p *process) bool { return silent(p) })
	maps.DeleteFunc(t.holders, func(_ nodeName, p *process) bool { return silent(p) })
	maps.DeleteFunc(t.claims, func(_ string, c claim) bool { return c.atS < beforeS })
}

// GatesHeardSince counts the roster's gates that have reported since a time.
func (t *Tracker) GatesHeardSince(sinceS float64) (count int) {
	for name, holder := range t.holders {
		if name.role == RoleGate && holder.heardAtS >= sinceS && !holder.finished() && t.member(holder.name) != nil {
			count++
		}
	}
	return count
}

// Nodes lists the processes that hold their names and have described themselves, but for those that have left.
func (t *Tracker) Nodes(nowS float64) (nodes []report.Node) {
	for _, p := range t.holders {
		if p.described && (p.role == RoleGate && t.member(p.name) != nil || p.role != RoleGate && !p.finished()) {
			nodes = append(nodes, report.Node{
				About: p.about, Name: p.name, Gate: p.role == RoleGate, Router: p.role == RoleRouter, SilentS: nowS - p.heardAtS,
			})
		}
	}
	return nodes
}

// SilentHubs returns those of some hubs that have not been heard lately. A new leader gives them time.
func (t *Tracker) SilentHubs(nowS float64, names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return t.silentS(nowS, t.holders[nodeName{RoleHub, name}]) < LiveS
	})
}

// silentS counts from the tracker's start for a nil process.
func (t *Tracker) silentS(nowS float64, p *process) float64 {
	if p == nil {
		return nowS - t.sinceS
	}
	return nowS - p.heardAtS
}

// Keepers returns those of some gates that may have the only copy of a finished answer.
// A new leader counts one that has lately left, until it has had time to hear it.
func (t *Tracker) Keepers(nowS float64, gates []string) []string {
	return slices.DeleteFunc(slices.Clone(gates), func(name string) bool {
		p := t.gate(name)
		if p == nil || !p.described {
			return nowS-t.sinceS >= LiveS || !t.record.holdsSlotsOf(name)
		}
		handsOver := p.heardAtS > t.retiredAtS[name] && nowS < p.heardAtS+keeperS
		return !p.about.Keeps || !p.live(nowS) && !handsOver
	})
}

// Duplicates describes each name that two live processes are using.
func (t *Tracker) Duplicates(nowS float64) (found []string) {
	for _, p := range t.processes {
		if nowS-p.heardAtS > duplicateS || p.role == RoleHub {
			continue
		}
		holder := t.holders[p.nodeName]
		switch {
		case holder == nil || holder == p || min(holder.heardAtS, p.heardAtS)-max(holder.sinceS, p.sinceS) < duplicateS:
		case p.role == RoleRouter:
			found = append(found, fmt.Sprintf("two live routers have the name %s", p.name))
		default:
			found = append(found, fmt.Sprintf("two live gates have the name %s: the one at %s is used, and the one at %s gets no work",
				p.name, holder.address, p.address))
		}
	}
	slices.Sort(found)
	return slices.Compact(found)
}
