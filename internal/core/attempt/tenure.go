package attempt

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/place"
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
	// past has all of the roster's changes.
	past []plan.Change
	// left has the gates that have left their seats, but for those that a successor of the same name speaks for.
	left map[reach.Gate]plan.Change
	// seenS is when this router first knew of each change, which is later than it happened, and fencedS when it knew it to be fenced.
	seenS, fencedS map[changeID]float64
	// departures has when it first knew that each gate had left, though a recovery has since renumbered that change, or undone it for a moment.
	departures map[reach.Gate]departure
	// undated are the changes that lack one of those times. Those up to the revision fenced are fenced.
	undated []changeID
	fenced  uint64
	latestS float64
	// lostOpen is set while the site may be going on by a roster that no controller or router here has seen.
	lostOpen bool
	// unsealed is the roster's.
	unsealed bool
	awaited  []string
	trust    trust
	members  map[string]*string
	// Gates have refused this roster from firstStaleS to lastStaleS, if those are set.
	firstStaleS, lastStaleS float64
}

type departure struct {
	revision uint64
	seenS    float64
}

// changeID tells a change from others.
type changeID struct {
	name, address string
	revision      uint64
}

func idOf(change plan.Change) changeID { return changeID{change.Name, change.Address, change.Revision} }

// A new roster reaches every router within rosterLagS. A survey asks some gate well within staleS.
const rosterLagS, staleS = 1.0, 10.0

func (t *tenure) heard(nowS float64, p *Poll) {
	if p.stale && p.Claim.Membership == t.membership {
		t.firstStaleS, t.lastStaleS = cmp.Or(t.firstStaleS, nowS), nowS
	}
}

// Outdated reports whether gates refuse the router their votes, because it has missed a change of the roster,
// or nothing shows that its roster is the latest, or it is Upgrading.
func (rt *Router) Outdated(nowS float64) bool {
	t := &rt.tenure
	return t.unsealed || rt.hadGates && rt.Lapsed(nowS) ||
		t.firstStaleS != 0 && nowS > t.firstStaleS+rosterLagS && nowS < t.lastStaleS+staleS*max(rt.ClockScale, 1)
}

func (t *tenure) setRoster(roster *plan.Roster) {
	before := *t
	*t = tenure{
		membership: Membership{
			Numbering: roster.Lineage(), Revision: roster.Revision, Author: roster.Author, Base: roster.Base, Gates: min(len(roster.Members), place.MaxGates),
		},
		changes: map[string]plan.Change{}, left: map[reach.Gate]plan.Change{}, members: roster.Addresses(),
		seenS: map[changeID]float64{}, fencedS: map[changeID]float64{}, past: roster.Changes,
		fenced: roster.Fenced, unsealed: roster.Unsealed, latestS: t.latestS, trust: t.trust,
	}
	ranked := map[[2]string]bool{}
	for i := range roster.Members {
		name, rack := roster.Members[i].Name, roster.Members[i].Labels[plan.RackLabel]
		ranked[[2]string{name, rack}] = true
	}
	ranked[[2]string{}] = true // a change of the arbiters has no gate
	if len(roster.Changes) > 0 {
		t.all = newRegistrars(roster)
	}
	for _, change := range slices.Backward(roster.Changes) {
		gate := reach.Gate{Name: change.Name, HostPort: change.Address}
		t.membership.Changed = max(t.membership.Changed, change.Revision)
		if !ranked[[2]string{change.Name, change.Rack}] {
			ranked[[2]string{change.Name, change.Rack}] = true
			t.all.add(gate, change.Rack)
		}
		_, later := t.changes[change.Name]
		if !later {
			t.changes[change.Name] = change
		}
		member := t.members[change.Name]
		if _, listed := t.left[gate]; !listed && change.Name != "" &&
			(member == nil && !later || !change.IsAt(member) && (change.MayRun() || change.Unpassed != "")) {
			t.left[gate] = change
		}
		t.lostOpen = t.lostOpen || change.LostGates > 0 && change.Revision > t.fenced
		t.keepDates(&before, idOf(change))
	}
	t.departures = map[reach.Gate]departure{}
	for gate, known := range before.departures {
		if _, left := t.left[gate]; (left || t.members[gate.Name] != nil) && before.membership.Numbering == t.membership.Numbering {
			t.departures[gate] = known
		}
	}
	for _, router := range roster.Routers {
		if router.Dismissed != 0 && t.membership.Changed > t.fenced {
			t.awaited = append(t.awaited, router.Name)
		}
	}
}

func (t *tenure) keepDates(before *tenure, id changeID) {
	if atS, known := before.seenS[id]; known {
		t.seenS[id] = atS
	}
	if atS, known := before.fencedS[id]; known {
		t.fencedS[id] = atS
	} else {
		t.undated = append(t.undated, id)
	}
}

// excuses reports whether a census can do without a gate, since it has left and has passed on what it knew, or named the rest.
func (t *tenure) excuses(gate reach.Gate) bool {
	change, left := t.left[gate]
	return left && !change.MayRun()
}

// listDueS is how young a gate's list must be to cover the time before untilS. One that has left learns of no more seals.
func (t *tenure) listDueS(gate reach.Gate, untilS float64) float64 {
	if change, left := t.left[gate]; left {
		if known, found := t.departures[gate]; found && known.revision == change.First {
			untilS = min(untilS, known.seenS)
		}
		return min(untilS, t.seenS[idOf(change)])
	}
	return untilS
}

// awaitsGone reports whether a census needs the word of a gate that has left.
func (t *tenure) awaitsGone() bool {
	for gate := range t.left {
		if !t.excuses(gate) {
			return true
		}
	}
	return false
}

func (t *tenure) date(nowS float64) {
	for _, id := range t.undated {
		if _, seen := t.seenS[id]; !seen {
			t.seenS[id], t.latestS = nowS, nowS
		}
		if id.revision <= t.fenced {
			t.fencedS[id] = nowS
		}
	}
	if len(t.undated) > 0 {
		for gate, change := range t.left {
			if first := cmp.Or(change.First, change.Revision); first != t.departures[gate].revision {
				t.departures[gate] = departure{first, t.seenS[idOf(change)]}
			}
		}
	}
	t.undated = nil
}

// A dating gives a time for a gate's latest change. The empty name stands for the arbiters.
type dating func(name string) float64

// changedS is the dating by which a change had been made. A gate that gives a list after that seals no more by the earlier roster.
func (t *tenure) changedS(name string) float64 {
	if change, changed := t.changes[name]; changed {
		return t.seenS[idOf(change)]
	}
	return math.Inf(-1)
}

// obeyedS is the dating by which no router at all seals by the earlier roster.
func (t *tenure) obeyedS(name string) float64 {
	if change, changed := t.changes[name]; changed {
		return t.obeyedFromS(change)
	}
	return math.Inf(-1)
}

func (t *tenure) obeyedFromS(change plan.Change) float64 {
	if atS, fenced := t.fencedS[idOf(change)]; fenced {
		return atS + plan.TrustS
	}
	return math.MaxFloat64
}

// matters reports whether a seal by the roster before a change may have yet to lapse.
func (t *tenure) matters(nowS float64, change plan.Change) bool {
	return nowS <= t.obeyedFromS(change)+KeepS
}

// leftAs reports whether a gate has lately left or changed under a name, in some way.
func (t *tenure) leftAs(nowS float64, name string, way func(*plan.Change) bool) bool {
	return slices.ContainsFunc(t.past, func(change plan.Change) bool {
		return change.Name == name && !change.Joined && t.matters(nowS, change) && way(&change)
	})
}

// fewestGatesWith returns how few gates the site has lately had, with one of some name among them.
func (t *tenure) fewestGatesWith(nowS float64, name string) int {
	addresses := maps.Clone(t.members)
	fewest := len(addresses)
	for at, change := range slices.Backward(t.past) {
		switch {
		case !t.matters(nowS, change):
			return fewest
		case change.Joined, change.IsAt(addresses[change.Name]): // that one may have had another protocol
			delete(addresses, change.Name)
		case change.Name != "":
			addresses[change.Name] = &change.Address
		}
		if addresses[name] != nil && (at == 0 || t.past[at-1].Revision != change.Revision) {
			fewest = min(fewest, len(addresses))
		}
	}
	return fewest
}

// seatedS returns, for each of a key's voters, a time by which it had become one for good.
func (t *tenure) seatedS(key Key, voters []reach.Gate, dateS dating) []float64 {
	changedS := math.Inf(-1)
	for _, gate := range t.all.Ranked(key[:], nearRanks) {
		changedS = max(changedS, dateS(gate.Name))
	}
	always, gates := t.all.Of(key), len(voters)
	if first := slices.IndexFunc(voters, func(voter reach.Gate) bool { return voter.Arbiter }); first >= 0 {
		gates, changedS = first, max(changedS, dateS(""))
	}
	seatedS := make([]float64, len(voters))
	for at, gate := range voters {
		seatedS[at] = changedS
		// With fewer registrars than there were, a quorum of them need not meet an earlier one.
		if slices.Contains(always, gate) && len(always) == gates {
			seatedS[at] = dateS(gate.Name)
		}
	}
	return seatedS
}

// inEveryQuorumS returns the time from which some voters have had a member in each of a key's quorums, though it has fewer registrars now.
func (t *tenure) inEveryQuorumS(key Key, voted, arbiters []reach.Gate, dateS dating) float64 {
	always, fromS := t.all.Of(key), math.Inf(-1)
	if len(always) == 2 {
		always = append(always, arbiters...)
	}
	if !isQuorum(always, func(at int) bool { return slices.Contains(voted, always[at]) }) {
		return math.Inf(1)
	}
	for _, voter := range voted {
		if voter.Arbiter {
			fromS = max(fromS, dateS(""))
		} else if slices.Contains(always, voter) {
			fromS = max(fromS, dateS(voter.Name))
		}
	}
	return fromS
}
