package feed

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A recovered ledger cannot know what it has lost. So each node compares its plans from before and after a recovery, and
// status passes on what they find.

// undoneToldS is how long after a recovery a node tells of what it dropped. The operator may not want that back.
const undoneToldS = 3600.0

// footing is how a machine stands in a plan. The zero value is that of one which is not listed.
type footing uint8

const (
	unlisted footing = iota
	barred
	// enrolled, certified and absent machines may serve. Only retirement takes the last two off the roster.
	enrolled
	certified
	absent
)

// footings are by the machines' names. A gate knows only itself, under the empty name.
type footings func() map[string]footing

// undone is what recoveries have dropped, as far as one node can tell. It is safe for concurrent use.
type undone struct {
	mu sync.Mutex
	// last and before are the plan and the footings from the node's last view.
	last   *plan.Plan
	before footings
	// roster is that view's, on a router. leftBarred has the machines that were barred when they left it.
	roster     *plan.Roster
	leftBarred map[string]bool

	// first is the first plan after the last recovery, which came at sinceS. changes counts those that the plan before it had.
	first   *plan.Plan
	sinceS  float64
	changes uint64
	// awaited were barred before that recovery, and have yet to be listed again.
	awaited map[string]bool
	// found has the footing that each machine has lost.
	found map[string]footing
	told  []string
}

func (v *View) footings() map[string]footing {
	roles, all := v.lastPlan().Roles, make(map[string]footing, len(v.Roster.Members))
	for _, name := range v.Roster.Absent {
		all[name] = absent
	}
	for i := range v.Roster.Members {
		switch member := &v.Roster.Members[i]; {
		case len(member.Instances) > 0 && int(member.FirstSlot) < len(roles) && roles[member.FirstSlot] == plan.Barred:
			all[member.Name] = barred
		case member.EnrolledBy != "":
			all[member.Name] = enrolled
		default:
			all[member.Name] = certified
		}
	}
	return all
}

// lastPlan may be from a router's disk, or nil.
func (v *View) lastPlan() *plan.Plan { return cmp.Or(v.Held.Plan, v.saved.Plan) }

// seeAtRouter takes each of a router's views. It returns the machines that this one is the first to show as undone.
func (u *undone) seeAtRouter(nowS float64, view *View) []string {
	next := view.lastPlan()
	if next == nil || view.Roster == nil || view.Roster.Numbering != next.Numbering || view.whole != nil && view.confirmedRoster() == nil {
		return nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	found := u.see(nowS, next, view.footings)
	if u.roster != view.Roster && u.before != nil {
		u.noteLeavers(view.footings())
	}
	u.last, u.before, u.roster = next, view.footings, view.Roster
	return found
}

// noteLeavers takes the footings under a new roster. Plans say nothing of a machine that has left.
func (u *undone) noteLeavers(now map[string]footing) {
	for name, was := range u.before() {
		if was == barred {
			u.leftBarred = with(u.leftBarred, name, true)
		}
	}
	maps.DeleteFunc(u.leftBarred, func(name string, _ bool) bool { return now[name] != absent })
}

// seeAtGate is seeAtRouter for a gate, which may know the plan before this one only from its disk.
func (u *undone) seeAtGate(nowS float64, view *View, last *witnessed) []string {
	if view.Held.Plan == nil || last == nil {
		return nil
	}
	own := func(listed, keptOut bool) footings {
		return func() map[string]footing {
			if keptOut {
				return map[string]footing{"": barred}
			} else if listed {
				return map[string]footing{"": enrolled}
			}
			return nil
		}
	}
	role, seated := view.ownRole()
	u.mu.Lock()
	defer u.mu.Unlock()
	u.last, u.before = last.plan(), own(true, last.KeptOut)
	return u.see(nowS, view.Held.Plan, own(seated, seated && role == plan.Barred))
}

func (u *undone) see(nowS float64, next *plan.Plan, current footings) (fresh []string) {
	if u.first != nil && nowS-u.sinceS > undoneToldS {
		u.first, u.changes, u.found, u.told = nil, 0, nil, nil
	}
	recovered := u.last != nil && next.Version.Epoch > u.last.Version.Epoch && next.History().Lacks(u.last.History())
	if !recovered && (u.first == nil || len(u.awaited)+len(u.found) == 0) {
		return nil
	}
	now := current()
	if recovered {
		fresh = u.begin(nowS, next, now)
	}
	// Once an operator has made up for the dropped changes, a machine that returns may well have been uncordoned.
	madeUp := next.History().Changes >= u.changes
	for name := range u.awaited {
		if !madeUp && (now[name] == unlisted || now[name] == absent) {
			continue
		}
		delete(u.awaited, name)
		if !madeUp && now[name] != barred {
			u.found[name], fresh = barred, append(fresh, name)
		}
	}
	u.told = u.told[:0]
	for name := range u.found {
		if now[name] == barred {
			delete(u.found, name)
		} else if now[name] != unlisted {
			u.told = append(u.told, name)
		}
	}
	slices.Sort(fresh)
	return fresh
}

// begin takes the first plan after a recovery, and returns the machines that it brings back from retirement.
func (u *undone) begin(nowS float64, first *plan.Plan, now map[string]footing) (returned []string) {
	u.first, u.sinceS, u.changes = first, nowS, max(u.changes, u.last.History().Changes)
	if u.found == nil { // An earlier recovery's are still undone.
		u.found = map[string]footing{}
	}
	u.awaited = map[string]bool{}
	before := u.before()
	for name, was := range before {
		if was == barred || u.leftBarred[name] {
			u.awaited[name] = true
		}
	}
	for name, is := range now {
		if before[name] == unlisted && (is == certified || is == absent) {
			u.found[name], returned = unlisted, append(returned, name)
		}
	}
	return returned
}

// problems are for status, which puts the node's name before each.
func (u *undone) problems(atGate bool) (problems []string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if atGate {
		if len(u.told) > 0 {
			return []string{"a recovery undid its cordon or retirement, so it serves until that is repeated"}
		}
		return nil
	}
	if u.first != nil && u.last.History().Changes < u.changes {
		problems = append(problems, fmt.Sprintf("a recovery dropped the last %d commands, releases, cordons, uncordons and retirements: repeat those that still hold",
			u.changes-u.first.History().Changes))
	}
	if names := u.names(barred); names != "" {
		problems = append(problems, "a recovery undid cordons, so these machines serve until those are repeated: "+names)
	}
	if names := u.names(unlisted); names != "" {
		problems = append(problems, "a recovery lists machines that were not listed before it, so repeat any retirement of these: "+names)
	}
	return problems
}

// names lists the first few machines that have lost a footing.
func (u *undone) names(lost footing) string {
	const most = 8
	names := slices.DeleteFunc(slices.Sorted(slices.Values(u.told)), func(name string) bool { return u.found[name] != lost })
	if len(names) > most {
		names = append(names[:most], fmt.Sprintf("and %d more in this router's log", len(names)-most))
	}
	return strings.Join(names, ", ")
}
