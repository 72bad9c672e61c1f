package attempt

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/place"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// One rule covers every change of the roster. A router uses a roster for plan.TrustS after it was shown to be the latest: by a
// leader's plan or, if the roster lists this very run of it, by most of its gates. A change is fenced once the roster before it can be shown
// so no more: half of its gates know a later one or have stopped, or all of its routers have a later one.
// Only then does the change's time begin. Until that is over, a proof includes the earlier registrars, by a census.

// Trust says when a leader last had the router's roster, which is -Inf if none has, and whether that roster lists this run of it.
func (rt *Router) Trust(ledS float64, listed bool) {
	rt.tenure.trust = trust{set: true, listed: listed, ledS: ledS}
}

// trust is what the shell has said of the roster. A lab that never changes its gates does not say.
type trust struct {
	set, listed bool
	ledS        float64
}

// ledAgeS is for a Claim.
func (t *trust) ledAgeS(nowS float64) float64 {
	if !t.set || nowS > t.ledS+plan.TrustS {
		return 0
	}
	return max(nowS-t.ledS, math.SmallestNonzeroFloat32)
}

// word is what a gate said of a revision of the roster, when it was asked at atS.
type word struct {
	revision uint64
	atS      float64
	latest   bool
}

// Lapsed reports whether the site may have gone on with other registrars than those of the router's roster.
func (rt *Router) Lapsed(nowS float64) bool {
	t := &rt.tenure
	if t.lostOpen || !t.trust.set || nowS < t.trust.ledS+plan.TrustS {
		return t.lostOpen
	}
	vouching := 0
	for _, word := range rt.census.words {
		if word.latest && nowS < word.atS+plan.TrustS {
			vouching++
		}
	}
	return !t.trust.listed && !rt.hasPass(nowS) || 2*vouching <= len(rt.Registrars.gates)
}

// freshWordS is how often a word on the roster is renewed.
const freshWordS = plan.TrustS / 4

// wordIsDue reports whether a gate has yet to be told of the roster, or its word on it will soon be needed.
func (rt *Router) wordIsDue(nowS float64, last word) bool {
	const againS = 1.0
	switch t := &rt.tenure; {
	case !t.trust.set:
		return false
	case last.revision != t.membership.Revision, last.atS <= rt.passport.signedS:
		return true
	case !last.latest, rt.needsPass(nowS):
		return nowS > last.atS+againS
	default:
		return nowS > max(t.trust.ledS, last.atS)+freshWordS
	}
}

// Upgrading reports whether it refuses callers' keys because nodes of 0.4.0 may be answering keys.
func (rt *Router) Upgrading() bool { return rt.tenure.unsealed }

// AwaitedRouters names the silent routers that may be using an earlier roster, if a change waits for them.
func (rt *Router) AwaitedRouters() []string { return rt.tenure.awaited }

// Stopped is the revision of a process that will never use or vouch for a roster again.
const Stopped = math.MaxUint64

// Hearsay is what a leader has been told.
type Hearsay interface {
	// GateHas and RouterHas return the latest revision of the roster that a node has said that it knows, or 0, or Stopped.
	GateHas(name, address string) uint64
	RouterHas(plan.Router) uint64
	// GateWill returns the last word of a gate that has been replaced under its name, or nil.
	GateWill(name, address string) *plan.Will
	// GateMemory returns what a gate last said of its memory, and whether that was Whole. It is empty if the gate has not been heard.
	GateMemory(name, address string) (memory plan.Memory, whole bool)
	// RouterReminded returns what it last said of Router.Reminded.
	RouterReminded(plan.Router) uint64
	// RouterHeir returns the run that has every seal which one that has stopped had won.
	RouterHeir(plan.Router) (heir plan.Router, found bool)
}

// Fence moves a roster's Fenced as far as it can go, renews its origins, and takes out the routers that no longer matter.
// If nothing changes, it returns the same roster.
func Fence(roster plan.Roster, heard Hearsay) plan.Roster {
	before := roster
	routersHave, reminded := uint64(Stopped), uint64(Stopped)
	for _, router := range roster.Routers {
		routersHave, reminded = min(routersHave, heard.RouterHas(router)), min(reminded, heard.RouterReminded(router))
	}
	roster.Changes = slices.Clone(roster.Changes)
	for at := range roster.Changes {
		change := &roster.Changes[at]
		if !change.Unheard {
			continue
		}
		if will := heard.GateWill(change.Name, change.Address); will != nil {
			change.Unheard, change.Will = false, *will
		} else if roster.Forgot == 0 && change.Revision <= reminded {
			change.Unheard = false
		}
	}
	for at, change := range roster.Changes {
		if change.Revision <= roster.Fenced {
			continue
		}
		if change.Revision > routersHave && !halfKnow(&roster, roster.Changes[at:], change.Revision, heard) {
			break
		}
		roster.Fenced = change.Revision
	}
	forgets := false
	open := slices.ContainsFunc(roster.Changes, func(change plan.Change) bool { return change.Revision > roster.Fenced || change.Unheard })
	roster.Routers = slices.DeleteFunc(slices.Clone(roster.Routers), func(router plan.Router) bool {
		goes := heard.RouterHas(router) == Stopped || !open && router.Dismissed != 0 && halfKnow(&roster, nil, router.Dismissed, heard)
		if goes {
			heir, found := heard.RouterHeir(router)
			forgets = forgets || !found || !before.Lists(heir)
		}
		return goes
	})
	renewed := renewOrigins(&roster, heard)
	if !renewed && roster.Fenced == before.Fenced && len(roster.Routers) == len(before.Routers) && slices.Equal(roster.Changes, before.Changes) {
		return before
	}
	if roster.Revision++; forgets {
		roster.Forgot = roster.Revision
	}
	return roster
}

// halfKnow reports whether at least half of the gates from before a roster's last changes know a revision, or have stopped.
func halfKnow(roster *plan.Roster, last []plan.Change, revision uint64, heard Hearsay) bool {
	knows, lostGates := make(map[string]bool, len(roster.Members)), 0
	for i := range roster.Members {
		member := &roster.Members[i]
		knows[member.Name] = heard.GateHas(member.Name, member.Address) >= revision
	}
	addresses := roster.Addresses()
	for _, change := range slices.Backward(last) {
		switch {
		case change.Name == "" && change.Revision == revision:
			lostGates = max(lostGates, change.LostGates)
		case change.Name == "":
		case change.Joined:
			delete(knows, change.Name)
			delete(addresses, change.Name)
		case !change.IsAt(addresses[change.Name]):
			knows[change.Name] = !change.MayRun() || heard.GateHas(change.Name, change.Address) >= revision
			addresses[change.Name] = &change.Address
		}
	}
	names := slices.Collect(maps.Keys(knows))
	if len(names) > place.MaxGates {
		slices.SortFunc(names, byRank)
		names = names[:place.MaxGates]
	}
	gates := max(len(names), lostGates)
	return 2*len(slices.DeleteFunc(names, func(name string) bool { return !knows[name] })) >= gates
}

// byRank orders gates' names so that the first place.MaxGates are those that can be registrars.
func byRank(a, b string) int { return cmp.Compare(hash([]byte(a)), hash([]byte(b))) }
