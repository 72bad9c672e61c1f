// Package switchboard is the physics of switching a site's machines off and on: their states, how long each lasts, and
// what each draws. It stands for the machines' management controllers together with the operator's hook in front of them,
// which keeps each rest's time to wake. It has no clock and does no I/O; the caller passes the time in.
package switchboard

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

// Machine is what the board must know of one.
type Machine struct {
	// ID, with the board's seed, decides how far the machine's times are off, and which of its wakes fail.
	ID           uint64
	Accelerators int
	// IdleW is the idle power of its accelerators in each pool, or 0 if it has none there.
	IdleW [larkspur.PoolCount]float64
}

// Board is a site's switches. It is not safe for concurrent use.
type Board struct {
	truth    physics.Rest
	seed     uint64
	changed  func(machine int, now Truth)
	machines []*switched
	// resting has the machines that are not On, in no order.
	resting []*switched
	// wakesS has the times at which the latest wakes began, the oldest first.
	wakesS []float64
	nowS   float64
	// next is the machine whose change is due first, at nextS, or nil.
	next  *switched
	nextS float64
}

type switched struct {
	Machine
	Truth
	index   int
	random  *rand.Rand
	stretch float64
	// endS is when the state ends by itself, or +Inf. wakeAtS is +Inf too unless the machine is to wake.
	endS, wakeAtS float64
}

// New returns a board with no machines. It calls changed after each change of a machine's state, in order of time.
func New(truth physics.Rest, seed uint64, changed func(machine int, now Truth)) *Board {
	return &Board{truth: truth, seed: seed, changed: changed, nextS: math.Inf(1)}
}

// Add returns the number of a new machine, which is On.
func (b *Board) Add(m Machine) int {
	const stream = 0x737769746368
	random := rand.New(rand.NewPCG(b.seed^stream, m.ID))
	b.machines = append(b.machines, &switched{
		Machine: m, Truth: Truth{State: On}, index: len(b.machines), random: random, stretch: 1 + (2*random.Float64()-1)*b.truth.Spread,
		endS: math.Inf(1), wakeAtS: math.Inf(1),
	})
	return len(b.machines) - 1
}

// Switch gives a machine an order. An order may be repeated freely. A machine that is shutting down goes off before it wakes,
// and one that is waking or stuck shuts down like any other.
func (b *Board) Switch(nowS float64, machine int, order Order) {
	b.AdvanceTo(nowS)
	m := b.machines[machine]
	switch goingOff := m.State == ShuttingDown || m.State == Off; {
	case order.On && goingOff:
		m.wakeAtS = min(m.wakeAtS, b.nowS)
	case order.On:
	case goingOff:
		m.wakeAtS = cmp.Or(order.WakeAtS, math.Inf(1))
	default:
		m.wakeAtS = cmp.Or(order.WakeAtS, math.Inf(1))
		b.enter(m, Truth{State: ShuttingDown, CopiesBlocks: order.CopyBlocks && m.State == On}, b.truth.ShutdownS)
	}
	b.consider(m)
	b.AdvanceTo(nowS)
}

// Read is what a hook sees of a machine.
func (b *Board) Read(machine int) Reading {
	m := b.machines[machine]
	reading := Reading{Powered: m.State != Off}
	if !math.IsInf(m.wakeAtS, 1) {
		reading.WakeAtS = m.wakeAtS
	}
	return reading
}

// Truth is a machine's state.
func (b *Board) Truth(machine int) Truth { return b.machines[machine].Truth }

// NextChangeS is when AdvanceTo next has something to do, or +Inf.
func (b *Board) NextChangeS() float64 { return b.nextS }

// AdvanceTo makes every change that is due by nowS.
func (b *Board) AdvanceTo(nowS float64) {
	for b.nextS <= nowS {
		b.nowS = max(b.nowS, b.nextS)
		b.advance(b.next)
		b.findNext()
	}
	b.nowS = max(b.nowS, nowS)
}

func (b *Board) advance(m *switched) {
	switch m.State {
	case ShuttingDown:
		b.enter(m, Truth{State: Off}, math.Inf(1))
	case Off:
		m.wakeAtS, b.wakesS = math.Inf(1), append(b.wakesS[max(len(b.wakesS)-b.mostWakes()+1, 0):], b.nowS)
		b.enter(m, Truth{State: Booting}, m.stretch*b.truth.BootS)
	case Booting:
		if m.random.Float64() < b.truth.StuckShare {
			b.enter(m, Truth{State: Stuck}, math.Inf(1))
		} else {
			b.enter(m, Truth{State: Loading}, m.stretch*b.loadS(m))
		}
	default:
		b.enter(m, Truth{State: On}, math.Inf(1))
	}
}

func (b *Board) loadS(m *switched) (longestS float64) {
	for pool, idleW := range m.IdleW {
		if idleW > 0 {
			longestS = max(longestS, b.truth.LoadS[pool])
		}
	}
	return longestS
}

func (b *Board) enter(m *switched, next Truth, forS float64) {
	if m.State == On {
		b.resting = append(b.resting, m)
	} else if next.State == On {
		b.resting = slices.DeleteFunc(b.resting, func(other *switched) bool { return other == m })
	}
	next.SinceS = b.nowS
	m.Truth, m.endS = next, b.nowS+forS
	b.changed(m.index, next)
}

func (b *Board) mostWakes() int { return max(int(b.truth.WakingShare*float64(len(b.machines))), 1) }

// dueS is when a machine's state next changes.
func (b *Board) dueS(m *switched) float64 {
	if m.State != Off {
		return m.endS
	}
	if len(b.wakesS) < b.mostWakes() {
		return m.wakeAtS
	}
	return max(m.wakeAtS, b.wakesS[0]+b.truth.WakingWindowS)
}

// consider keeps next true after a change to one machine.
func (b *Board) consider(m *switched) {
	if m == b.next {
		b.findNext()
	} else if dueS := b.dueS(m); dueS < b.nextS || dueS == b.nextS && b.next != nil && m.wakeAtS < b.next.wakeAtS {
		b.next, b.nextS = m, dueS // of the wakes that wait for their turn, the one that was due first goes first
	}
}

// findNext looks at every resting machine. A campus makes about 30,000 changes in a deep cut, which then take about a second in all.
func (b *Board) findNext() {
	b.next, b.nextS = nil, math.Inf(1)
	for _, m := range b.resting {
		b.consider(m)
	}
}

// Draw is how some machines' power differs from that of machines that are on, with their engines idle.
type Draw struct {
	// PoolW is that of each pool's accelerators, and so 0 or less. HostW is that of the hosts.
	PoolW [larkspur.PoolCount]float64
	HostW float64
}

// TotalW is the whole difference.
func (d Draw) TotalW() float64 { return d.PoolW[larkspur.Large] + d.PoolW[larkspur.Small] + d.HostW }

// DrawOf is one machine's. While it is off or stuck, all that it draws counts as its host's.
func (b *Board) DrawOf(machine int) (d Draw) {
	m := b.machines[machine]
	eachW := 0.0
	switch m.State {
	case On, ShuttingDown:
		return d
	case Booting, Loading:
		return Draw{HostW: b.truth.WakingW * float64(m.Accelerators)}
	case Off:
		eachW = b.truth.OffW
	case Stuck:
		eachW = b.truth.StuckW
	}
	for pool, idleW := range m.IdleW {
		d.PoolW[pool] = -idleW
	}
	d.HostW = (eachW - b.truth.HostW) * float64(m.Accelerators)
	return d
}

// Draw is the whole site's.
func (b *Board) Draw() (sum Draw) {
	for _, m := range b.resting {
		own := b.DrawOf(m.index)
		for pool := range sum.PoolW {
			sum.PoolW[pool] += own.PoolW[pool]
		}
		sum.HostW += own.HostW
	}
	return sum
}
