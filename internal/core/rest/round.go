package rest

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// Machines are ordered off in stages of at most stageShare of them, stageS apart, so that a meter shows each fall before the next.
	stageShare, stageS = 0.25, 15.0
	// A machine that is clearing turns back once the limits have room for turnBackMachines like it.
	turnBackMachines = 4
)

// round is one Step.
type round struct {
	*Steward
	Site
	// in has the machines in each state, and to the changes so far.
	in map[State][]*Machine
	to map[string]State
	// awake counts each pool's instances on machines that are awake or closing, and coming those that are expected back.
	awake, coming []float64
	// stops is how many more machines may be ordered off.
	stops float64
}

func (s *Steward) newRound(site Site) *round {
	r := &round{Steward: s, Site: site, in: map[State][]*Machine{}, to: map[string]State{}}
	r.stops = stageShare * float64(len(site.Machines))
	for _, rest := range s.ledger.Record.All() {
		if math.Abs(s.sinceS(rest.OrderedAt)) < stageS {
			r.stops = 0
		}
	}
	r.awake, r.coming = make([]float64, len(site.Keep)), make([]float64, len(site.Keep))
	for _, m := range site.Machines {
		state := s.State(m.Name, m.Up)
		r.in[state] = append(r.in[state], m)
		switch state {
		case Awake, Closing:
			add(r.awake, m, 1)
		case Waking:
			add(r.coming, m, returnShare)
		default:
		}
	}
	return r
}

func add(counts []float64, m *Machine, share float64) {
	for pool, count := range m.Instances {
		counts[pool] += share * float64(count)
	}
}

func least(k Keep) float64  { return k.Least }
func ample(k Keep) float64  { return k.Ample }
func wanted(k Keep) float64 { return k.Wanted }
func calm(k Keep) float64   { return k.Calm }

// lacks reports whether some pool of a machine is under a level, with a share of what is coming.
func (r *round) lacks(m *Machine, level func(Keep) float64, comingShare float64) bool {
	for pool, count := range m.Instances {
		if count > 0 && r.awake[pool]+comingShare*r.coming[pool] < level(r.Keep[pool]) {
			return true
		}
	}
	return false
}

// mayRest reports whether rests may begin, or go on to an order.
func (r *round) mayRest() bool {
	return r.settings.Mode.Rests() && r.ledger.Records && r.Known && r.HookHeard() && (r.Lasting || -r.sinceS(r.ledger.HeldUntil) > WorthS)
}

// advance moves the recorded rests on by what gates and the hook have shown.
func (r *round) advance() {
	unlisted := maps.Clone(r.ledger.Record.All())
	for _, m := range r.Machines {
		rest, recorded := unlisted[m.Name]
		if !recorded {
			continue
		}
		delete(unlisted, m.Name)
		if to := r.next(m, rest); to != rest.State || r.leftOff(m) {
			r.to[m.Name] = to
		}
	}
	for name, rest := range unlisted { // it has been retired, and is the operator's from now on
		if rest.State.orderedOff() {
			r.to[name] = Waking
		} else if r.sinceS(rest.OrderedAt) > unseenLapsedS {
			r.to[name] = Awake
		}
	}
}

// leftOff reports whether a machine is still off long after it was to wake, so that it should be ordered on afresh.
// The hook may have believed a false reading. An operator who switches a machine off to mend it cordons it first.
func (r *round) leftOff(m *Machine) bool {
	reading := r.Reading(m.Name)
	return reading.Over && reading.Power == PowerOff && !m.Needed && r.State(m.Name, m.Up) == Stuck
}

func (r *round) next(m *Machine, rest Rest) State {
	reading, state := r.Reading(m.Name), r.State(m.Name, m.Up)
	switch {
	case rest.State == Clearing:
		return r.nextClearing(m, rest)
	case rest.State == Waking && state == Awake:
		return Awake
	case rest.State == Waking:
		return Waking
	case !r.ledger.Now.Before(r.ledger.Record.WakeAt):
		return Waking
	case reading.Over || m.Up && r.sinceS(rest.OrderedAt) > stoppingS:
		if m.Up { // the hook has not acted, or someone else has switched it on
			r.shunned[m.Name] = r.nowS + shunS
		}
		return Waking
	case reading.Power == PowerOff && !m.Heard:
		return Off
	default:
		return rest.State
	}
}

func (r *round) nextClearing(m *Machine, rest Rest) State {
	cleared := m.Heard && m.Empty && m.Cleared >= rest.ID && m.Cleared <= r.ledger.Record.Revision
	overdue := !cleared && r.sinceS(rest.Since) > clearingS
	switch {
	case overdue || m.Needed || !r.mayRest() || r.lacks(m, least, 0) || r.LackKW < -turnBackMachines*m.SavesKW && r.lacks(m, wanted, 0):
		if overdue {
			r.shunned[m.Name] = r.nowS + shunS
		}
		add(r.awake, m, 1)
		r.LackKW += m.SavesKW
		return Awake
	case cleared && r.stops > 0:
		r.stops--
		return Stopping
	default:
		return Clearing
	}
}

// close chooses anew which machines are to be emptied, and proposes the rests of those that are empty.
func (r *round) close() {
	closing, lackKW, may := map[string]float64{}, r.LackKW, r.mayRest()
	var others []*Machine
	for _, m := range r.candidates() {
		sinceS, was := r.closing[m.Name]
		inPace := was || r.ClosesPerS == 0 || r.closes >= 1
		closes := may && inPace && (lackKW > 0 && r.spares(m, ample) || r.spares(m, calm))
		if !closes {
			others = append(others, m)
			continue
		}
		add(r.awake, m, -1)
		if !was {
			sinceS, r.closes = r.nowS, max(r.closes-1, 0)
		}
		closing[m.Name], lackKW = sinceS, lackKW-m.SavesKW
		if m.Empty && r.nowS-sinceS >= closingS {
			r.to[m.Name] = Clearing
		}
	}
	r.closing, r.could = closing, nil
	for _, m := range others {
		if r.Known && r.spares(m, ample) {
			add(r.awake, m, -1)
			r.could = append(r.could, m)
		}
	}
}

func (r *round) spares(m *Machine, level func(Keep) float64) bool {
	for pool, count := range m.Instances {
		if count > 0 && r.awake[pool]-float64(count) < level(r.Keep[pool]) {
			return false
		}
	}
	return true
}

// candidates lists the machines that may rest, those that would empty soonest first. Among equals, one that is closing stays so,
// and then the rack with most machines awake gives one, so that losing a rack takes no more than its share of the reserve.
func (r *round) candidates() []*Machine {
	const closingWeight = 0.25
	type candidate struct {
		*Machine
		backlog float64
		// open is 0 for a machine that is closing, and left how many its rack has awake before it goes.
		open, left int
	}
	var all []candidate
	haste := 1.0
	if r.settings.Mode == Always && math.IsInf(r.LackKW, -1) { // no limit waits for them, and even racks need a smaller reserve
		haste = 0
	}
	racks := map[uint16]int{}
	for open, state := range []State{Closing, Awake} {
		for _, m := range r.in[state] {
			racks[m.Rack]++
			if _, shunned := r.shunned[m.Name]; m.Up && !m.Needed && !shunned && !r.ledger.Record.Has(m.Name) {
				all = append(all, candidate{Machine: m, backlog: haste * m.Backlog * max(float64(open), closingWeight), open: open})
			}
		}
	}
	order := func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.backlog, b.backlog), cmp.Compare(a.open, b.open), cmp.Compare(b.left, a.left))
	}
	slices.SortStableFunc(all, order)
	for at := range all {
		all[at].left = racks[all[at].Rack]
		racks[all[at].Rack]--
	}
	slices.SortStableFunc(all, order)
	machines := make([]*Machine, len(all))
	for at := range all {
		machines[at] = all[at].Machine
	}
	return machines
}

// renewal is the new time to wake, or zero if the record's will do.
func (r *round) renewal() time.Time {
	const driftS = 2
	staysOff := func(m *Machine) bool { return r.to[m.Name] != Waking }
	begins := func(m *Machine) bool { return r.to[m.Name] == Stopping }
	if !slices.ContainsFunc(r.in[Off], staysOff) && !slices.ContainsFunc(r.in[Stopping], staysOff) && !slices.ContainsFunc(r.in[Clearing], begins) {
		return time.Time{}
	}
	heldUntil := r.heldUntil()
	leftS, heldS, leastS := -r.sinceS(r.ledger.Record.WakeAt), -r.sinceS(heldUntil), lastRenewS
	if r.Lasting {
		leastS = renewS
	}
	switch {
	case heldS > leastS && math.Abs(leftS-heldS) > driftS:
		return heldUntil
	case heldS <= leastS && (leftS <= leastS && r.Known || leftS > leaseS+driftS): // a leader that cannot see the traffic lets rests lapse
		return r.after(leaseS)
	default:
		return time.Time{}
	}
}

// heldUntil is the end of the commands in force, or zero if they have room for every machine that is out. A leader that cannot tell
// which never puts off the time to wake.
func (r *round) heldUntil() time.Time {
	lackKW := r.CommandsLackKW
	for _, m := range slices.Concat(r.in[Clearing], r.in[Stopping], r.in[Off]) {
		lackKW += m.SavesKW
	}
	switch wakeAt := r.ledger.Record.WakeAt; {
	case !r.Known && wakeAt.Before(r.ledger.HeldUntil):
		return wakeAt
	case r.Known && lackKW <= 0:
		return time.Time{}
	default:
		return r.ledger.HeldUntil
	}
}
