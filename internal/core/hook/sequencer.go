// Package hook holds the decisions of the power hook's side: given the leader's rest.Orders, when each machine is shut
// down, read and switched on. It keeps the times to wake, so machines return with no leader. Virtual time, drills and
// `ebbgate power-hook` all run it. docs/power-hook.md states its rules for those who write a hook of their own.
package hook

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/rest"
)

// These times are assumed. None has been measured on a real management controller.
const (
	// changingPollS and steadyPollS are the times between readings of a machine whose power should change, and of any other.
	changingPollS, steadyPollS = 3, 30
	// settleS is the least time from reading a machine as off until it is switched on. Some controllers say Off too early,
	// and drop a power-on that comes then.
	settleS = 10
	// retryS is the time before a press that has failed, or a power-on that has had no effect, is made again.
	retryS = 20
	// stopTimeoutS is how long a shutdown may take before the machine is said to have ignored it.
	stopTimeoutS = 300
	// A machine that is on again is watched for watchS, and switched on if it goes off. After a shutdown that has not shown,
	// and so may yet come, it is watched for ignoredWatchS. From then on it is the operator's, who may switch it off to mend it.
	watchS, ignoredWatchS = 120, 3600
)

// ErrSuperseded refuses Orders that are older than some that the hook has had.
var ErrSuperseded = errors.New("superseded")

// Limits are the operator's, and hold whatever a leader asks.
type Limits struct {
	// WakesPerMinute is how many machines may be switched on in a minute. They are evenly spaced.
	WakesPerMinute float64
	// MostOff is how many machines may be off, or be going off, at once.
	MostOff int
}

// Memory is what a hook must keep on disk. Its JSON form is a stored format.
type Memory struct {
	// Epoch and Revision are those of the latest Orders.
	Epoch    uint64 `json:"epoch"`
	Revision uint64 `json:"revision"`
	// Rests has the machines that those list, and any others that have yet to be seen on for good.
	Rests map[string]Rest `json:"rests"`
}

// Rest is one machine's. Its times are the hook's own.
type Rest struct {
	// ID is the Rest of its Order. Listed is set while the latest Orders have the machine.
	ID     uint64 `json:"id"`
	Listed bool   `json:"listed"`
	// BeginByS is the last moment to tell the machine to shut down, or 0 once that is not to be done.
	BeginByS float64 `json:"begin_by_s,omitempty"`
	// ShutdownAtS is when it may last have been told to, or 0 once it has been read as off.
	ShutdownAtS float64 `json:"shutdown_at_s,omitempty"`
	// WakeAtS is when it is to be on again. ForS is the length that was last asked, which bounds the wait if the clock goes back.
	WakeAtS float64 `json:"wake_at_s"`
	ForS    float64 `json:"for_s"`
	// Over is set once it may have been switched on, or has been found on with no shutdown to come. No renewal undoes that.
	Over bool `json:"over,omitempty"`
	// Done is set once its watch has ended. It is then only read.
	Done bool `json:"done,omitempty"`
}

// machine adds what a restart may forget, since reading the machine finds it again.
type machine struct {
	Rest
	power rest.Power
	// watchedToS is set once the machine is on again.
	watchedToS float64
	// pressAtS is the earliest time for its next shutdown or power-on, and readAtS is that of its next reading.
	pressAtS, readAtS float64
	busy              bool
	// failure is the error of its last step, and verdict says why the rest did not go as it was asked.
	failure, verdict string
}

// Press is what the hook does at a machine's management controller. None forces a machine off.
type Press int

// The presses.
const (
	ReadPower Press = iota
	ShutDown
	PowerOn
)

// Step is a press that is due.
type Step struct {
	Machine string
	Press   Press
}

// Sequencer is not safe for concurrent use. Its shell gives it Orders with Take, carries out the steps that Due returns,
// and reports each with Done. Whenever Changed is true, the shell must store Memory before it replies or shuts a machine
// down. Then no machine is ever off without a time to wake on disk.
type Sequencer struct {
	limits    Limits
	known     map[string]bool
	latest    rest.Orders
	machines  map[string]*machine
	nextWakeS float64
	changed   bool
}

// NewSequencer returns one that can switch the named machines, and goes on from memory. That may be zero.
func NewSequencer(names []string, limits Limits, memory Memory) *Sequencer {
	s := &Sequencer{
		limits: limits, known: map[string]bool{}, machines: map[string]*machine{}, latest: rest.Orders{Epoch: memory.Epoch, Revision: memory.Revision},
	}
	for _, name := range names {
		s.known[name] = true
	}
	for name, kept := range memory.Rests {
		s.machines[name] = &machine{Rest: kept}
	}
	return s
}

// Changed reports whether Memory has changed since it was last taken.
func (s *Sequencer) Changed() bool { return s.changed }

// Memory returns a copy to store.
func (s *Sequencer) Memory() Memory {
	memory := Memory{Epoch: s.latest.Epoch, Revision: s.latest.Revision, Rests: make(map[string]Rest, len(s.machines))}
	for name, m := range s.machines {
		memory.Rests[name] = m.Rest
	}
	s.changed = false
	return memory
}

// Busy reports whether the hook has any machine in hand. While it has, Due should be called every second.
func (s *Sequencer) Busy() bool { return len(s.machines) > 0 }

// Take replaces the last Orders, and returns the readings of the machines that the new ones list.
func (s *Sequencer) Take(nowS float64, orders rest.Orders) (rest.Readings, error) {
	if orders.Older(&s.latest) {
		return rest.Readings{}, fmt.Errorf("%w: the hook has had revision %d of epoch %d, and this is revision %d of epoch %d",
			ErrSuperseded, s.latest.Revision, s.latest.Epoch, orders.Revision, orders.Epoch)
	}
	s.changed = s.changed || s.latest.Older(&orders)
	s.latest = rest.Orders{Epoch: orders.Epoch, Revision: orders.Revision}
	away, listed := s.Away(), make(map[string]bool, len(orders.Machines))
	readings := rest.Readings{Machines: make([]rest.Reading, 0, len(orders.Machines))}
	for _, order := range orders.Machines {
		m := s.machines[order.Machine]
		if m == nil || m.ID != order.Rest {
			m = s.begin(nowS, order, &away)
		}
		s.setWake(nowS, m, order)
		m.Listed, listed[order.Machine] = true, true
		readings.Machines = append(readings.Machines,
			rest.Reading{Machine: order.Machine, Rest: m.ID, Power: m.power, Over: m.Over, Problem: cmp.Or(m.failure, m.verdict)})
	}
	for name, m := range s.machines {
		if !listed[name] {
			s.changed, m.Listed = s.changed || m.Listed, false
			s.setWake(nowS, m, rest.Order{})
		}
	}
	return readings, nil
}

// Away counts the machines that are off or may be going off.
func (s *Sequencer) Away() (count int) {
	for _, m := range s.machines {
		if m.away() {
			count++
		}
	}
	return count
}

func (m *machine) away() bool { return !m.Done && m.watchedToS == 0 }

// begin starts a machine's new rest. If the order is not to stop the machine, it is still read and woken: the hook's disk
// may have been lost while the machine was off.
func (s *Sequencer) begin(nowS float64, order rest.Order, away *int) *machine {
	m, last := &machine{Rest: Rest{ID: order.Rest, WakeAtS: math.MaxFloat64}}, s.machines[order.Machine]
	if last != nil {
		m.busy, m.ShutdownAtS = last.busy, last.ShutdownAtS
	}
	s.machines[order.Machine], s.changed = m, true
	stops, wasAway := order.Off && order.BeginInS > 0, last != nil && last.away()
	if wasAway {
		*away--
	}
	switch {
	case !s.known[order.Machine]:
		m.verdict = "the hook has no way to switch this machine"
	case stops && *away >= s.limits.MostOff:
		m.verdict = fmt.Sprintf("the hook lets at most %d machines be off", s.limits.MostOff)
	case stops:
		m.BeginByS = nowS + order.BeginInS
	}
	if m.verdict != "" && !wasAway && m.ShutdownAtS == 0 {
		m.power, m.Over, m.Done = rest.PowerOn, true, true
	} else {
		*away++
	}
	return m
}

// setWake follows an order's time to wake. The same Orders come every second, and differ only by their time on the way,
// which is no reason to write to disk.
func (s *Sequencer) setWake(nowS float64, m *machine, order rest.Order) {
	const slackS = 2
	switch wakeAtS := nowS + order.WakeInS; {
	case !order.Off && m.WakeAtS > nowS:
		m.WakeAtS, m.ForS, s.changed = nowS, 0, true
	case order.Off && m.WakeAtS > nowS && math.Abs(wakeAtS-m.WakeAtS) > slackS:
		m.WakeAtS, m.ForS, s.changed = wakeAtS, order.WakeInS, true
	}
}

func (m *machine) wantedOn(nowS float64) bool { return m.Over || nowS >= m.WakeAtS }

// Due returns the steps to take now, at most one for a machine. It gives a machine no other until Done.
func (s *Sequencer) Due(nowS float64) (steps []Step) {
	var waiting []string
	for _, name := range slices.Sorted(maps.Keys(s.machines)) {
		m := s.machines[name]
		m.WakeAtS = min(m.WakeAtS, nowS+m.ForS)
		m.readAtS, m.pressAtS = min(m.readAtS, nowS+steadyPollS), min(m.pressAtS, nowS+retryS)
		if m.wantedOn(nowS) || nowS > m.BeginByS || m.BeginByS > nowS+rest.BeginOffS {
			m.BeginByS = 0
		}
		switch {
		case m.busy:
		case m.Done && !m.Listed:
			delete(s.machines, name)
			s.changed = true
		case m.Done && !s.known[name]:
		case m.BeginByS != 0 && nowS >= m.pressAtS:
			m.ShutdownAtS, s.changed = nowS, true
			steps = append(steps, s.step(name, ShutDown))
		case m.power == rest.PowerOff && !m.Done && m.wantedOn(nowS) && nowS >= m.pressAtS:
			waiting = append(waiting, name)
		case nowS >= m.readAtS:
			steps = append(steps, s.step(name, ReadPower))
		}
	}
	return append(steps, s.wakesDue(nowS, waiting)...)
}

// wakesDue gives turns to the machines that have waited longest. Turns that went unused are not saved up, beyond the second
// that may pass between two calls of Due.
func (s *Sequencer) wakesDue(nowS float64, waiting []string) (steps []Step) {
	slices.SortStableFunc(waiting, func(a, b string) int { return cmp.Compare(s.machines[a].pressAtS, s.machines[b].pressAtS) })
	gapS := 60 / s.limits.WakesPerMinute
	s.nextWakeS = min(max(s.nextWakeS, nowS-1), nowS+gapS)
	for _, name := range waiting {
		if s.nextWakeS > nowS {
			break
		}
		s.nextWakeS += gapS
		s.machines[name].Over, s.changed = true, true
		steps = append(steps, s.step(name, PowerOn))
	}
	return steps
}

func (s *Sequencer) step(name string, press Press) Step {
	m := s.machines[name]
	m.busy = true
	return Step{Machine: name, Press: press}
}

// Done reports a step's result. powered is that of a ReadPower: a machine is powered until its shutdown has ended, and from
// the start of its boot. After an error, the step may or may not have had its effect.
func (s *Sequencer) Done(nowS float64, step Step, powered bool, err error) {
	m := s.machines[step.Machine]
	before := m.Rest
	m.busy, m.readAtS, m.failure = false, nowS+changingPollS, ""
	if step.Press != ReadPower {
		m.pressAtS = nowS + retryS
	}
	switch {
	case err != nil:
		m.failure = err.Error()
		if step.Press == ReadPower && !m.wantedOn(nowS) { // One that is due is switched on even if it cannot be read.
			m.power = rest.PowerUnknown
		}
		if step.Press == ShutDown {
			m.verdict = "it could not be told to shut down: " + m.failure
		}
	case step.Press == ShutDown:
		m.BeginByS, m.verdict = 0, ""
	case step.Press == PowerOn:
	case powered:
		m.readOn(nowS)
	default:
		m.readOff(nowS)
	}
	s.changed = s.changed || m.Rest != before
}

func (m *machine) readOff(nowS float64) {
	if m.power != rest.PowerOff {
		m.pressAtS = nowS + settleS
	}
	m.power, m.BeginByS, m.ShutdownAtS, m.watchedToS = rest.PowerOff, 0, 0, 0
	if !m.wantedOn(nowS) || m.Done {
		m.readAtS, m.verdict = nowS+steadyPollS, ""
	}
}

func (m *machine) readOn(nowS float64) {
	m.power = rest.PowerOn
	switch {
	case m.BeginByS != 0 || m.ShutdownAtS != 0 && math.Abs(nowS-m.ShutdownAtS) < stopTimeoutS:
		return
	case m.watchedToS == 0 && m.ShutdownAtS != 0:
		m.watchedToS = nowS + ignoredWatchS
		m.verdict = cmp.Or(m.verdict, fmt.Sprintf("it was still on %d s after it was told to shut down", stopTimeoutS))
	case m.watchedToS == 0: // It has woken, or someone has switched it on.
		m.watchedToS = nowS + watchS
	case nowS >= m.watchedToS:
		m.Done, m.ShutdownAtS = true, 0
	}
	m.Over, m.readAtS = true, nowS+steadyPollS
}
