// Package local is what one router knows of its own site: the gates, the plan, the models, and which gates it reaches.
// All of the router's requests share it.
package local

import (
	"math/rand/v2"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// patientS is the wait for a gate when there is no other to turn to, in real seconds.
const patientS = 0.6

// Senses are the readings that a shell takes for the decisions. None may wait.
type Senses interface {
	reach.Senses
	// Refuses draws whether a shortage of CPU turns one new request away, and DelayS is what that shortage adds to a first token.
	Refuses() bool
	DelayS() float64
	// AwakeS counts the seconds in which the router could have heard from others.
	AwakeS() float64
	// Linked reports whether a message to a gate could leave now, with no handshake first.
	Linked(reach.Gate) bool
}

// Settings are what a router is made from.
type Settings struct {
	Placer Placer
	Senses Senses
	// Seed must differ for each run of a router.
	Seed uint64
	// ClockScale is the site seconds in a real one. A fast clock does not make the network faster.
	ClockScale float64
}

// Site is one router's view of its own site.
type Site struct {
	Settings
	Reach *reach.Reach
	Gates Gates
	// Stopping makes the router refuse every request. Leaving, which comes first, makes it refuse those that would wait.
	Stopping, Leaving bool
	// Tally counts requests since the router's last report.
	Tally   report.Router
	Overdue OverdueCounts
	// Random is the only source of chance in the router's decisions.
	Random *rand.Rand

	held      plan.Held
	numbering uint64
	members   []plan.Member
	watched   []reach.Gate
	// awake has the gates that Reach was given, once any machine has rested.
	awake []reach.Gate
	// withResting is Gates before those of resting machines were left out.
	withResting Gates
	// hadGates stays set once any roster has had a gate.
	hadGates bool
	// models has an entry for each model of the roster.
	models []servedModel
	// lastContexts has each pool's longest context, as of the last roster that had the pool.
	lastContexts map[fleet.Pool]int
	// isolatedS is when the router was last seen to be cut off from most gates.
	isolatedS float64
	// closedS is when a gate's host last closed its link in order, or 0.
	closedS float64
	// plansResumedS is when the first plan after the last gap in plans was made.
	plansResumedS float64
}

// New returns a site with no gate yet.
func New(settings Settings) *Site {
	random := rand.New(rand.NewPCG(settings.Seed, 0))
	s := &Site{Settings: settings, Reach: reach.New(settings.Senses, random, settings.ClockScale), Random: random, lastContexts: map[fleet.Pool]int{}}
	s.Reach.Vouched, s.Reach.Afar = s.Vouched, s.afar
	return s
}

// SetRoster replaces the gates.
func (s *Site) SetRoster(roster plan.Roster) { s.SetGates(NewGates(roster)) }

// SetGates is SetRoster for a shell that has made the Gates already.
func (s *Site) SetGates(gates Gates) {
	roster := gates.Roster()
	s.Placer.ShareIndex(gates.index)
	s.Placer.SetRoster(*roster)
	s.Gates, s.watched = gates, gates.withWindow(s.Placer.Members())
	s.hadGates = s.hadGates || len(s.Gates.all) > 0
	s.setModels(gates.models)
	s.numbering, s.members = roster.Numbering, roster.Members
	s.Reach.SetGates(s.watched)
	s.withResting, s.awake = gates, nil
	s.followRests(s.held.MadeAtS)
}

// Watched lists the gates to which the router keeps links. It dials any other on demand. The caller must not change the list.
func (s *Site) Watched() []reach.Gate { return s.watched }

// afar is Reach's.
func (s *Site) afar(gate reach.Gate) bool {
	return s.Gates.member(gate) != nil && s.Gates.index.Large() && !s.rests(s.held.MadeAtS, gate)
}

// SetPlan replaces the plan.
func (s *Site) SetPlan(held plan.Held) {
	if s.held.Stale(held.MadeAtS) {
		s.plansResumedS = held.MadeAtS
	}
	s.held = held
	s.Placer.SetPlan(held)
	s.followRests(held.MadeAtS)
}

// Plan is the last one that the router was given.
func (s *Site) Plan() plan.Held { return s.held }

// HadGates reports whether the router has ever known a gate.
func (s *Site) HadGates() bool { return s.hadGates }

// SiteS turns a time of the network, which no fast clock shortens, into site seconds.
func (s *Site) SiteS(realS float64) float64 { return realS * max(s.ClockScale, 1) }

// PatientWaitS is the wait for a gate when there is no other to turn to.
func (s *Site) PatientWaitS() float64 { return s.SiteS(patientS) }

// Vouched reports whether the last plan has a gate at work. With no plan, nothing is vouched for.
func (s *Site) Vouched(gate reach.Gate) bool {
	member := s.Gates.member(gate)
	return member != nil && s.held.Plan != nil && s.atWork(member.FirstSlot)
}

func (s *Site) atWork(slot plan.Slot) bool {
	role := s.held.Role(s.held.MadeAtS, s.numbering, slot)
	return role != plan.Out && role != plan.Barred
}

// PlannedOut reports whether a fresh plan counts an instance as down.
func (s *Site) PlannedOut(nowS float64, slot plan.Slot) bool {
	return !s.held.Stale(nowS) && s.held.Role(nowS, s.numbering, slot) == plan.Out
}

// ReportedDown reports whether the controllers, too, do without a gate.
func (s *Site) ReportedDown(nowS float64, gate reach.Gate) bool {
	return !s.Reach.Lists(gate) || !s.held.Stale(nowS) && !s.Vouched(gate)
}

// Avoid keeps requests away from a gate until it answers a ping.
func (s *Site) Avoid(nowS float64, gate reach.Gate, found reach.Symptom) {
	if s.Reach.Fail(gate, found) {
		s.Placer.Avoid(nowS, gate.Name)
	}
}

// PingWait says when a ping's gate is to be avoided (LeastS), and how long to
// wait on (MostS), to learn if it is the whole network that is slow.
func (s *Site) PingWait(gate reach.Gate) reach.Wait {
	return reach.Wait{LeastS: s.Reach.PatienceS(gate, 0), MostS: max(s.longestPongS(gate), s.SiteS(reach.LatestReplyS))}
}

// longestPongS is the longest round trip that still counts as a gate's answer.
func (s *Site) longestPongS(gate reach.Gate) float64 {
	return s.Reach.PatienceS(gate, max(reach.LongestWaitS, s.PatientWaitS()))
}

// Ponged takes the reply to a ping.
func (s *Site) Ponged(nowS float64, gate reach.Gate, roundTripS float64) {
	if roundTripS > s.longestPongS(gate) {
		s.Reach.PongedLate(roundTripS)
		return
	}
	if s.Isolated() {
		s.isolatedS = nowS
	}
	if s.Reach.Ponged(gate, roundTripS) {
		s.Placer.Trust(gate.Name)
	}
	if s.Reach.KeepsLagging(gate) {
		s.Placer.Suspect(nowS, gate.Name)
	}
}
