package membership

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

const (
	// DropS is how long a node may be silent before it leaves. That time counts only while the leader hears half of the gates
	// or most of the routers. If it hears fewer, the fault may well be its own, and routers may be using the silent gates.
	DropS = 60.0
	// slowDropS takes the place of DropS while the leader hears fewer, but some gate. If it hears no gate, nobody is dropped.
	slowDropS = 15 * 60.0
	// barredS is how long a retirement takes to reach a gate.
	barredS = 1.0
	// batchWeight bounds the gates and instances that join in one change, so that no entry holds up a command's. The rest declare themselves again.
	batchWeight = 2048
)

// Retire names the gates that must leave once they have no work, and stay out.
func (t *Tracker) Retire(nowS float64, gates []string) {
	before := t.retiredAtS
	t.retiredAtS = make(map[string]float64, len(gates))
	for _, name := range gates {
		atS, known := before[name]
		if !known {
			atS = nowS
		}
		t.retiredAtS[name] = atS
	}
}

func (t *Tracker) retired(name string) bool {
	_, retired := t.retiredAtS[name]
	return retired
}

// Next returns what should be recorded now. declared has the declarations that the record lacks, and is reordered.
// The caller sets HoldFor. If the change is not recorded, a later call finds it again.
func (t *Tracker) Next(nowS float64, declared []Gate) *Change {
	change := t.next(nowS, t.admit(declared, takeoverS))
	weight := 0
	for i := range change.Join {
		if weight += 1 + len(change.Join[i].Instances); i > 0 && weight > batchWeight {
			change.Join = change.Join[:i]
			break
		}
	}
	return change
}

// Open is Next for the first leader of an epoch, which starts from the record that SetRecord gave. Every gate that has declared itself
// joins in this one change, since a first plan for part of the fleet would take the rest out of service. None waits to move to
// another address: after a recovery the record may be far older than what routers hold.
func (t *Tracker) Open(nowS float64, epoch, numbering uint64, declared []Gate) *Change {
	change := t.next(nowS, t.admit(declared, 0))
	change.Open = new(*t.record)
	change.Open.Epoch, change.Open.Numbering, change.Open.Departed = epoch, numbering, nil
	return change
}

// Located reports whether a change from Open has every gate at the address from which it reports, or the gates have had time
// to find this leader. Until then a recovered record may have addresses that gates have long left.
func (t *Tracker) Located(nowS float64, change *Change) bool {
	joining := change.joining()
	return nowS-t.sinceS >= LiveS || !slices.ContainsFunc(t.record.Gates, func(member Gate) bool {
		p := t.gate(member.Name)
		return !joining[member.Name] && (p == nil || p.address != member.Address)
	})
}

func (c *Change) joining() map[string]bool {
	names := make(map[string]bool, len(c.Join))
	for i := range c.Join {
		names[c.Join[i].Name] = true
	}
	return names
}

func (t *Tracker) next(nowS float64, admitted Gates) *Change {
	t.noteHearing(nowS)
	change := &Change{Join: admitted}
	joining := change.joining()
	for i := range t.record.Gates {
		member := &t.record.Gates[i]
		switch p := t.gate(member.Name); {
		case joining[member.Name]:
		case t.gateLeaves(nowS, member, p):
			change.Leave = append(change.Leave, member.Name)
		case p != nil && p.id != member.Process && p.address == member.Address:
			if change.Restarted == nil {
				change.Restarted = map[string]ProcessID{}
			}
			change.Restarted[member.Name] = p.id
		}
	}
	if len(change.Leave)+len(change.Join) > 0 {
		change.Contexts = t.record.contexts()
	}
	for _, name := range slices.Concat(t.record.Absent, change.Leave) {
		if t.retired(name) {
			change.Release = append(change.Release, name)
		}
	}
	change.JoinRouters, change.LeaveRouters = t.routerChanges(nowS)
	t.forget(nowS - slowDropS - DropS)
	return change
}

// admit returns those of some declarations that may enter the record. To move a gate to another address, a process must have held
// the name for heldS: a leader that is new, or has stalled, may just not have heard the one at the old address yet.
func (t *Tracker) admit(declared []Gate, heldS float64) Gates {
	admitted := slices.DeleteFunc(declared, func(gate Gate) bool {
		p, member := t.gate(gate.Name), t.member(gate.Name)
		if p == nil || p.id != gate.Process || p.about.Stopping || t.retired(gate.Name) {
			return true
		}
		return member != nil && member.Address != gate.Address && p.heldS < heldS
	})
	// Shorter names first puts gate-9 before gate-10, so that slots follow the racks.
	slices.SortFunc(admitted, func(a, b Gate) int {
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	return admitted
}

// gateLeaves takes the holder of a member's name, which may be nil.
func (t *Tracker) gateLeaves(nowS float64, member *Gate, p *process) bool {
	retiredAtS, retired := t.retiredAtS[member.Name]
	silentS := t.silentS(nowS, p)
	switch {
	case !retired && t.rests.Has(member.Name):
		return false
	case p == nil:
		return retired && silentS >= LiveS || t.dropped(nowS, silentS)
	case retired:
		return silentS >= LiveS || p.about.Answers == 0 && (p.about.Stopping || p.aboutAtS > retiredAtS+barredS)
	case p.about.Stopping && p.address == member.Address:
		return silentS >= LiveS || p.finished()
	default:
		return t.dropped(nowS, silentS)
	}
}

// dropped reports whether a node that has been silent for so long is taken for dead.
func (t *Tracker) dropped(nowS, silentS float64) bool {
	return min(silentS, nowS-t.heardFewAtS) > DropS || min(silentS, nowS-t.heardNoneAtS) > slowDropS
}

// noteHearing judges how much of the site the leader hears. A gate that any router in touch can reach is heard too, by a detour.
func (t *Tracker) noteHearing(nowS float64) {
	heard := func(p *process) bool { return p != nil && nowS-p.heardAtS < plan.StaleS }
	gates, awake, routers := 0, 0, 0
	for i := range t.record.Gates {
		if heard(t.gate(t.record.Gates[i].Name)) {
			gates, awake = gates+1, awake+1
		} else if !t.rests.Has(t.record.Gates[i].Name) {
			awake++
		}
	}
	for _, router := range t.record.Routers {
		if heard(t.router(router)) {
			routers++
		}
	}
	if gates == 0 && len(t.record.Gates) > 0 {
		t.heardNoneAtS, t.heardFewAtS = nowS, nowS
	} else if 2*gates < awake && 2*routers <= len(t.record.Routers) {
		t.heardFewAtS = nowS
	}
}

// router is nil if that process has not been heard.
func (t *Tracker) router(router Router) *process {
	return t.processes[processKey{nodeName{RoleRouter, router.Name}, router.Process}]
}

// routerChanges lets a silent router go early if another process has its name, as after a restart.
func (t *Tracker) routerChanges(nowS float64) (joining, leaving []Router) {
	listed := make(map[Router]bool, len(t.record.Routers))
	for _, router := range t.record.Routers {
		listed[router] = true
		p := t.router(router)
		silentS, replaced := t.silentS(nowS, p), t.holders[nodeName{RoleRouter, router.Name}].live(nowS)
		if p != nil && p.finished() || replaced && silentS >= LiveS || t.dropped(nowS, silentS) {
			leaving = append(leaving, router)
		}
	}
	for _, p := range t.processes {
		if router := (Router{p.name, p.id}); p.role == RoleRouter && p.live(nowS) && !p.finished() && !listed[router] {
			joining = append(joining, router)
		}
	}
	slices.SortFunc(joining, func(a, b Router) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Process, b.Process)) })
	return joining, leaving
}
