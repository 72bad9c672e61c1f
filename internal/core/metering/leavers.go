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

// asideForS is how long after it left a machine counts toward a new ceiling. That outlasts a gate's restart or upgrade.
const asideForS = 900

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
	// UnreportedW of that is work which its last report may have left out.
	UnreportedW float64 `cbor:"-"`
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
		m := &f.Left[len(f.Left)-1-at]
		m.LeftAtS = f.ClockS
		if !e.Blind() { // the meter has put any such work in the floor already
			m.WorkW -= m.UnreportedW
		}
	}
	successors := map[arrival]bool{}
	for at := range present {
		if id := present[at].arrival(); e.successors[id] {
			successors[id] = true
		}
	}
	e.successors = successors
	for _, gone := range []*[]Machine{&f.Left, &f.Aside} {
		if len(*gone) > 0 {
			*gone = e.replaceByIdentity(slices.Clone(*gone))
			*gone = e.replaceByPlace(*gone)
		}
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
func (e *Estimator) replaceByIdentity(left []Machine) []Machine {
	holders := map[uint64]arrival{}
	for at := range e.machines {
		for _, id := range e.machines[at].Identity {
			holders[id] = e.machines[at].arrival()
		}
	}
	for at := range left {
		m := &left[at]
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
	return slices.DeleteFunc(left, func(m Machine) bool { return m.Size.Accelerators == 0 })
}

// replaceByPlace lets each present machine succeed one that has left. Of several that it could succeed, it is taken for the idlest.
func (e *Estimator) replaceByPlace(left []Machine) []Machine {
	inPlace := map[uint64][]*Machine{}
	for at := range e.machines {
		m := &e.machines[at]
		inPlace[m.Address] = append(inPlace[m.Address], m)
		inPlace[m.Hardware] = append(inPlace[m.Hardware], m)
	}
	delete(inPlace, 0)
	gained := e.countedSize().Accelerators - e.inheritedSize.Accelerators
	slices.SortStableFunc(left, func(a, b Machine) int { return cmp.Compare(a.WorkW, b.WorkW) })
	return slices.DeleteFunc(left, func(gone Machine) bool {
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
		if missing := was.Fleet.Plus(-1, e.countedSize()); missing.Accelerators > 0 && e.Blind() {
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
	if !e.Blind() {
		for _, m := range f.Left {
			forgottenKW += m.WorkW / 1000
		}
		f.Left, f.Aside = nil, nil
		return forgottenKW
	}
	e.sortLeavers()
	for _, m := range f.Left {
		e.draw.Add(Draw{
			Accelerators: m.Size.Accelerators, SilentAccelerators: m.Size.Accelerators, IdleW: m.Size.IdleW,
			AcceleratorW: m.Size.IdleW + m.WorkW, RecentW: m.Size.IdleW + m.WorkW, SilentLessW: m.WorkW, AbsentW: m.WorkW,
		})
	}
	return 0
}

// sortLeavers sets aside those that no command or limit needs counted, and brings them back for a new standing limit.
func (e *Estimator) sortLeavers() {
	f := &e.Fleet
	if e.site.Limited && len(f.Aside) > 0 {
		f.Left, f.Aside = slices.Concat(f.Left, f.Aside), nil
	}
	if e.order != nil || len(f.Left)+len(f.Aside) == 0 {
		return
	}
	var counted []Machine
	aside := slices.Clone(f.Aside)
	for _, m := range f.Left {
		if e.site.Limited && f.ClockS-m.LeftAtS <= leftForS {
			counted = append(counted, m)
		} else {
			aside = append(aside, m)
			e.forgetWork(m.WorkW / 1000)
		}
	}
	f.Left, f.Aside = counted, slices.DeleteFunc(aside, func(m Machine) bool { return f.ClockS-m.LeftAtS > asideForS })
}

// forgetWork takes work that no longer counts out of the past too. A baseline would otherwise keep it, and its going would pass for a cut.
func (e *Estimator) forgetWork(kw float64) {
	if kw == 0 {
		return
	}
	without := func(w work) work { return work{NowKW: max(w.NowKW-kw, 0), CooledKW: max(w.CooledKW-kw, 0)} }
	e.Work, e.reportedKW = without(e.Work), max(e.reportedKW-kw, 0)
	for at := range e.history {
		s, settledKW := &e.history[at], e.SettledGain()*kw
		s.Work, s.AbsentKW, s.UnidentifiedKW = without(s.Work), max(s.AbsentKW-settledKW, 0), max(s.UnidentifiedKW-settledKW, 0)
	}
}
