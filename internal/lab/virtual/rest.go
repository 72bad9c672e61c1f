package virtual

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/switchboard"
)

// switches are the machines' power switches, which the agenda moves through time.
type switches struct {
	*switchboard.Board
	// wakeS is when the agenda next advances the board.
	wakeS float64
}

func (w *world) buildSwitches() {
	w.switches = switches{Board: switchboard.New(w.scenario.Facility.Rest(), w.scenario.Seed, w.followSwitch), wakeS: math.Inf(1)}
	for _, m := range w.machines {
		m.power = switchboard.On
		described := switchboard.Machine{ID: uint64(m.index)}
		for _, in := range m.instances {
			described.Accelerators += in.accelerators()
			described.IdleW[in.Pool] += in.ranks.PowerW(0)
		}
		w.switches.Add(described)
	}
}

func (in *instance) accelerators() int {
	return in.world.scenario.Fleet.RanksAt(in.Pool, in.Index) * in.world.run.Physics[in.Pool].Accelerators
}

// switchMachine is a drill's hook. w.switches.Read is what the hook can read back.
func (w *world) switchMachine(index int, order switchboard.Order) {
	w.switches.Switch(w.nowS, index, order)
	w.watchSwitches()
}

func (w *world) playSwitchEvent(i int) {
	for _, n := range w.scenario.Nodes(i, 0) {
		w.switchMachine(n.Index, w.scenario.Events[i].SwitchOrder(0))
	}
}

func (w *world) watchSwitches() {
	s := &w.switches
	if changeS := s.NextChangeS(); changeS < s.wakeS {
		s.wakeS = changeS
		w.at(changeS, func() {
			if s.wakeS <= w.nowS {
				s.AdvanceTo(w.nowS)
				s.wakeS = math.Inf(1)
				w.watchSwitches()
			}
		})
	}
}

// followSwitch puts a machine's gate, engines and tier in the state of its power. A fault's change visits every instance and request,
// which thousands of rests could not afford. This one visits the requests only if the machine has any work.
func (w *world) followSwitch(index int, now switchboard.Truth) {
	m := w.machines[index]
	was := m.power
	m.power = now.State
	w.sink.Switch(record.Switch{AtS: w.nowS, Machine: index, State: now.State})
	busy := slices.ContainsFunc(m.instances, func(in *instance) bool { return len(in.state.Runs()) > 0 })
	for _, in := range m.instances {
		in.catchUp()
		in.now()
	}
	if busy {
		w.collectAll()
	}
	// step is the change in a count of faults that holds in some states.
	step := func(holds func(switchboard.State) bool) int { return count(holds(now.State)) - count(holds(was)) }
	m.stopped += step(func(s switchboard.State) bool { return s == switchboard.ShuttingDown })
	for _, in := range m.instances {
		in.killed += step(func(s switchboard.State) bool { return s != switchboard.On })
		in.faults += step(func(s switchboard.State) bool { return s != switchboard.On && s.HostRuns() })
	}
	if died := step(func(s switchboard.State) bool { return !s.HostRuns() }); died != 0 {
		m.killed += died
		w.forget(scenario.Node{Role: scenario.Machine, Index: index}, false)
	}
	for _, in := range m.instances {
		w.settleEngine(in)
	}
	w.settleTier(m)
	if busy {
		w.reviewAll()
	}
}

func count(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

// otherW is the power that a machine draws beyond its engines' and the usual for its host. It is negative for one that is off.
func (w *world) otherW(m *machine) float64 {
	watts := w.switches.DrawOf(m.index).TotalW()
	if w.tier != nil {
		watts += w.tier.CopyingWOf(m.index)
	}
	return watts
}
