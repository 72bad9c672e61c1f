package hook

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
)

// These times are assumed. None has been measured on a real management controller.
const (
	// changingPollS and steadyPollS are the times between readings of a machine whose power should change, and of any other.
	changingPollS, steadyPollS = 3, 30
	// settleS is the least time from reading a machine as off until it is switched on. Some controllers say Off too early,
	// and drop a power-on that comes then.
	settleS = 10
	// retryS is the time before an order that has failed, or has had no effect, is given to a machine again.
	retryS = 20
	// stopTimeoutS is how long a shutdown may take before the machine is said to have ignored it.
	stopTimeoutS = 300
	// A machine that is on is watched a little longer, and switched on if it goes off. That is for an hour after a shutdown
	// that has not shown, which may yet come.
	watchS, ignoredWatchS = 120, 3600
)

// Limits are the operator's, and hold whatever a leader asks.
type Limits struct {
	// WakesPerMinute is how many machines may be switched on in a minute. They are evenly spaced.
	WakesPerMinute float64
	// MostOff is how many machines may be anything but On.
	MostOff int
}

// Memory is what a hook must keep on disk. Its JSON form is a stored format.
type Memory struct {
	// Version is that of the latest call.
	Version Version `json:"version"`
	// Rests has the machines that the hook has yet to see on for good.
	Rests map[string]Rest `json:"rests"`
}

// Rest is one machine's, in the hook's time.
type Rest struct {
	// WakeAtS is when the machine is to be on again. ForS is the length that was asked, which bounds the wait if the clock
	// goes back.
	WakeAtS float64 `json:"wake_at_s"`
	ForS    float64 `json:"for_s"`
	// ShutdownAtS is when the machine may last have been told to shut down, or 0 once it has been read as off.
	ShutdownAtS float64 `json:"shutdown_at_s,omitempty"`
	// Waking is set once the machine may have been switched on. No renewal stops that.
	Waking bool `json:"waking,omitempty"`
}

// machine adds what a restart may forget, since reading the machine finds it again.
type machine struct {
	Rest
	// toStop is set until the machine has accepted its shutdown.
	toStop bool
	// off is what was last read. forgetAtS is set once the machine is on, and is when the watch of it ends.
	off       bool
	forgetAtS float64
	// pressAtS is the earliest time for its next shutdown or power-on, and readAtS is that of its next reading.
	pressAtS, readAtS float64
	busy              bool
	problem           string
}

// Press is what the hook does to a machine's management controller.
type Press int

// There is none that forces a machine off.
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

// Sequencer decides when each machine is shut down, read and switched on. It is not safe for concurrent use.
//
// Its shell gives it calls with Take, carries out the steps that Due returns, and reports each with Done. Whenever Changed
// is true, the shell must store Memory before it replies or takes a step. Then no machine is ever off without a time to
// wake on disk.
type Sequencer struct {
	limits  Limits
	names   []string
	version Version
	resting map[string]*machine
	// refused has the machines whose last order to switch off was over Limits.MostOff.
	refused   map[string]bool
	nextWakeS float64
	changed   bool
}

// NewSequencer returns one for the named machines, which goes on from memory. That may be zero.
func NewSequencer(nowS float64, names []string, limits Limits, memory Memory) *Sequencer {
	s := &Sequencer{limits: limits, names: slices.Sorted(slices.Values(names)), version: memory.Version, resting: map[string]*machine{}}
	for name, rest := range memory.Rests {
		s.resting[name] = &machine{Rest: rest, readAtS: nowS}
	}
	return s
}

// Changed reports whether Memory has changed since it was last taken, in a way that must be stored.
func (s *Sequencer) Changed() bool { return s.changed }

// Memory returns a copy to store.
func (s *Sequencer) Memory() Memory {
	memory := Memory{Version: s.version, Rests: make(map[string]Rest, len(s.resting))}
	for name, m := range s.resting {
		memory.Rests[name] = m.Rest
	}
	s.changed = false
	return memory
}

// Take accepts a call whole, or refuses it whole. It passes over orders for machines that it does not have.
func (s *Sequencer) Take(nowS float64, call Call) (Reply, error) {
	switch err := call.Validate(); {
	case err != nil:
		return Reply{}, err
	case !call.Version.After(s.version):
		return Reply{}, fmt.Errorf("%w: the hook has taken the call %v, and this is %v", ErrSuperseded, s.version, call.Version)
	case len(call.Orders) > 0 && !(nowS-call.SeenS >= 0 && nowS-call.SeenS <= FreshS):
		return Reply{}, fmt.Errorf("%w: seen_s is not from a reply of the last %d s", ErrLate, FreshS)
	}
	s.version, s.changed, s.refused = call.Version, true, map[string]bool{}
	notOn := 0
	for _, m := range s.resting {
		if m.power(nowS) != On {
			notOn++
		}
	}
	for _, order := range call.Orders {
		m := s.resting[order.Machine]
		_, known := slices.BinarySearch(s.names, order.Machine)
		switch stops := order.Do == SwitchOff && (m == nil || m.power(nowS) == On); {
		case !known:
		case stops && notOn >= s.limits.MostOff:
			s.refused[order.Machine] = true
		case stops:
			s.resting[order.Machine] = &machine{Rest: Rest{WakeAtS: nowS + order.ForS, ForS: order.ForS}, toStop: true, busy: m != nil && m.busy}
			notOn++
		default:
			s.setTime(nowS, order)
		}
	}
	return s.reply(nowS), nil
}

// setTime gives a machine its time to wake, and stops nothing. One that the hook has no record of is read, since the hook's
// disk may have been lost while the machine was off.
func (s *Sequencer) setTime(nowS float64, order Order) {
	m := s.resting[order.Machine]
	if m == nil {
		m = &machine{readAtS: nowS}
		s.resting[order.Machine] = m
	}
	if order.Do == Wake {
		m.WakeAtS, m.ForS = min(cmp.Or(m.WakeAtS, nowS), nowS), 0
	} else if !m.Waking {
		m.WakeAtS, m.ForS = nowS+order.ForS, order.ForS
	}
}

func (s *Sequencer) reply(nowS float64) Reply {
	reply := Reply{Version: s.version, ClockS: nowS, Machines: make([]Reading, len(s.names))}
	for i, name := range s.names {
		reading := Reading{Machine: name, Power: On}
		if m := s.resting[name]; m != nil {
			reading.Power, reading.Problem = m.power(nowS), m.problem
			if reading.Power == Stopping || reading.Power == Off {
				reading.WakeInS = m.WakeAtS - nowS
			}
		}
		if s.refused[name] {
			reading.Problem = fmt.Sprintf("the hook lets at most %d machines be off", s.limits.MostOff)
		}
		reply.Machines[i] = reading
	}
	return reply
}

func (m *machine) wantedOn(nowS float64) bool { return m.Waking || nowS >= m.WakeAtS }

func (m *machine) power(nowS float64) Power {
	switch {
	case m.forgetAtS > 0:
		return On
	case m.wantedOn(nowS):
		return Starting
	case m.off:
		return Off
	}
	return Stopping
}

// Due returns the steps to take now, at most one for a machine. It gives a machine no other until Done.
func (s *Sequencer) Due(nowS float64) (steps []Step) {
	var waiting []string
	for _, name := range slices.Sorted(maps.Keys(s.resting)) {
		m := s.resting[name]
		m.WakeAtS = min(m.WakeAtS, nowS+m.ForS)
		m.readAtS, m.pressAtS = min(m.readAtS, nowS+steadyPollS), min(m.pressAtS, nowS+retryS)
		m.toStop = m.toStop && !m.wantedOn(nowS)
		switch {
		case m.busy:
		case m.toStop && nowS >= m.pressAtS:
			m.ShutdownAtS, s.changed = nowS, true
			steps = append(steps, s.begin(name, ShutDown))
		case m.off && m.wantedOn(nowS) && nowS >= m.pressAtS:
			waiting = append(waiting, name)
		case nowS >= m.readAtS:
			steps = append(steps, s.begin(name, ReadPower))
		}
	}
	slices.SortStableFunc(waiting, func(a, b string) int { return cmp.Compare(s.resting[a].WakeAtS, s.resting[b].WakeAtS) })
	// Turns that went unused are not saved up, beyond the second that may pass between two calls of Due.
	gapS := 60 / s.limits.WakesPerMinute
	s.nextWakeS = min(max(s.nextWakeS, nowS-1), nowS+gapS)
	for _, name := range waiting {
		if s.nextWakeS > nowS {
			break
		}
		s.nextWakeS += gapS
		s.resting[name].Waking, s.changed = true, true
		steps = append(steps, s.begin(name, PowerOn))
	}
	return steps
}

func (s *Sequencer) begin(name string, press Press) Step {
	s.resting[name].busy = true
	return Step{name, press}
}

// Done reports a step's result. powered is that of a ReadPower: a machine is powered until its shutdown has ended, and from
// the start of its boot. After an error, the step may or may not have had its effect.
func (s *Sequencer) Done(nowS float64, step Step, powered bool, err error) {
	m := s.resting[step.Machine]
	m.busy, m.readAtS = false, nowS+changingPollS
	if step.Press != ReadPower {
		m.pressAtS = nowS + retryS
	}
	switch {
	case err != nil:
		m.problem = err.Error()
	case step.Press == ShutDown:
		m.toStop, m.problem = false, ""
	case step.Press == PowerOn:
	case !powered:
		s.readOff(nowS, m)
	default:
		s.readOn(nowS, step.Machine, m)
	}
}

func (s *Sequencer) readOff(nowS float64, m *machine) {
	if !m.off {
		m.pressAtS = nowS + settleS
		s.changed = s.changed || m.ShutdownAtS != 0
	}
	m.off, m.toStop, m.ShutdownAtS, m.forgetAtS = true, false, 0, 0
	if !m.wantedOn(nowS) {
		m.readAtS, m.problem = nowS+steadyPollS, ""
	}
}

func (s *Sequencer) readOn(nowS float64, name string, m *machine) {
	m.off = false
	shuttingDown := m.ShutdownAtS != 0 && math.Abs(nowS-m.ShutdownAtS) < stopTimeoutS
	switch {
	case m.toStop || shuttingDown:
		return
	case m.forgetAtS == 0 && m.ShutdownAtS != 0:
		m.forgetAtS, m.problem = nowS+ignoredWatchS, fmt.Sprintf("it was still on %d s after it was told to shut down", stopTimeoutS)
	case m.forgetAtS == 0: // It has woken, or someone has switched it on.
		m.forgetAtS, m.problem = nowS+watchS, ""
	case nowS >= m.forgetAtS:
		delete(s.resting, name)
		s.changed = true
		return
	}
	s.changed = s.changed || !m.Waking
	m.Waking, m.readAtS = true, nowS+steadyPollS
}

// Resting counts the machines that the hook has yet to see on for good. While there are any, Due should be called every second.
func (s *Sequencer) Resting() int { return len(s.resting) }
