package metering

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A machine that leaves the roster may still be on and busy. With no meter, it counts until another gate has its accelerators.

// leftForS is how long a machine that has left counts under a standing limit. Nothing says when it is switched off, and the limit never ends.
const leftForS = 24 * 3600

// Machine is one gate's accelerators.
type Machine struct {
	// Identity has the ids of its accelerators. They are the same under any gate only if Identified is set.
	Identity   []uint64
	Identified bool
	// Address and Hardware say where it is, as plan.Gate's do. Several machines on one host can have the same Hardware. 0 is unknown.
	Address, Hardware uint64
	Size              Size
	// WorkW is what a machine that has left is taken to draw above idle.
	WorkW float64
	// LeftAtS is when it left the roster, by fleet's ClockS.
	LeftAtS float64
	// JoinedS is when a present machine joined, and HeardS when one that has left last reported. They are Earlier if this leader did not see that.
	JoinedS float64 `cbor:"-"`
	HeardS  float64 `cbor:"-"`
}

// Earlier stands for any time before this leader's first estimate.
const Earlier = -math.MaxFloat64

// arrival tells a present machine from others that have had its address.
type arrival struct {
	address uint64
	atS     float64
}

func (m *Machine) arrival() arrival { return arrival{m.Address, m.JoinedS} }

// FollowRoster takes the machines that have just left the roster, and all that it now has.
func (e *Estimator) FollowRoster(left, present []Machine) {
	f := &e.Fleet
	e.machines, e.rosterSize = present, sizeOf(present)
	f.Left = slices.Concat(f.Left, left)
	for at := range left {
		f.Left[len(f.Left)-1-at].LeftAtS = f.ClockS
	}
	successors := map[arrival]bool{}
	for at := range present {
		if id := present[at].arrival(); e.successors[id] {
			successors[id] = true
		}
	}
	if e.successors = successors; len(f.Left) > 0 {
		e.replaceByIdentity()
		e.replaceByPlace()
	}
}

func sizeOf(machines []Machine) (size Size) {
	for at := range machines {
		size = size.Plus(1, machines[at].Size)
	}
	return size
}

// countedSize is that of the roster, with the machines that still count though they have left.
func (e *Estimator) countedSize() Size { return e.rosterSize.Plus(1, sizeOf(e.Fleet.Left)) }

// replaceByIdentity takes from each machine that has left the accelerators that a present one has.
func (e *Estimator) replaceByIdentity() {
	holders := map[uint64]arrival{}
	for at := range e.machines {
		for _, id := range e.machines[at].Identity {
			holders[id] = e.machines[at].arrival()
		}
	}
	for at := range e.Fleet.Left {
		m := &e.Fleet.Left[at]
		var unheld []uint64
		for _, id := range m.Identity {
			if holder, held := holders[id]; held {
				e.successors[holder] = true
			} else {
				unheld = append(unheld, id)
			}
		}
		if len(unheld) < min(len(m.Identity), m.Size.Accelerators) {
			share := float64(len(unheld)) / float64(m.Size.Accelerators)
			m.Size = Size{Accelerators: len(unheld), IdleW: share * m.Size.IdleW, MostWorkW: share * m.Size.MostWorkW}
			m.WorkW = min(m.WorkW, m.Size.MostWorkW)
		}
		m.Identity = unheld
	}
	e.Fleet.Left = slices.DeleteFunc(e.Fleet.Left, func(m Machine) bool { return m.Size.Accelerators == 0 })
}

// replaceByPlace lets each present machine succeed one that has left. Of several that it could succeed, it is taken for the idlest.
func (e *Estimator) replaceByPlace() {
	inPlace := map[uint64][]*Machine{}
	for at := range e.machines {
		m := &e.machines[at]
		inPlace[m.Address] = append(inPlace[m.Address], m)
		inPlace[m.Hardware] = append(inPlace[m.Hardware], m)
	}
	delete(inPlace, 0)
	gained := e.countedSize().Accelerators - e.inheritedSize.Accelerators
	slices.SortStableFunc(e.Fleet.Left, func(a, b Machine) int { return cmp.Compare(a.WorkW, b.WorkW) })
	e.Fleet.Left = slices.DeleteFunc(e.Fleet.Left, func(gone Machine) bool {
		for _, m := range slices.Concat(inPlace[gone.Address], inPlace[gone.Hardware]) {
			if !e.successors[m.arrival()] && m.succeeds(&gone, gained) {
				e.successors[m.arrival()], gained = true, gained-gone.Size.Accelerators
				return true
			}
		}
		return false
	})
}

// succeeds reports whether a machine in the place of one that has gone may have its accelerators under other ids.
// gained is how many more accelerators are counted than before this leader.
func (m *Machine) succeeds(gone *Machine, gained int) bool {
	switch {
	case m.Identified && gone.Identified, m.Size.Accelerators < gone.Size.Accelerators:
		return false
	case m.JoinedS == Earlier && gone.HeardS == Earlier:
		return gained >= gone.Size.Accelerators
	default: // two gates that ran side by side had different accelerators
		return m.JoinedS >= gone.HeardS
	}
}

// inherit takes the size and work that the fleet once had.
func (e *Estimator) inherit(was plan.Makeup) {
	if e.expected = append(e.expected, was); was.Fleet.Accelerators > e.inheritedSize.Accelerators {
		e.inheritedSize = was.Fleet
	}
}

// addMissing counts what left while nobody was counting. Nothing says how busy that is, so it is taken to be as busy as it could be.
func (e *Estimator) addMissing() {
	for _, was := range e.expected {
		if missing := was.Fleet.Plus(-1, e.countedSize()); missing.Accelerators > 0 && e.blind() {
			missing.IdleW = max(missing.IdleW, 0)
			workW := max(min(missing.MostWorkW, 1000*was.WorkKW/e.SettledGain()), 0)
			e.Fleet.Left = append(slices.Clip(e.Fleet.Left), Machine{Size: missing, WorkW: workW, LeftAtS: e.Fleet.ClockS})
		}
	}
	e.expected = nil
}

// followLeavers adds the machines that have left to the draw, as silent ones. If a meter is counting them,
// it forgets them instead, and returns their work, which becomes other load.
func (e *Estimator) followLeavers(elapsedS float64) (forgottenKW float64) {
	f := &e.Fleet
	f.ClockS += elapsedS
	e.addMissing()
	expired := func(m Machine) bool { return f.ClockS-m.LeftAtS > leftForS }
	if e.order == nil && slices.ContainsFunc(f.Left, expired) {
		f.Left = slices.DeleteFunc(slices.Clone(f.Left), expired)
	}
	counted := e.blind() && (e.order != nil || e.site.Limited)
	for _, m := range f.Left {
		if counted {
			e.draw.Add(Draw{
				Accelerators: m.Size.Accelerators, SilentAccelerators: m.Size.Accelerators, IdleW: m.Size.IdleW,
				AcceleratorW: m.Size.IdleW + m.WorkW, RecentW: m.Size.IdleW + m.WorkW, SilentLessW: m.WorkW, AbsentW: m.WorkW,
			})
		} else if !e.blind() {
			forgottenKW += m.WorkW / 1000
		}
	}
	if !counted {
		f.Left = nil
	}
	return forgottenKW
}
