package attempt

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// Gates can vanish with their seals. So a router remembers the seals that it has won, and reminds a registrar of them when that has restarted or is new.
// One that stops leaves them to its next run.

// witnessed is a seal that one of the router's requests has won, and the gates that were asked for it.
type witnessed struct {
	seal       sealed
	registrars []reach.Gate
	// successors are the key's registrars now, if most of those have left.
	successors []reach.Gate
}

func (rt *Router) witness(nowS float64, run RunID, p *Poll) {
	kept := &witnessed{registrars: p.Registrars}
	for _, vote := range p.votes() {
		if vote.Seal != nil && vote.Seal.Run == run {
			kept.seal.add(nowS, *vote.Seal)
		}
	}
	kept.seal.Upheld = true
	rt.witnessed.Put(nowS, p.Claim.Key, kept)
}

// Witnessed is such a seal, as one run of a router leaves it to the next.
type Witnessed struct {
	Key        Key
	Seal       Seal
	Registrars []reach.Gate
}

// mostLeftSeals bounds the time that a router takes to stop.
const mostLeftSeals = 100_000

// LeaveSeals returns the seals that the router has won. They are not whole if another router may have won some with its Pass.
func (rt *Router) LeaveSeals(nowS float64) (seals []Witnessed, whole bool) {
	for key, kept := range rt.witnessed.All() {
		if seal := kept.seal.at(nowS); seal != nil {
			if len(seals) == mostLeftSeals {
				return nil, false
			}
			seals = append(seals, Witnessed{key, *seal, kept.registrars})
		}
	}
	return seals, !rt.passport.sponsors(nowS)
}

// InheritSeals takes those that an earlier run left, at least downS ago. It must come before the first roster.
func (rt *Router) InheritSeals(nowS, downS float64, seals []Witnessed) {
	for _, left := range seals {
		if left.Seal.AgeS += downS; left.Seal.AgeS > KeepS {
			continue
		}
		kept := &witnessed{registrars: left.Registrars}
		kept.seal.add(nowS, left.Seal)
		rt.witnessed.Put(nowS, left.Key, kept)
	}
}

// witnessedSeal returns nil if the router knows of none.
func (rt *Router) witnessedSeal(nowS float64, key Key) *Seal {
	if kept := rt.witnessed.Get(key); kept != nil {
		return kept.seal.at(nowS)
	}
	return nil
}

// findSuccessors owes a Reminder to the new registrars of keys that have lost most of theirs, which may have found no heir.
func (rt *Router) findSuccessors() {
	for key, kept := range rt.witnessed.All() {
		staying, left := 0, 0
		for _, gate := range kept.registrars {
			if rt.Reach.Lists(gate) {
				staying++
			} else if !gate.Arbiter {
				left++
			}
		}
		if staying > left && kept.successors == nil {
			continue
		}
		successors := rt.Registrars.Of(key)
		for _, gate := range successors {
			if !slices.Contains(kept.successors, gate) {
				rt.census.owe(gate)
			}
		}
		kept.successors = successors
	}
}

// Reminder returns a gate that has restarted or succeeded others, and what the shell should bequeath to it. The shell calls it with each Survey,
// and ReminderEnded for each that has legacies.
func (rt *Router) Reminder(nowS float64) (gate reach.Gate, legacies []Legacy) {
	for len(legacies) == 0 {
		at := slices.IndexFunc(rt.census.owed, func(gate reach.Gate) bool { return !rt.Reach.IsDown(gate) })
		if at < 0 {
			break
		}
		gate = rt.census.owed[at]
		rt.census.owed = slices.Delete(rt.census.owed, at, at+1)
		legacies = rt.witnessedAt(nowS, gate)
	}
	if len(legacies) > 0 {
		rt.census.reminding++
	}
	return gate, legacies
}

// ReminderEnded says whether a gate has taken its Reminder. If not, it is owed again for as long as it is a voter.
func (rt *Router) ReminderEnded(gate reach.Gate, taken bool) {
	rt.census.reminding--
	if !taken && rt.votes(gate) {
		rt.census.owe(gate)
	}
}

// Reminded returns the roster's revision if a gate has left with no word, and the new registrars have every seal that the router has won.
// Otherwise it is 0, as it is while another router may have a seal that it won with this one's Pass.
func (rt *Router) Reminded(nowS float64) uint64 {
	owes := func(gate reach.Gate) bool { return len(rt.witnessedAt(nowS, gate)) > 0 }
	if !rt.tenure.awaitsGone() || rt.passport.sponsors(nowS) || rt.census.reminding > 0 || slices.ContainsFunc(rt.census.owed, owes) {
		return 0
	}
	return rt.tenure.membership.Revision
}

func (rt *Router) witnessedAt(nowS float64, gate reach.Gate) (legacies []Legacy) {
	named := func(registrar reach.Gate) bool { return registrar.Name == gate.Name }
	for key, kept := range rt.witnessed.All() {
		if !slices.ContainsFunc(kept.registrars, named) && !slices.ContainsFunc(kept.successors, named) {
			continue
		}
		if seal := kept.seal.at(nowS); seal != nil {
			legacies = append(legacies, Legacy{Key: key, Seal: seal, IdleS: seal.AgeS, Membership: rt.Membership()})
		}
	}
	return legacies
}
