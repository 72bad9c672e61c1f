package attempt

import (
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// A census finds a seal only if one of its holders still has it. A gate whose memory does not go back to the process that joined the roster
// may have lost some, with its disk or its power. If every holder of a seal may have, then no census is proof until that has lapsed.

// MayHaveLostSeals reports whether every holder of some seal may have lost it.
func (rt *Router) MayHaveLostSeals(nowS float64) bool {
	return rt.mayLackSeals(nowS, func(arbiter reach.Gate, sinceS float64) bool {
		list, known := rt.census.lists[arbiter]
		return known && list.atS >= sinceS
	})
}

// mayLackSeals counts an arbiter as a holder only if the router has heard what it had at some time. A census does not wait for them all.
func (rt *Router) mayLackSeals(nowS float64, heard func(arbiter reach.Gate, sinceS float64) bool) bool {
	t := &rt.tenure
	lost := rt.amnesiacs(nowS)
	if len(lost) != 1 {
		return len(lost) > 1
	}
	leftToIt := func(change plan.Change) bool {
		return change.Name != "" && change.Name != lost[0] && !change.Joined && t.matters(nowS, change) && mayHaveLeftOnlyTo(change.Will, lost[0])
	}
	gates, arbiters, doubtful := t.fewestGatesWith(nowS, lost[0]), len(rt.Registrars.arbiters), 0
	for _, arbiter := range rt.Registrars.arbiters {
		// Nothing shows whether a young one is new.
		if start, known := rt.census.starts[arbiter]; known && nowS <= start.byS+KeepS || !heard(arbiter, max(rt.census.startedS, t.latestS)) {
			doubtful++
		}
	}
	return slices.ContainsFunc(t.past, leftToIt) || gates == 1 || gates == 2 && (arbiters == 0 || 2*doubtful > arbiters)
}

// amnesiacs names the gates that may have lost a seal which has yet to lapse.
func (rt *Router) amnesiacs(nowS float64) (names []string) {
	t := &rt.tenure
	for gate, start := range rt.census.starts {
		origin, member := rt.Registrars.origins[gate]
		// A census does not wait for one that has left, if another has taken its name on its host.
		replaced := func(change *plan.Change) bool {
			return change.MayRun() && change.IsAt(&gate.HostPort) && !start.memory.Has(change.Origin)
		}
		switch {
		case nowS > start.byS+KeepS, gate.Arbiter:
		case member && !start.memory.Has(origin), t.leftAs(nowS, gate.Name, replaced):
			names = append(names, gate.Name)
		}
	}
	for at, change := range t.past {
		// Nor does it once that other has left too.
		hidden := change.MayRun() && slices.ContainsFunc(t.past[at+1:], func(later plan.Change) bool {
			return later.Name == change.Name && !later.Joined && later.IsAt(&change.Address) && later.Origin != change.Origin
		})
		if (hidden || change.Began != "" && !change.Began.Has(change.Origin)) && t.matters(nowS, change) && !slices.Contains(names, change.Name) {
			names = append(names, change.Name)
		}
	}
	return names
}

// renewOrigins takes away signs of a loss that has lapsed or never was, and reports whether there were any.
// A gate that has come back with all that it had gets its earlier Origin again, so that it is not taken for another once it has left.
func renewOrigins(roster *plan.Roster, heard Hearsay) (renewed bool) {
	unheard := map[string]*plan.Change{}
	for at := range roster.Changes {
		if change := &roster.Changes[at]; change.MayRun() {
			unheard[change.Name] = change
		}
	}
	for at, member := range roster.Members {
		memory, whole := heard.GateMemory(member.Name, member.Address)
		origin := member.Origin
		switch earlier := unheard[member.Name]; {
		case memory == "":
		case !memory.Has(origin):
			if whole {
				origin = memory.Last()
			}
		case earlier != nil && earlier.IsAt(&member.Address) && memory.Has(earlier.Origin):
			origin = earlier.Origin
		}
		if origin != member.Origin {
			if !renewed {
				roster.Members, renewed = slices.Clone(roster.Members), true
			}
			roster.Members[at].Origin = origin
		}
	}
	return renewed
}

// mayHaveLost also holds for a key whose seal a gate took with it as it left. One that has come back may have lost that since.
func (rt *Router) mayHaveLost(nowS float64, registrars, census *Poll) bool {
	key := registrars.Claim.Key
	heard := func(arbiter reach.Gate, sinceS float64) bool {
		return registrars.hasVoteOf(arbiter) || census.hasVoteOf(arbiter) || !rt.census.mayKnow(arbiter, key, sinceS) || rt.cleared(registrars)
	}
	mark := PackUnpassed([]Key{key})
	return rt.mayLackSeals(nowS, heard) || slices.ContainsFunc(rt.tenure.past, func(change plan.Change) bool {
		return rt.tenure.matters(nowS, change) && strings.Contains(change.Unpassed, mark)
	})
}
