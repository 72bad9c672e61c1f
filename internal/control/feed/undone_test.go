package feed

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// viewAfter is a view of the machine m after so many changes. With no role, m has left the roster. The plan is whole, and
// its first slot is a cordoned machine's that never changes.
func viewAfter(epoch, changes uint64, role ...plan.Role) *View {
	member := func(name string, slot plan.Slot) plan.Member {
		return plan.Member{Gate: plan.Gate{Name: name, Instances: make([]plan.Instance, 1)}, FirstSlot: slot}
	}
	view := &View{Roster: &plan.Roster{Numbering: epoch, Members: []plan.Member{member("other", 0)}}}
	view.Held.Plan = &plan.Plan{
		Version: plan.Version{Epoch: epoch}, Numbering: epoch, Digest: changes << plan.HashBits, Roles: append([]plan.Role{plan.Barred}, role...),
	}
	if len(role) > 0 {
		view.Roster.Members, view.Seat = append(view.Roster.Members, member("m", 1)), plan.Seat{Numbering: epoch, FirstSlot: 1}
	}
	return view
}

// toldAfter is what a node says of machines after some views.
func toldAfter(atGate bool, apartS float64, views ...*View) string {
	var lost undone
	own := witness{unsaved: newSignal()}
	for i, view := range views {
		if atGate {
			lost.seeAtGate(float64(i)*apartS, view, own.last.Load())
			own.see(view, nil)
		} else {
			lost.seeAtRouter(float64(i)*apartS, view)
		}
	}
	lost.changes = 0
	return strings.Join(lost.problems(atGate), "\n")
}

func TestNodesTellOnlyOfCordonsThatARecoveryHasUndone(t *testing.T) {
	cordoned, lost := viewAfter(1, 5, plan.Barred), viewAfter(2, 3, plan.Open)
	for _, atGate := range []bool{true, false} {
		assert.Contains(t, toldAfter(atGate, 1, cordoned, lost), "cordon")
		assert.NotEmpty(t, toldAfter(atGate, 1, cordoned, lost, viewAfter(2, 4, plan.Open)), "after another change")
		assert.NotEmpty(t, toldAfter(atGate, 1, cordoned, lost, viewAfter(3, 2, plan.Open)), "after another recovery")
		assert.NotEmpty(t, toldAfter(atGate, 1, cordoned, viewAfter(2, 3), lost), "it joins after the first plan")
		assert.Empty(t, toldAfter(atGate, undoneToldS+1, cordoned, lost, lost), "long after")
		assert.Empty(t, toldAfter(atGate, 1, cordoned, lost, viewAfter(2, 4, plan.Barred)), "repeated")
		assert.Empty(t, toldAfter(atGate, 1, cordoned, viewAfter(2, 3, plan.Barred), viewAfter(2, 4, plan.Open)), "kept, and then lifted")
		assert.Empty(t, toldAfter(atGate, 1, cordoned, viewAfter(2, 3), viewAfter(2, 5, plan.Open)), "it returns after as many changes")
		assert.Empty(t, toldAfter(atGate, 1, cordoned, viewAfter(2, 5, plan.Open)), "the node was off for those")
		assert.Empty(t, toldAfter(atGate, 1, cordoned, viewAfter(2, 6, plan.Open)), "lifted before the recovery")
		assert.Empty(t, toldAfter(atGate, 1, viewAfter(1, 5, plan.Out), lost), "never cordoned")
	}
	assert.Regexp(t, ": m$", toldAfter(false, 1, &View{Roster: cordoned.Roster, saved: cordoned.Held}, lost), "by a saved plan")
}

func TestNodesTellOfARetirementThatARecoveryHasUndone(t *testing.T) {
	gone, back := viewAfter(1, 5), viewAfter(2, 3, plan.Open)
	assert.NotEmpty(t, toldAfter(true, 1, viewAfter(1, 5, plan.Barred), gone, back))
	assert.Empty(t, toldAfter(true, 1, viewAfter(1, 5, plan.Open), gone, back), "it left by itself")

	assert.Regexp(t, "retirement.*: m$", toldAfter(false, 1, gone, back))
	away := viewAfter(2, 3)
	away.Roster.Absent = []string{"m"}
	assert.Regexp(t, "retirement.*: m$", toldAfter(false, 1, gone, away), "it was retired while it was off")
	assert.Empty(t, toldAfter(false, 1, gone, away, viewAfter(2, 4)), "repeated")
	gone.Roster.Absent = []string{"m"}
	assert.Empty(t, toldAfter(false, 1, gone, back), "it was only off")
}

func TestARouterTellsOfTheUndoneCordonOfAMachineThatWasOff(t *testing.T) {
	off := func(epoch, changes uint64) *View {
		view := viewAfter(epoch, changes)
		view.Roster.Absent = []string{"m"}
		return view
	}
	back := viewAfter(2, 4, plan.Open)
	assert.Regexp(t, "cordons.*: m$", toldAfter(false, 1, viewAfter(1, 5, plan.Barred), off(1, 5), off(1, 5), off(2, 3), back))
	assert.Empty(t, toldAfter(false, 1, viewAfter(1, 5, plan.Barred), off(1, 5), off(2, 3), viewAfter(2, 3, plan.Barred), back), "the backup had it")
	assert.Empty(t, toldAfter(false, 1, viewAfter(1, 5, plan.Open), off(1, 5), off(2, 3), back))
}
