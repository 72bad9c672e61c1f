package rest_test

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/hook"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

// This file plays whole sites a second at a time, with the product's Steward, Record, Latch and hook.Sequencer.
// Everything between them is late, lost or out of order, and the router offers work to any gate, whatever the plan says.

const (
	hostCount, reserveHosts = 12, 5
	shutdownS, bootS        = 60, 500
	// slowestPressS is how long a management controller may sit on a press, and slowestMessageS the network on a message.
	slowestPressS, slowestMessageS = 150, 20
)

var seeds = flag.Int("seeds", 40, "how many sites to play under faults")

var origin = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func at(s float64) time.Time { return origin.Add(time.Duration(s * float64(time.Second))) }

// host is the truth of one machine.
type host struct {
	name string
	seat plan.Seat
	// offS is when its shutdown ends, and upS when its boot does. Both are 0 while it serves.
	offS, upS float64
	off       bool
	latch     rest.Latch
	held      plan.Held
	// It has an answer running until busyS, and then keeps it until that is passed on.
	busyS float64
	keeps bool
	// No message reaches it until cutS, and its management controller lies until liesS.
	cutS, liesS float64
}

func (h *host) serves() bool { return !h.off && h.offS == 0 && h.upS == 0 }

// planner is a leader, a leader that has been deposed and does not know it, or a stand-in.
type planner struct {
	steward *rest.Steward
	version plan.Version
	record  *rest.Record
	// current is set on the one whose record follows the ledger.
	current, standsIn bool
	untilS            float64
	reports           map[string]heardReport
}

type heardReport struct {
	atS     float64
	empty   bool
	cleared uint64
}

type event struct {
	atS float64
	do  func()
}

type site struct {
	t      *testing.T
	random *rand.Rand
	mode   rest.Mode
	nowS   float64
	// faults is the chance of each kind of fault, as a multiple of the usual.
	faults float64
	events []event

	hosts    []*host
	history  []*rest.Record
	planners []*planner
	newest   plan.Version
	// No controller runs until downS, and the hook does not until hookDownS.
	downS, hookDownS float64
	// Leaders do not know the traffic while blind is set.
	blind  bool
	hook   *hook.Sequencer
	stored hook.Memory
	// A command that needs every spare machine is in force until endS.
	endS      float64
	shutdowns int
}

func newSite(t *testing.T, seed uint64, mode rest.Mode) *site {
	s := &site{t: t, random: rand.New(rand.NewPCG(seed, 0)), mode: mode, history: []*rest.Record{nil}}
	for index := range hostCount {
		s.hosts = append(s.hosts, &host{name: fmt.Sprint("m", index), seat: plan.Seat{Numbering: 1, FirstSlot: plan.Slot(index)}})
	}
	s.restartHook()
	return s
}

func (s *site) record() *rest.Record { return s.history[len(s.history)-1] }

func (s *site) happens(everyS float64) bool { return s.random.Float64() < s.faults/everyS }

// send delivers a message, which a fault may delay or lose.
func (s *site) send(slowestS float64, do func()) {
	switch {
	case s.happens(30):
	case s.happens(8):
		s.events = append(s.events, event{s.nowS + slowestS*s.random.Float64(), do})
	default:
		do()
	}
}

func (s *site) restartHook() {
	var names []string
	for _, h := range s.hosts {
		names = append(names, h.name)
	}
	s.hook = hook.NewSequencer(names, hook.Limits{WakesPerMinute: 3, MostOff: hostCount}, s.stored)
}

func (s *site) play(forS float64) {
	for endS := s.nowS + forS; s.nowS < endS; s.nowS++ {
		s.injectFaults()
		due := slices.DeleteFunc(slices.Clone(s.events), func(e event) bool { return e.atS > s.nowS })
		s.events = slices.DeleteFunc(s.events, func(e event) bool { return e.atS <= s.nowS })
		for _, e := range due {
			e.do()
		}
		s.planners = slices.DeleteFunc(s.planners, func(p *planner) bool { return s.nowS >= p.untilS || s.nowS < s.downS })
		if s.nowS >= s.downS && !slices.ContainsFunc(s.planners, func(p *planner) bool { return p.current || p.standsIn }) {
			s.elect()
		}
		for _, h := range s.hosts {
			s.runHost(h)
		}
		for _, p := range s.planners {
			s.plan(p)
		}
		s.runHook()
	}
}

func (s *site) elect() {
	p := &planner{steward: rest.NewSteward(rest.Settings{Mode: s.mode}), reports: map[string]heardReport{}, untilS: math.Inf(1)}
	if s.happens(3) { // a stand-in, whose copy of the ledger may be far behind
		p.standsIn, p.version, p.untilS = true, s.newest, s.nowS+200*s.random.Float64()
		p.record = s.history[max(len(s.history)-1-s.random.IntN(12), 0)]
	} else {
		p.current, p.version = true, plan.Version{Epoch: 1, Term: s.newest.Term + 1}
	}
	s.planners = append(s.planners, p)
}

func (s *site) injectFaults() {
	h := s.hosts[s.random.IntN(hostCount)]
	for _, p := range s.planners {
		if p.current && s.happens(60) {
			p.current, p.untilS = false, s.nowS+30*s.random.Float64()
		}
	}
	if s.happens(1500) {
		s.downS = s.nowS + 900*s.random.Float64()
	}
	if s.happens(600) {
		s.hookDownS = s.nowS + 200*s.random.Float64()
		s.restartHook()
	}
	if s.happens(40) {
		h.cutS = s.nowS + 120*s.random.Float64()
	}
	if s.happens(60) {
		h.liesS = s.nowS + 400*s.random.Float64()
	}
	// A gate that restarts has no plan, and so takes work. Only the routers' plans then keep work from a machine that is about to stop.
	if s.happens(100) && h.serves() && s.nowS >= max(h.cutS, s.downS) {
		h.latch, h.busyS, h.keeps = rest.Latch{}, 0, false
	}
	if s.happens(150) {
		s.endS = s.nowS + []float64{0, 200, 900, 3000}[s.random.IntN(4)]
	}
}

func (s *site) runHost(h *host) {
	switch {
	case h.offS != 0 && s.nowS >= h.offS:
		h.off, h.offS, h.latch, h.held = true, 0, rest.Latch{}, plan.Held{}
	case h.upS != 0 && s.nowS >= h.upS:
		h.upS = 0
	}
	if !h.serves() {
		return
	}
	h.latch.Follow(h.held, h.seat)
	shut := h.latch.Shut(s.nowS)
	role := h.held.Role(s.nowS, 1, h.seat.FirstSlot)
	// A closed machine gets only last resorts. One with no plan gets work only when no controller has told the routers otherwise.
	everyS := map[plan.Role]float64{plan.Open: 10, plan.Out: 60}[role]
	if !shut && everyS > 0 && s.random.Float64() < 1/everyS && (h.held.Plan != nil || s.nowS < s.downS && s.nowS > s.wakeS()) {
		h.busyS, h.keeps = max(h.busyS, s.nowS+20*s.random.Float64()), true
	}
	empty := s.nowS >= h.busyS
	if shut && empty && !s.happens(2) {
		h.keeps = false
	}
	if s.nowS < h.cutS {
		return
	}
	cleared := h.latch.Cleared(s.nowS)
	if !empty || h.keeps {
		cleared = 0
	}
	for _, p := range s.planners {
		s.send(slowestMessageS, func() { p.reports[h.name] = heardReport{s.nowS, empty, cleared} })
	}
}

func (s *site) wakeS() float64 {
	if s.record() == nil {
		return 0
	}
	return s.record().WakeAt.Sub(origin).Seconds()
}

func (s *site) plan(p *planner) {
	if p.current {
		p.record = s.record()
	}
	ledger := rest.Ledger{Record: p.record, Now: at(s.nowS), Records: !p.standsIn}
	keep := rest.Keep{Least: reserveHosts, Ample: reserveHosts, Wanted: math.Inf(1), Calm: math.Inf(1)}
	view := rest.Site{Known: !s.blind, LackKW: math.Inf(-1), Lasting: s.mode == rest.Always, SurgeKW: 100}
	if s.nowS < s.endS {
		ledger.HeldUntil, view.LackKW = at(s.endS), 100
	}
	if s.mode == rest.Always {
		keep.Wanted, keep.Calm = reserveHosts+2, reserveHosts+3
	}
	view.Keep = []rest.Keep{keep}
	p.steward.Follow(s.nowS, ledger)
	next := &plan.Plan{Numbering: 1, Rests: p.record.Number()}
	for _, h := range s.hosts {
		last, found := p.reports[h.name]
		heard := found && s.nowS-last.atS <= 1
		m := &rest.Machine{Name: h.name, Instances: []int{1}, SavesKW: 3, BootKW: 0.4, Heard: heard, Up: heard, Empty: last.empty, Cleared: last.cleared}
		role, known := map[rest.State]plan.Role{rest.Awake: plan.Open, rest.Closing: plan.Out}[p.steward.State(h.name, heard)]
		if !known {
			role = plan.Resting
		} else if !heard {
			m.Instances[0] = 0
		}
		view.Machines, next.Roles = append(view.Machines, m), append(next.Roles, role)
	}
	if p.record != nil {
		next.RestsEndS = float32(p.record.WakeAt.Sub(at(s.nowS)).Seconds())
	}
	p.steward.Step(view)
	s.publish(p, next)
	if p.standsIn {
		return
	}
	if change := p.steward.Change(); change != nil {
		s.send(slowestMessageS, func() { s.commit(change) })
	}
	orders := p.record.Orders(1, at(s.nowS), rest.Settings{})
	s.send(slowestMessageS, func() {
		if s.nowS < s.hookDownS {
			return
		}
		if readings, err := s.hook.Take(s.nowS, orders); err == nil {
			s.stored = s.hook.Memory()
			s.send(slowestMessageS, func() { p.steward.Read(s.nowS, readings) })
		}
	})
}

func (s *site) publish(p *planner, next *plan.Plan) {
	if p.standsIn {
		p.version.Interim++
	} else {
		p.version.Seq++
	}
	next.Version = p.version
	if p.version.Compare(s.newest) > 0 {
		s.newest = p.version
	}
	held := plan.Held{Plan: next, MadeAtS: s.nowS}
	for _, h := range s.hosts {
		s.send(slowestMessageS, func() {
			if h.serves() && s.nowS >= h.cutS && held.Version().Compare(h.held.Version()) > 0 {
				h.held = held
			}
		})
	}
}

func (s *site) commit(change *rest.Change) {
	if next := s.record().Apply(at(s.nowS), change); next != s.record() {
		s.history = append(s.history, next)
	}
}

func (s *site) runHook() {
	if s.nowS < s.hookDownS {
		return
	}
	steps := s.hook.Due(s.nowS)
	for _, step := range steps {
		h := s.hosts[slices.IndexFunc(s.hosts, func(h *host) bool { return h.name == step.Machine })]
		powered, err := !h.off, error(nil)
		switch lies := s.nowS < h.liesS; {
		case lies && s.random.IntN(3) == 0:
			err = errors.New("timed out")
		case lies:
			powered = s.random.IntN(2) == 0
		}
		if step.Press != hook.ReadPower {
			s.send(slowestPressS, func() { s.press(h, step.Press) })
		}
		s.hook.Done(s.nowS, step, powered, err)
	}
	if len(steps) > 0 {
		s.stored = s.hook.Memory()
	}
}

func (s *site) press(h *host, press hook.Press) {
	switch {
	case press == hook.PowerOn && h.off:
		h.off, h.upS = false, s.nowS+bootS
	case press == hook.ShutDown && !h.off && h.offS == 0:
		require.False(s.t, h.keeps || s.nowS < h.busyS, "%s was switched off with an answer at %.0f s", h.name, s.nowS)
		h.offS, h.upS = s.nowS+shutdownS, 0
		s.shutdowns++
		require.GreaterOrEqual(s.t, s.count((*host).serves), reserveHosts, "%s was switched off past the reserve at %.0f s", h.name, s.nowS)
	}
}

func (s *site) count(holds func(*host) bool) (count int) {
	for _, h := range s.hosts {
		if holds(h) {
			count++
		}
	}
	return count
}

func TestNoFaultSwitchesOffAMachineInUseOrPastTheReserveOrLeavesOneForgotten(t *testing.T) {
	shutdowns := 0
	for seed := range uint64(*seeds) {
		mode := []rest.Mode{rest.InCuts, rest.Always}[seed%2]
		t.Run(fmt.Sprint(mode, seed), func(t *testing.T) {
			s := newSite(t, seed, mode)
			s.faults, s.endS = 1, 900
			s.play(4000)
			shutdowns += s.shutdowns

			s.faults, s.mode, s.endS, s.planners = 0, rest.InCuts, 0, nil
			s.play(2500)
			lost := s.count(func(h *host) bool { return !h.serves() || h.latch.Shut(s.nowS) })
			status := s.planners[0].steward.Status(nil)
			require.Zero(t, lost, "machines are out of service once the faults have ended: %+v, %v", s.record(), status.Problems)
			assert.Empty(t, s.record().All())
		})
	}
	assert.Greater(t, shutdowns, 5**seeds, "the sites did rest machines")
}

func TestMachinesWakeAtTheirCommandsEndWithEveryControllerDown(t *testing.T) {
	s := newSite(t, 1, rest.InCuts)
	s.endS = 2000
	s.play(600)
	isOff := func(h *host) bool { return h.off }
	require.Equal(t, hostCount-reserveHosts, s.count(isOff))

	s.downS = math.Inf(1)
	s.play(s.endS - s.nowS - 5)
	assert.Equal(t, hostCount-reserveHosts, s.count(isOff), "the cut is held to its end")
	s.play(180)
	assert.Zero(t, s.count(isOff))
}

func TestASiteThatAlwaysRestsWakesWithinMinutesIfNoLeaderSeesItsTraffic(t *testing.T) {
	for _, fault := range []func(*site){func(s *site) { s.downS = math.Inf(1) }, func(s *site) { s.blind = true }} {
		s := newSite(t, 1, rest.Always)
		s.play(3000)
		require.Equal(t, 4, s.shutdowns, "renewals keep the same machines off")

		fault(s)
		s.play(330)
		assert.Zero(t, s.count(func(h *host) bool { return h.off }))
	}
}
