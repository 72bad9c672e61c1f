package loop

import (
	"maps"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

const (
	// A new leader plans as soon as every gate that its predecessor heard has
	// reported; after gatherMostS if gatherMostShare of them have; and after
	// gatherAllS regardless, by when a gate on a dead controller has moved.
	gatherMostS     = 1.5 * plan.PeriodS
	gatherMostShare = 0.95
	gatherAllS      = StalledS + 2*plan.PeriodS
	// unplannedS outlasts one election and its gathering, and is within the 2 s for which status may be silent.
	unplannedS = 1.5
	// stragglersS is how long a volunteer that hears most gates waits for another. It outlasts a node's wait between dials.
	stragglersS = 3.0
	// firstPlanS is the extra time that a first plan may take, with a whole fleet to learn.
	firstPlanS = 5.0
	// readingFreshS is the oldest meter reading that a spell starts from.
	readingFreshS = 2.0
)

// gathering holds each gate's last report until planning begins.
type gathering struct {
	sinceS, grewAtS float64
	// vacantS is how long nobody had led before that. Gates have been moving meanwhile.
	vacantS float64
	// overdue is set once the site has gone unplannedS without a plan, and so without status.
	overdue bool
	// withheldUntilS is when the wait would have ended, if it was cut short for that.
	withheldUntilS float64
	gates          map[string]heard[report.Gate]
	// lacks is a plan that has a change which this controller has not. It outlasts the gates that told of it.
	lacks *report.Unled
	// routersHold is the newest plan that any router has told of.
	routersHold plan.Version
	// routers has each one's last report.
	routers map[string]report.Router
	// routerStarts are the last that any router has told of.
	routerStarts *report.Unled
}

func (g *gathering) add(atS float64, gate report.Gate) {
	if g.gates == nil {
		g.gates = map[string]heard[report.Gate]{}
	}
	if _, known := g.gates[gate.Name]; !known {
		g.grewAtS = atS
	}
	g.gates[gate.Name] = heard[report.Gate]{atS, gate}
}

// members counts the gates of a roster that have reported. With no roster, it counts all.
func (g *gathering) members(roster *plan.Roster) (count int) {
	if roster == nil {
		return len(g.gates)
	}
	for at := range roster.Members {
		if _, reported := g.gates[roster.Members[at].Name]; reported {
			count++
		}
	}
	return count
}

func (g *gathering) addRouter(router report.Router) {
	if g.routers == nil {
		g.routers = map[string]report.Router{}
	}
	g.routers[router.Name] = router
	if router.PlanVersion.Compare(g.routersHold) > 0 {
		g.routersHold = router.PlanVersion
	}
	if len(router.Starts) > 0 {
		g.routerStarts = startsOf(router)
	}
}

// newest is the newest plan that any node holds, and what gates say of it if they lack a leader's.
func (g *gathering) newest() (version plan.Version, unled *report.Unled) {
	version = g.routersHold
	for _, gate := range g.gates {
		if gate.news.PlanVersion.Compare(version) > 0 {
			version, unled = gate.news.PlanVersion, nil
		}
		told := gate.news.Unled
		if told != nil && told.Version == version && (unled == nil || len(told.Starts) > len(unled.Starts)) {
			unled = told
		}
	}
	return version, unled
}

// LastPlanned says when the newest plan that this controller has seen was made. If that is long ago
// and no more gates are coming, a new leader begins at once, for status, but withholds its plans for the usual wait.
func (l *Loop) LastPlanned(nowS, atS float64) { l.gathering.overdue = nowS-atS > unplannedS }

// Gathered reports whether enough gates have reported for a plan to be sound: one made from half the fleet would
// close the other half. expected is how many the last planner heard, or 0 if none is known.
//
// A volunteer needs a majority, so that there is only one. The newest plan among them must be no live leader's,
// and be made from no change that the volunteer lacks, so that it undoes nothing that was acknowledged.
// It counts only the gates of the newest roster that it has seen, since it can admit no others.
func (l *Loop) Gathered(nowS float64, expected int, roster *plan.Roster, agenda command.Agenda) bool {
	g := &l.gathering
	maps.DeleteFunc(g.gates, func(_ string, gate heard[report.Gate]) bool { return nowS-gate.atS > gatherAllS })
	count, waitedS := len(g.gates), nowS-g.sinceS
	if l.state == Volunteering {
		count = g.members(roster)
	}
	whole := expected > 0 && (count >= expected || waitedS >= gatherMostS && float64(count) >= gatherMostShare*float64(expected))
	if l.state != Volunteering {
		if g.overdue && !whole && nowS-max(g.sinceS, g.grewAtS) >= plan.PeriodS {
			g.withheldUntilS = g.sinceS + gatherAllS - g.vacantS
		}
		return l.state == Gathering && (whole || g.withheldUntilS != 0 || waitedS+g.vacantS >= gatherAllS)
	}
	_, unled := g.newest()
	if unled != nil && !includes(agenda, unled) {
		g.lacks = unled
	}
	if nowS < l.standsInFromS {
		return false
	}
	return (whole || 2*count > expected && nowS-g.grewAtS >= stragglersS) && unled != nil && includes(agenda, unled)
}

func includes(agenda command.Agenda, held *report.Unled) bool {
	return agenda.Includes(held.Version.Epoch, held.Digest, held.Marks)
}

// Behind reports whether a volunteer has learned that it lacks a change which nodes have, and so must leave the gates to another.
func (l *Loop) Behind(agenda command.Agenda) bool {
	return l.gathering.lacks != nil && !includes(agenda, l.gathering.lacks)
}

// OldHandoverS is the age at which a Handover no longer describes the traffic.
const OldHandoverS = 15 * 60.0

// Handover is what a planning controller leaves to its successor. It is stored, so its fields keep their names.
type Handover struct {
	// Lost, Readiness and OfferLows are timed from AtS.
	Lost                 LostBaselines `cbor:",omitempty"`
	Readiness            command.ReadinessLog
	OfferLows            *OfferLows `cbor:",omitempty"`
	UnderCommitmentShare float64
	// AtS is when it was made, on its maker's clock.
	AtS     float64
	Planner planner.Memory
	// NormalKW is the baseline before the cut in force.
	NormalKW float64
	// HeldBackS is that of its last status.
	HeldBackS float64 `cbor:",omitempty"`
	// Routers has how long each has been silent. No roster lists them.
	Routers map[string]float64
	// ReportAgeS is the time since any gate reported.
	ReportAgeS float64
	// Digest is that of its maker's last plan.
	Digest uint64
}

// Prepare gives the next spell's planner its roster. That takes longer than a plan, and the fleet would wait for it at a change of leader.
func (l *Loop) Prepare(roster *plan.Roster) {
	if l.ready == nil {
		l.ready = &spell{planner: l.newPlanner(), routers: map[string]float64{}, queuesS: map[string]float64{}, toldBeforeMS: map[string]int64{}}
		l.ready.toldMadeAtMS = map[string]int64{}
	}
	l.ready.setRoster(roster)
}

// Begin starts to plan. held is the newest plan that this controller has seen.
// left, if not nil, is the newest handover, made at leftAtS on this controller's clock.
func (l *Loop) Begin(nowS float64, roster *plan.Roster, held plan.Version, left *Handover, leftAtS float64) {
	l.Prepare(roster)
	s := l.ready
	l.ready = nil
	s.version, s.gateAtS = l.lead, l.gathering.sinceS
	s.sentAtS, s.nextS, s.steppedAtS = nowS+firstPlanS, nowS, nowS
	s.withheldUntilS = l.gathering.withheldUntilS
	newest, unled := l.gathering.newest()
	switch {
	case l.state == Volunteering:
		s.standsIn, s.version, s.gates = true, newest, l.gathering.members(roster)
		l.standsInFromS = nowS + plan.PeriodS
	case held.Epoch == l.lead.Epoch && held.Term == l.lead.Term:
		s.version.Seq = held.Seq // a leader that lost its quorum for a moment leads again in the same term
	}
	s.offerLows = newOfferLows(nowS)
	if left != nil {
		s.inherit(nowS, left, leftAtS)
	}
	if l.reading.news != 0 && nowS-l.reading.atS < readingFreshS {
		s.planner.Meter(l.reading.atS, l.reading.news)
	}
	s.hearOfStarts(unled)
	s.hearOfStarts(l.gathering.routerStarts)
	for _, name := range slices.Sorted(maps.Keys(l.gathering.gates)) {
		s.gate(l.gathering.gates[name].atS, l.gathering.gates[name].news)
	}
	for _, name := range slices.Sorted(maps.Keys(l.gathering.routers)) {
		s.compare(name, l.gathering.routers[name].PlanVersion, l.gathering.routers[name].Unled)
	}
	l.state, l.spell, l.gathering = Leading, s, (gathering{})
	if s.standsIn {
		l.state = StandingIn
	}
}

func (s *spell) inherit(nowS float64, left *Handover, leftAtS float64) {
	if nowS-leftAtS >= OldHandoverS {
		s.planner.RestoreOld(left.Planner)
		return
	}
	memory := left.Planner
	if s.standsIn {
		memory = memory.WithoutGrants()
	}
	s.planner.Restore(leftAtS, memory)
	s.unseenFromS, s.unseenToS = leftAtS, nowS
	s.normalKW, s.gateAtS = left.NormalKW, leftAtS-left.ReportAgeS
	s.noteHeldBack(leftAtS, left.HeldBackS)
	s.lost = left.Lost.shifted(0, leftAtS)
	s.readiness, s.underShare = left.Readiness.Shifted(leftAtS), left.UnderCommitmentShare
	if left.OfferLows != nil {
		s.offerLows = left.OfferLows.shifted(leftAtS)
	}
	for name, silentS := range left.Routers {
		heardAtS := leftAtS - silentS
		if silentS < deadS {
			heardAtS = nowS // it has yet to find this controller
		}
		s.router(heardAtS, report.Router{Name: name})
	}
	s.heard, s.foundDigest = false, left.Digest
}
