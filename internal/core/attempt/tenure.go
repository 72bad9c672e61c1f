package attempt

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// A gate knows of a key's claims only for as long as it has been the key's registrar. The roster lists who has lately joined or
// left. A gate that is not listed, and would be a registrar even if all of those were members, has been one all along.

// tenure is what a router knows of the roster's recent past.
type tenure struct {
	membership Membership
	// all ranks the members together with the gates that have left. It is empty if nothing has changed.
	all Registrars
	// changes has the latest change of each gate, by name.
	changes map[string]plan.Change
	left    map[reach.Gate]bool
	// seenS is when this router first knew of each change, which is later than it happened. undated are those that it has just been given.
	seenS   map[plan.Change]float64
	undated []plan.Change
	latestS float64
}

func (t *tenure) setRoster(roster *plan.Roster) {
	seenS := t.seenS
	*t = tenure{
		membership: Membership{Numbering: roster.Numbering, Revision: roster.Revision}, latestS: t.latestS,
		changes: map[string]plan.Change{}, left: map[reach.Gate]bool{}, seenS: map[plan.Change]float64{},
	}
	ranked := map[[2]string]bool{}
	members := map[string]bool{}
	for i := range roster.Members {
		name, rack := roster.Members[i].Name, roster.Members[i].Labels[plan.RackLabel]
		t.membership.Digest += hash([]byte(name + "\x00" + rack))
		ranked[[2]string{name, rack}], members[name] = true, true
	}
	if len(roster.Changes) > 0 {
		t.all = newRegistrars(roster)
	}
	for _, change := range slices.Backward(roster.Changes) {
		gate := reach.Gate{Name: change.Name, HostPort: change.Address}
		if !ranked[[2]string{change.Name, change.Rack}] {
			ranked[[2]string{change.Name, change.Rack}] = true
			t.all.add(gate, change.Rack)
		}
		if _, later := t.changes[change.Name]; later {
			continue
		}
		t.changes[change.Name] = change
		if !members[change.Name] {
			t.left[gate] = true
		}
		if atS, known := seenS[change]; known {
			t.seenS[change] = atS
		} else {
			t.undated = append(t.undated, change)
		}
	}
}

// excuses reports whether a census can do without a gate. One that has left without being
// retired has passed on what it knew, or has been silent for longer than any key is kept.
func (t *tenure) excuses(gate reach.Gate) bool { return t.left[gate] && !t.changes[gate.Name].Retired }

func (t *tenure) date(nowS float64) {
	for _, change := range t.undated {
		t.seenS[change], t.latestS = nowS, nowS
	}
	t.undated = nil
}

// seatedS returns, for each of a key's registrars, a time by which it had become one for good.
func (t *tenure) seatedS(nowS float64, key Key, registrars []reach.Gate) []float64 {
	t.date(nowS)
	changedS := math.Inf(-1)
	for _, gate := range t.all.Ranked(key[:], nearRanks) {
		if change, changed := t.changes[gate.Name]; changed {
			changedS = max(changedS, t.seenS[change])
		}
	}
	always := t.all.Of(key)
	seatedS := make([]float64, len(registrars))
	for at, gate := range registrars {
		seatedS[at] = changedS
		_, changed := t.changes[gate.Name]
		// With fewer registrars than there were, a quorum of them need not meet an earlier one.
		if !changed && slices.Contains(always, gate) && len(always) == len(registrars) {
			seatedS[at] = math.Inf(-1)
		}
	}
	return seatedS
}
