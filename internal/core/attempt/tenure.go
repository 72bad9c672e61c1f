package attempt

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// A gate knows of a key's claims only for as long as it has been the key's registrar. The roster lists who has lately joined or
// left. A gate that would be a registrar even if all of those were members has been one since it joined.

// tenure is what a router knows of the roster's recent past.
type tenure struct {
	membership Membership
	// all ranks the members together with the gates that have left. It is empty if nothing has changed.
	all Registrars
	// changes has the latest change of each gate, by name.
	changes map[string]plan.Change
	// changedRevision is that of the last of them.
	changedRevision uint64
	left            map[reach.Gate]bool
	// seenS is when this router first knew of each change, which is later than it happened. undated are those that it has just been given.
	seenS   map[plan.Change]float64
	undated []plan.Change
	latestS float64
	// Gates have refused this roster from firstStaleS to lastStaleS, if those are set.
	firstStaleS, lastStaleS float64
}

// A new roster reaches every router within rosterLagS. A survey asks some gate well within staleS.
const rosterLagS, staleS = 1.0, 10.0

func (t *tenure) heard(nowS float64, p *Poll) {
	if p.stale && p.Claim.Membership == t.membership {
		t.firstStaleS, t.lastStaleS = cmp.Or(t.firstStaleS, nowS), nowS
	}
}

// Outdated reports whether gates refuse the router their votes, because it has missed a change of the roster.
func (rt *Router) Outdated(nowS float64) bool {
	t := &rt.tenure
	return t.firstStaleS != 0 && nowS > t.firstStaleS+rosterLagS && nowS < t.lastStaleS+staleS*max(rt.ClockScale, 1)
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
	for _, arbiter := range roster.Arbiters {
		t.membership.Digest += hash([]byte(arbiter.Name))
	}
	ranked[[2]string{}], members[""] = true, true // a change of the arbiters has no gate
	if len(roster.Changes) > 0 {
		t.all = newRegistrars(roster)
	}
	for _, change := range slices.Backward(roster.Changes) {
		gate := reach.Gate{Name: change.Name, HostPort: change.Address}
		t.changedRevision = max(t.changedRevision, change.Revision)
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
// retired has passed on what it knew or named the rest, or has been silent for longer than any key is kept.
func (t *tenure) excuses(gate reach.Gate) bool {
	change := t.changes[gate.Name]
	return t.left[gate] && !change.Retired && change.Unpassed != anyUnpassed
}

// listDueS is how young a gate's list must be to cover the time before untilS. One that has left learns of no more seals.
func (t *tenure) listDueS(gate reach.Gate, untilS float64) float64 {
	if leftS, dated := t.seenS[t.changes[gate.Name]]; dated && t.left[gate] {
		return min(untilS, leftS)
	}
	return untilS
}

func (t *tenure) awaitsRetired() bool {
	for gate := range t.left {
		if !t.excuses(gate) {
			return true
		}
	}
	return false
}

func (t *tenure) date(nowS float64) {
	for _, change := range t.undated {
		t.seenS[change], t.latestS = nowS, nowS
	}
	t.undated = nil
}

// seatedS returns, for each of a key's voters, a time by which it had become one for good.
func (t *tenure) seatedS(nowS float64, key Key, voters []reach.Gate) []float64 {
	t.date(nowS)
	changedS := math.Inf(-1)
	for _, gate := range t.all.Ranked(key[:], nearRanks) {
		if change, changed := t.changes[gate.Name]; changed {
			changedS = max(changedS, t.seenS[change])
		}
	}
	always, gates := t.all.Of(key), len(voters)
	if first := slices.IndexFunc(voters, func(voter reach.Gate) bool { return voter.Arbiter }); first >= 0 {
		gates = first
	}
	arbitersChange, arbitersChanged := t.changes[""]
	if arbitersChanged && gates < len(voters) {
		changedS = max(changedS, t.seenS[arbitersChange])
	}
	seatedS := make([]float64, len(voters))
	for at, gate := range voters {
		seatedS[at] = changedS
		// With fewer registrars than there were, a quorum of them need not meet an earlier one.
		if !slices.Contains(always, gate) || len(always) != gates {
			continue
		}
		seatedS[at] = math.Inf(-1)
		if change, changed := t.changes[gate.Name]; changed {
			seatedS[at] = t.seenS[change]
		}
	}
	return seatedS
}

// inEveryQuorum reports whether some voters have a member in every quorum that a key has lately had, though it has fewer registrars now.
func (t *tenure) inEveryQuorum(key Key, voted, arbiters []reach.Gate) bool {
	always := t.all.Of(key)
	if len(always) == 2 {
		always = append(always, arbiters...)
	}
	return isQuorum(always, func(at int) bool {
		name := always[at].Name
		if always[at].Arbiter {
			name = ""
		}
		_, changed := t.changes[name]
		return !changed && slices.Contains(voted, always[at])
	})
}
