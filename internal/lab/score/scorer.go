// Package score judges a drill from true power and from what clients, engines
// and the operator recorded. It shares no logic with the product, and uses
// Ebbgate's own estimates only to check that they were honest.
//
// Memory grows with requests in flight and with the run's length in seconds,
// plus two bits a request. A run that may be compared request by request also keeps 16 bytes for each before its first command.
// Each turn of a session, each wait, and each request sent away with no command keeps under 100 bytes.
package score

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// minTrafficShare is the share of the planned arrivals that a run must have sent.
const minTrafficShare = 0.9

// maxBehindShare is the share of requests that generators may send late
// before the run stops being the open-loop run that was asked for.
const maxBehindShare = 0.01

// Scorer is a record.Sink. It is not safe for concurrent use.
type Scorer struct {
	run          record.Run
	found        *findings
	faults       *faults
	quorumLosses quorumLosses
	orders       *orders
	requests     *requests
	power        series
	calls        []record.Call
	statuses     []record.Status
	generators   []record.Generator
	slack        *slack
	// grantsS is when a status last listed the peers.
	grantsS float64
	// needlessTrips is set by Report, for the fleet's.
	needlessTrips []trip
	report        *Report
}

// New returns a scorer for one run.
func New(run record.Run) *Scorer {
	s := &Scorer{run: run, found: &findings{}, faults: newFaults(), orders: &orders{}}
	s.requests = newRequests(&s.run, s.found, s.faults, s.orders)
	s.slack = &slack{room: s.requests.room}
	return s
}

// Request implements record.Sink.
func (s *Scorer) Request(r record.Request) { s.requests.ended(&r) }

// Engine implements record.Sink.
func (s *Scorer) Engine(e record.Engine) { s.requests.engine(&e) }

// Power implements record.Sink. Samples from before the run's start are dropped.
func (s *Scorer) Power(p record.Power) {
	if p.AtS >= 0 {
		s.power = append(s.power, p)
	}
	if s.run.InFleet() || s.run.MayWaitS > 0 {
		s.slack.observe(p.AtS)
	}
}

// Call implements record.Sink.
func (s *Scorer) Call(c record.Call) {
	s.calls = append(s.calls, c)
	if s.run.RampUpKWPerS > 0 { // a release cannot be quicker than the site's ramp
		c.ReleaseS = max(cmp.Or(c.ReleaseS, defaultReleaseS), c.CutKW/s.run.RampUpKWPerS)
	}
	s.orders.note(c)
	s.requests.room.phases.called()
}

// Status implements record.Sink.
func (s *Scorer) Status(status record.Status) {
	s.requests.room.phases.noteTimeline(status.Timeline)
	if len(status.Peers) > 0 {
		s.requests.leases.noteGrants(s.run.Site, &status, s.grantsS)
		s.grantsS, status.Peers = status.AtS, nil
	}
	if s.run.InFleet() && status.AtS > s.run.DurationS { // only its grants are judged, since no power is recorded to set it against
		return
	}
	s.statuses = append(s.statuses, status)
	s.orders.shown(status)
}

// Fault implements record.Sink.
func (s *Scorer) Fault(f record.Fault) { s.faults.note(f) }

// Switch implements record.Sink.
func (s *Scorer) Switch(change record.Switch) { s.requests.room.rests.note(change) }

// Host implements record.Sink.
func (s *Scorer) Host(second record.HostSecond) { s.requests.hosts.note(second) }

// Generator implements record.Sink.
func (s *Scorer) Generator(g record.Generator) { s.generators = append(s.generators, g) }

// Report ends the run and judges it. Later calls return the same report.
func (s *Scorer) Report() *Report {
	if s.report != nil {
		return s.report
	}
	r := &Report{Format: ReportFormat, Run: s.run, Faults: s.faults.fired, Commands: []Command{}, Misses: []Finding{}}
	s.report = r
	s.requests.finish(r)
	s.checkGenerators(r)
	s.checkCoverage(r)
	checkLinearizable(s.calls, s.found)
	s.quorumLosses = s.faults.findQuorumLosses(s.run.Controllers)
	s.checkAnswered()
	r.Offer = s.offer()

	r.PowerKW = s.power.secondMeans(0, s.run.DurationS)
	normalFromS := settledS(&s.run)
	normalToS := min(s.orders.firstS(), s.run.DurationS)
	r.Normal = s.power.normal(normalFromS, normalToS)
	s.requests.tally.flex.describe(&r.Normal, normalToS-normalFromS)
	said := s.statusesIn(normalFromS, normalToS)
	for _, status := range said {
		r.ReportedReadinessKW += status.ReadinessKW / float64(len(said))
	}
	if s.run.InFleet() {
		s.judgeSteps(r, s.siteOrders())
	} else {
		for _, order := range s.siteOrders() {
			r.Commands = append(r.Commands, s.judgeCommand(r, order))
		}
	}
	r.Phases = s.describePhases(r)
	r.Ceilings = s.ceilings()
	for i := range r.Ceilings {
		s.judgeCeiling(r, &r.Ceilings[i])
	}
	s.judgeRamp(r)
	s.judgeWakes(r)
	s.slack.finish(s, r.Ceilings, s.requests.backlog())
	s.slack.checkWaits(s.requests.waitsAt(""), s.found)
	s.needlessTrips = s.requests.needlessTrips(s.slack)

	r.Violations = s.found.list()
	r.Passed = len(r.Violations) == 0
	for _, command := range r.Commands {
		if command.Firm && r.Passed && r.Requests.Refused == 0 {
			r.FirmKW = max(r.FirmKW, command.CutKW)
		}
	}
	return r
}

// siteOrders returns the acknowledged commands on the whole site, but for those cancelled before their start.
func (s *Scorer) siteOrders() []*order {
	return slices.DeleteFunc(s.orders.acknowledged(), func(o *order) bool { return o.endS < o.StartS || o.Feed != "" })
}

// settledS is when the fleet, which starts empty, is taken to be in normal operation.
func settledS(run *record.Run) float64 { return min(30, run.DurationS/4) }

// noiseKW is the narrowest margin that traffic noise allows.
func noiseKW(run *record.Run) float64 { return 35 * math.Sqrt(run.FleetScale) }

func (s *Scorer) checkGenerators(r *Report) {
	if len(s.generators) == 0 {
		return
	}
	sent := 0
	for _, g := range s.generators {
		if sent += g.Sent; g.Denied > 0 {
			s.found.add(InvalidRun, "load generator %d had no file for %d connections, so requests failed or were late by no fault of the site's: "+
				"raise ulimit -n, or add load hosts", g.Shard, g.Denied)
		}
		r.Generators.SentBehind += g.SentBehind
		r.Generators.MaxStallS = max(r.Generators.MaxStallS, g.MaxStallS)
	}
	r.Generators.Count = len(s.generators)
	if want := s.generators[0].Shards; r.Generators.Count != want {
		s.found.add(InvalidRun, "%d of %d load generators reported", r.Generators.Count, want)
	}
	if missing := sent - r.Requests.Sent; missing > 0 {
		r.Requests.Sent += missing
		r.Requests.Lost += missing
		s.found.add(Lost, "%d requests were sent and never heard of again", missing)
	}
	if float64(r.Generators.SentBehind) > maxBehindShare*float64(sent) {
		s.found.add(InvalidRun, "the load generators sent %d of %d requests late: give them more cores or slow the clock",
			r.Generators.SentBehind, sent).timed(0, s.run.DurationS, r.Generators.MaxStallS)
	}
}

// checkCoverage fails a run that did not try what its scenario called for.
func (s *Scorer) checkCoverage(r *Report) {
	planned := float64(s.run.PlannedRequests)
	if float64(r.Requests.Sent) < minTrafficShare*planned-4*math.Sqrt(planned) {
		s.found.add(InvalidRun, "%d requests were sent, of about %d planned", r.Requests.Sent, s.run.PlannedRequests)
	}
	if r.Requests.Completed == 0 {
		s.found.add(InvalidRun, "no request completed")
	}
	if fired := s.faults.own(); fired < s.run.PlannedFaults {
		s.found.add(InvalidRun, "%d of %d planned faults fired", fired, s.run.PlannedFaults)
	}
	if got := len(slices.DeleteFunc(s.orders.acknowledged(), func(o *order) bool { return o.Revises })); got < s.run.PlannedCommands {
		s.found.add(InvalidRun, "%d of %d planned commands were acknowledged", got, s.run.PlannedCommands)
	}
	if fromS, toS := s.power.longestHole(s.run.DurationS); toS-fromS > 1 {
		s.found.add(InvalidRun, "true power was not recorded from %.1f to %.1f s", fromS, toS).timed(fromS, toS, toS-fromS-1)
	}
}
