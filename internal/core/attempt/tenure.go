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
	// newcomers are the joins of new names that it saw as they happened: it had a fresh plan at followedS, with members that lacked them.
	newcomers map[plan.Change]bool
	members   map[string]bool
	followedS float64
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
	before := *t
	seenS := t.seenS
	*t = tenure{
		membership: Membership{Numbering: roster.Numbering, Revision: roster.Revision}, latestS: t.latestS,
		changes: map[string]plan.Change{}, left: map[reach.Gate]bool{}, seenS: map[plan.Change]float64{},
		newcomers: map[plan.Change]bool{}, members: map[string]bool{}, followedS: t.followedS,
	}
	ranked := map[[2]string]bool{}
	members := t.members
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
			t.seenS[change], t.newcomers[change] = atS, before.newcomers[change]
		} else {
			_, listed := before.changes[change.Name]
			t.newcomers[change] = !before.members[change.Name] && !listed && before.firstStaleS == 0
			t.undated = append(t.undated, change)
		}
	}
}

// excuses reports whether a census can do without a gate. One that has left without being
// retired has passed on what it knew or named the rest, or has been silent for longer than any key is kept.
func (t *tenure) excuses(gate reach.Gate) bool {
	change := t.changes[gate.Name]
	return t.left[gate] && !change.Retired && change.Unpassed != AnyUnpassed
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
		t.newcomers[change] = t.newcomers[change] && nowS < t.followedS+rosterLagS
	}
	t.undated = nil
}

// changedS returns a time by which a gate's latest change had taken effect. The empty name stands for the arbiters.
func (t *tenure) changedS(nowS float64, name string) float64 {
	switch change, changed := t.changes[name]; {
	case !changed:
		return math.Inf(-1)
	case change.Doubted:
		return nowS
	default:
		return t.seenS[change]
	}
}

// seatedS returns, for each of a key's voters, a time by which it had become one for good.
func (t *tenure) seatedS(nowS float64, key Key, voters []reach.Gate) []float64 {
	t.date(nowS)
	changedS := math.Inf(-1)
	for _, gate := range t.all.Ranked(key[:], nearRanks) {
		changedS = max(changedS, t.changedS(nowS, gate.Name))
	}
	always, gates := t.all.Of(key), len(voters)
	if first := slices.IndexFunc(voters, func(voter reach.Gate) bool { return voter.Arbiter }); first >= 0 {
		gates, changedS = first, max(changedS, t.changedS(nowS, ""))
	}
	seatedS := make([]float64, len(voters))
	for at, gate := range voters {
		seatedS[at] = changedS
		// With fewer registrars than there were, a quorum of them need not meet an earlier one.
		if slices.Contains(always, gate) && len(always) == gates {
			seatedS[at] = t.changedS(nowS, gate.Name)
		}
	}
	return seatedS
}

// inEveryQuorumS returns the time from which some voters have had a member in each of a key's quorums, though it has fewer registrars now.
func (t *tenure) inEveryQuorumS(nowS float64, key Key, voted, arbiters []reach.Gate) float64 {
	always, fromS := t.all.Of(key), math.Inf(-1)
	if len(always) == 2 {
		always = append(always, arbiters...)
	}
	if !isQuorum(always, func(at int) bool { return slices.Contains(voted, always[at]) }) {
		return math.Inf(1)
	}
	for _, voter := range voted {
		if voter.Arbiter {
			fromS = max(fromS, t.changedS(nowS, ""))
		} else if slices.Contains(always, voter) {
			fromS = max(fromS, t.changedS(nowS, voter.Name))
		}
	}
	return fromS
}
