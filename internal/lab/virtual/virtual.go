package virtual

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/local"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/engine"
	"github.com/ebbgate/ebbgate/internal/lab/sim/facility"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

// drainS is how long after the last arrival, and any wait, an answer may take before it counts as lost.
const drainS = 3600

// Options adjust a run.
type Options struct {
	// Policy's zero value is Ebbgate as shipped.
	Policy Policy
	// Profiles, if set, are a site's own: the engines are their twins.
	Profiles *[larkspur.PoolCount]model.Profile
	// Site, if set, replaces Larkspur's settings, and its targets in the score.
	Site *Site
	// OutDir, if set, receives power.csv, history.jsonl and report.json.
	OutDir string
	// NoHistory leaves out history.jsonl, which takes 540 bytes a request. The same scenario and seed can write it later.
	NoHistory bool
	// Sink, if set, also gets every record, on another goroutine, before Run returns.
	Sink record.Sink
	// Blocks, if set, names the pieces of each request for the engines' prefix caches, in place of its session.
	Blocks func(traffic.Arrival) (names []uint64, blockTokens int)
	// CachesLostAtS are the times, in order, at which engines cease to find what they have cached, though no router or gate can tell.
	// So it is after a reset, or when the date in a chat template changes.
	CachesLostAtS []float64
	// Ranks, if set, says how many priorities stand above each API key's.
	Ranks map[string]uint8
	// Revisions has that of each instance that has one.
	Revisions map[record.Instance]string
	// CallersKeyShare of the requests have a key that their caller chose, and so use the key table. The others have a private key.
	CallersKeyShare float64
	// StopAtEnd leaves unfinished the answers that outlast the scenario, which saves a short drill of long answers an eighth of its CPU.
	// It suits a drill of power alone, since those answers are judged only up to then. See journal/bidding.md.
	StopAtEnd bool
	// SkipBacklog ends the run once the scenario has, and only requests that may wait are left. A backlog can take an hour more,
	// which is most of a fleet drill's CPU and changes no figure of power. It is off by default, since those requests are then
	// judged only up to that time. Turn it on to study cuts. See journal/fleet-drills.md.
	SkipBacklog bool
	// OpenJobs, if set, is how many requests that may wait their clients keep open. Each further one is sent when another ends,
	// as a batch client's are, and any that are left at the scenario's end never are.
	OpenJobs int
	// Prefilled, if set, is called at each engine run's first token.
	Prefilled func(atS float64, pool larkspur.Pool, promptTokens, cachedTokens int)
}

// world is the whole site. Its parts refer to each other freely.
type world struct {
	// crowded has the instances that may give notices of room.
	crowded []*instance

	agenda
	scenario *scenario.Scenario
	run      record.Run
	// profiles are all that Ebbgate knows of the engines.
	classes  fleet.Classes
	profiles engineProfiles
	policy   Policy
	options  Options
	sink     record.Sink
	random   *rand.Rand
	arrivals *traffic.Stream
	// followUps are those of the arrivals that wait for an answer.
	followUps *traffic.FollowUps
	// member is its place in a fleet, or nil.
	member *member

	network
	roster    plan.Roster
	gates     local.Gates
	routers   []*router
	machines  []*machine
	byName    map[string]*machine
	links     []*link
	instances []*instance                          // by slot
	engines   [larkspur.PoolCount][]*engine.Engine // of byPool, for sampling power
	byPool    [larkspur.PoolCount][]*instance
	control   control
	operator  operator
	// keys is nil until a request uses the table.
	keys *keytable.Table
	// distantRouters counts those that clients think so.
	distantRouters int
	// live holds the requests that have not ended, in no order.
	live []*request

	// tier is nil if the engines have none.
	tier     *cacheTier
	switches switches

	facility *facility.Facility
	meter    *facility.Meter
	feeds    []powerFeed
	faults   []*fault
	err      error
	// waitingMemory has an entry for each run of a router that has kept a request waiting.
	waitingMemory map[*attempt.Router]*budget.Budget
	jobs          jobClients
	// unswept are for the gates' next sweep.
	unswept []*reservation
	// This work is done for many nodes at once.
	reports sideBySide[*machine, draft]
	notices sideBySide[*instance, notice]
	ticks   ticks
	// What has been used saves a drill most of its garbage.
	spareRequests     []*request
	spareCalls        []*call
	spareReservations []*reservation
	// prefetched keeps the compiler from dropping the reads in memory.go.
	prefetched float64
	// finished is set once every request has been given up. A fleet runs on until their records have arrived.
	finished bool
}

func newWorld(
	s *scenario.Scenario, run record.Run, profiles engineProfiles,
	policy Policy, sink record.Sink, arrivals *traffic.Stream,
) *world {
	w := &world{
		classes: policy.classes(), scenario: s, run: run, profiles: profiles, policy: policy, sink: sink, arrivals: arrivals,
		random: rand.New(rand.NewPCG(s.Seed, 0x3071d)), byName: map[string]*machine{},
	}
	if s.MaySwitch() { // a machine that goes off rules out the same shortcuts as one that fails; the scorer has its own count
		w.run.PlannedFaults++
	}
	w.network.random = w.random
	w.reports, w.notices, w.ticks = w.newReports(), w.newNotices(), newTicks()
	site := s.Facility.Site()
	if own := policy.site; own != nil {
		site.HostWPerAccelerator = own.Facility.HostWPerAccelerator
		site.MeterDelayS = own.Facility.MeterDelayS
		site.CoolingShare, site.CoolingLagS = own.Facility.CoolingShare, own.Facility.CoolingLagS
	}
	w.facility, w.meter = facility.New(0, site), facility.NewMeter(s.Seed, site.MeterDelayS)
	w.tier = w.newCacheTier()
	w.buildMachines()
	w.buildSwitches()
	w.buildFeeds(site.MeterDelayS)
	for index := range s.Fleet.Routers {
		r := &router{fed: fed{node: w.addNode()}, index: index, name: fmt.Sprint("router-", index)}
		w.routers = append(w.routers, r)
		w.startRouter(r)
	}
	w.linkNeighbours()
	w.buildControl()
	return w
}

func (w *world) with(options Options) *world {
	w.options = options
	if options.Revisions != nil {
		w.giveRevisions(options.Revisions)
	}
	return w
}

func (w *world) play(ctx context.Context) error {
	for w.start(); w.busy() && w.nowS < w.lastS(); {
		w.runUntil(w.nowS + 1)
		if err := errors.Join(ctx.Err(), w.failure()); err != nil {
			return err
		}
	}
	w.finish()
	return nil
}

func (w *world) start() {
	w.every(0, facility.SampleS, w.samplePower)
	w.startControl()
	w.startOperator()
	w.scheduleEvents()
	w.scheduleArrivals()
	if w.run.MayWaitS > 0 {
		w.tickQueues()
	}
}

// busy reports whether a request is yet to come or to end.
func (w *world) busy() bool {
	return w.nowS <= w.run.DurationS || slices.ContainsFunc(w.live, w.awaits)
}

// awaits reports whether the run goes on for a request's sake.
func (w *world) awaits(r *request) bool { return !w.options.SkipBacklog || r.arrival.MayWaitS == 0 }

// lastS is when the run ends even so.
func (w *world) lastS() float64 {
	if w.options.StopAtEnd {
		return math.Floor(w.run.DurationS) + 1
	}
	return w.run.DurationS + w.run.MayWaitS + drainS
}

func (w *world) failure() error { return errors.Join(w.arrivals.Err(), w.err) }

// finish gives up the requests that are left.
func (w *world) finish() {
	for _, in := range w.instances {
		in.engine.AdvanceTo(w.nowS)
	}
	for len(w.live) > 0 {
		leftOver := record.Lost
		if w.options.StopAtEnd || !w.awaits(w.live[0]) {
			leftOver = record.Unfinished
		}
		w.live[0].call.collect()
		w.live[0].end(leftOver)
	}
	w.finished = true
}

func (w *world) scheduleArrivals() {
	arrival, ok := w.arrivals.Next()
	var send func()
	send = func() {
		if !w.followUps.Waits(&arrival) {
			w.send(arrival)
		}
		arrival, ok = w.arrivals.Next()
		if ok {
			w.at(arrival.AtS, send)
		}
	}
	if ok {
		w.at(arrival.AtS, send)
	}
}

func (w *world) send(a traffic.Arrival) {
	if !w.defersJob(a) {
		w.newRequest(a).connect()
	}
}

// clientDone takes the record of one of the site's own requests, and sends the turn that waited for it.
func (w *world) clientDone(sink record.Sink, seen record.Request) {
	sink.Request(seen)
	if next, ok := w.followUps.After(seen.ArrivalIndex(), seen.EndS); ok {
		w.sendLater(next)
	}
}

// sendLater is a function of its own so that only a turn that waits is put on the heap.
func (w *world) sendLater(a traffic.Arrival) { w.at(a.AtS, func() { w.send(a) }) }

func (w *world) samplePower() {
	sample := record.Power{AtS: w.nowS}
	accelerators := 0
	w.prefetchEngines()
	for _, pool := range larkspur.Pools {
		accelerators += w.run.Instances[pool] * w.run.Physics[pool].Accelerators
		for _, e := range w.engines[pool] {
			sample.PoolKW[pool] += e.PowerW(w.nowS) / 1000
		}
	}
	resting := w.switches.Draw()
	for pool, watts := range resting.PoolW {
		sample.PoolKW[pool] += watts / 1000
	}
	if w.tier != nil {
		resting.HostW += w.tier.CopyingW()
	}
	sample.TrueKW = w.facility.Step(w.nowS, accelerators, 1000*(sample.PoolKW[larkspur.Large]+sample.PoolKW[larkspur.Small])+resting.HostW) +
		w.meter.Disturbance.OtherLoadKW
	w.meter.Observe(w.nowS, sample.TrueKW)
	sample.MeterKW, sample.FeedKW = w.meter.RecordedKW(), w.sampleFeeds()
	if w.nowS <= w.run.DurationS {
		w.sink.Power(sample)
	}
}
