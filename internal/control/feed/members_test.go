package feed

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

func TestARosterListsWhoHasJoinedOrLeftUntilThatIsOld(t *testing.T) {
	m := openMembers()
	m.retired = func(name string) bool { return name == "a" }
	m.unpassed = func(name string) string { return name + "'s" }
	m.inherit(packRoster(plan.Roster{Numbering: 1}.Join(plan.Gate{Name: "a"}, plan.Gate{Name: "b"}, plan.Gate{Name: "c"})))
	sent := func(nowS float64) []plan.Change {
		m.settle(nowS)
		roster, err := unpackRoster(m.next.Load().bytes)
		require.NoError(t, err)
		return roster.Changes
	}
	assert.Len(t, sent(0), 3)
	assert.Len(t, sent(plan.SettleS-1), 3)
	assert.Empty(t, sent(plan.SettleS))

	m.revise(func(name string) bool { return name != "c" }, 1)
	left := sent(1000)
	require.Len(t, left, 2)
	for _, change := range left {
		assert.Equal(t, change.Name == "a", change.Retired, change.Name)
		assert.Equal(t, change.Name == "b", change.Unpassed == "b's", change.Name)
	}
	assert.Empty(t, sent(1000+plan.SettleS))
}

func TestALeaderThatStartsFromAnOldRosterRegainsWhatRoutersHad(t *testing.T) {
	s := newSite(t)
	old := plan.Roster{Numbering: 1}.Join(plan.Gate{Name: "stays"}, plan.Gate{Name: "retired"})
	later := old.Retire("retired").Join(plan.Gate{Name: "joined"})
	holds := func(h *holder, roster plan.Roster) {
		h.change(func(view *View) bool {
			view.setRoster(packRoster(roster))
			return true
		})
	}
	root := s.hub("root")
	holds(root.holder, old)
	options := s.options(pki.Router, "router", root)
	options.About = func() report.About { return report.About{Config: "same"} }
	router, _ := s.router(options)
	holds(router.holder, later)
	s.lead(root, 1)
	s.eventually("gates would vote for it", func() bool { return router.View().Roster.Revision > later.Revision })

	roster, changes := router.View().Roster, map[string]plan.Change{}
	for _, change := range roster.Changes {
		changes[change.Name] = change
	}
	require.Len(t, roster.Members, 1)
	assert.Equal(t, "stays", roster.Members[0].Name)
	assert.True(t, changes["retired"].Retired)
	assert.Contains(t, changes, "joined")
	assert.Nil(t, router.View().later)
}

func TestAJoinIsDoubtedForAsLongAsMostEarlierGatesAreSilent(t *testing.T) {
	m, heard := openMembers(), map[string]bool{"c": true, "x": true, "y": true}
	m.heard = func(gate string) bool { return heard[gate] }
	m.inherit(packRoster(plan.Roster{Numbering: 1}.Join(plan.Gate{Name: "a"}, plan.Gate{Name: "b"}, plan.Gate{Name: "c"})))
	doubted := func(nowS float64) (names []string) {
		m.revise(nil, 1)
		m.settle(nowS)
		for _, change := range m.next.Load().Changes {
			if change.Doubted {
				names = append(names, change.Name)
			}
		}
		return names
	}
	for boot, name := range []string{"x", "y"} {
		m.declare([]declared{{Gate: plan.Gate{Name: name}, Boot: uint64(boot)}})
		doubted(0)
	}
	assert.Equal(t, []string{"x", "y"}, doubted(10*plan.SettleS))
	heard["a"] = true
	assert.Empty(t, doubted(11*plan.SettleS))
	assert.Len(t, m.next.Load().Changes, 2, "their time begins now")
	doubted(12 * plan.SettleS)
	assert.Empty(t, m.next.Load().Changes)
}

func TestGatesThatOnlyALostRosterHadAreMembersAgain(t *testing.T) {
	old := plan.Roster{Numbering: 1}.Join(declaration(t, "a", 1))
	later := old.Join(declaration(t, "b", 1)).Join(declaration(t, "c", 2)).Join(plan.Gate{Name: "unusable"})
	lost, m := old.Lacks(&later), openMembers()
	moved := declaration(t, "b", 1)
	moved.Address = "elsewhere:1"
	m.inherit(packRoster(old.Join(moved)))
	m.regain(lost, func(string) bool { return false })
	roster, err := unpackRoster(m.next.Load().bytes)
	require.NoError(t, err)
	require.Len(t, roster.Members, 3)
	assert.Equal(t, declaration(t, "c", 2), roster.member("c").Gate, "it may be voting beyond a split")
	assert.Equal(t, moved.Address, roster.address("b"))
}

// split is a leader of gates that have long been members, and of which it has heard none.
type split struct {
	*Lead
	boot uint64
}

func newSplit(t *testing.T, names ...string) *split {
	t.Helper()
	var gates []plan.Gate
	for _, name := range names {
		gates = append(gates, plan.Gate{Name: name, Address: name + ":1"})
	}
	s := &split{Lead: newSite(t).leadOfSilentGates(gates...)}
	roster := s.members.next.Load()
	s.members.next.Store(packRoster(roster.Settle(roster.Revision)))
	return s
}

// runs has a new process hold a gate's name and declare itself, and go on reporting.
func (s *split) runs(name, address string) {
	s.boot++
	s.names.holders[nodeName{name: name}] = &process{boot: s.boot, address: address, heardAtS: s.sinceS + 3600, heldS: vacantS}
	s.members.declare([]declared{{Gate: plan.Gate{Name: name, Address: address}, Boot: s.boot}})
}

// guarded reports whether the leader comes to rest with the gates that it had, or with a change of them in doubt.
func (s *split) guarded() bool {
	for range 3 {
		s.members.revise(func(name string) bool { return s.names.departed(s.hub.Clock.NowS(), s.sinceS, name) }, 1)
	}
	changes := s.members.next.Load().Changes
	return len(changes) == 0 || slices.ContainsFunc(changes, func(change plan.Change) bool { return change.Doubted })
}

func TestAReplacementUnderASilentGatesNameIsDoubtedInASplit(t *testing.T) {
	s := newSplit(t, "a", "b", "c")
	s.runs("c", "c:1")
	s.runs("a", "elsewhere:1")
	assert.True(t, s.guarded())
	assert.Equal(t, "elsewhere:1", s.members.next.Load().address("a"))
	s.runs("b", "another:1")
	assert.False(t, s.guarded(), "gates that have all been replaced must come to serve keys")
}

func TestEveryChangeOfTheGatesInASplitIsGuarded(t *testing.T) {
	for id, strike := range map[string]func(t *testing.T) *split{
		"X1401": func(t *testing.T) *split { // most gates are cut off just as one joins
			t.Helper()
			s := newSplit(t, "a", "b", "c")
			for _, name := range []string{"a", "b", "c", "new"} {
				s.runs(name, name+":1")
			}
			s.members.revise(nil, 1)
			for _, name := range []string{"a", "b"} {
				s.names.holders[nodeName{name: name}].heardAtS = s.sinceS
			}
			return s
		},
		"X1901": func(t *testing.T) *split { // every gate beyond it is replaced under its name
			t.Helper()
			s := newSplit(t, "a")
			s.runs("a", "elsewhere:1")
			return s
		},
		"X1903": func(t *testing.T) *split { // every gate beyond it is draining
			t.Helper()
			s := newSplit(t, "a")
			s.names.holders[nodeName{name: "a"}] = &process{heardAtS: s.sinceS, about: report.About{Enrolled: true, Stopping: true, Answers: 1}}
			s.runs("new", "new:1")
			return s
		},
	} {
		t.Run(id, func(t *testing.T) {
			s := strike(t)
			knownbug.Expect(t, id, func(t knownbug.T) { assert.True(t, s.guarded()) })
		})
	}
}
