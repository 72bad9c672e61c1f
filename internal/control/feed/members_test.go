package feed

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

func TestARosterListsWhoHasJoinedOrLeftUntilThatIsOld(t *testing.T) {
	m := openMembers()
	m.retired = func(name string) bool { return name == "a" }
	m.will = func(name string) (plan.Will, bool) { return plan.Will{Unpassed: name + "'s"}, name == "b" }
	m.fence = func(r plan.Roster) plan.Roster { return attempt.Fence(r, hearsay{names: newNames(), roster: &r}) }
	m.inherit(packRoster(plan.Roster{Numbering: 1}.Join(plan.Gate{Name: "a"}, plan.Gate{Name: "b"}, plan.Gate{Name: "c"})))
	sent := func(nowS float64) []plan.Change {
		m.revise(nil, 1)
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

func TestALeaderRegainsARosterThatItsOwnRevisionsHavePassed(t *testing.T) {
	s := newSite(t)
	old := plan.Roster{Numbering: 1, Author: 1}.Join(declaration(t, "a", 1))
	later, root := old.Join(declaration(t, "b", 1)), s.hub("root")
	holds := func(h *holder, roster plan.Roster) {
		h.change(func(view *View) bool {
			view.setRoster(packRoster(roster))
			return true
		})
	}
	holds(root.holder, old)
	root.Arbitration.Arbiters = []plan.Arbiter{{Name: "recovered"}}
	s.lead(root, 1)
	s.eventually("it has used the lost number", func() bool { return root.View().Roster.Revision >= later.Revision })

	options := s.options(pki.Router, "router", root)
	options.About = func() report.About { return report.About{Config: "same"} }
	router := NewRouter(options, func(float64) report.Router { return report.Router{} })
	holds(router.holder, later)
	s.start(router.Run)
	s.eventually("it has the gate that may be voting beyond a split", func() bool {
		view := router.View()
		return view.Roster.Author != later.Author && view.roster.member("b") != nil && view.later == nil
	})
}

func TestALeaderHearsOfALostRosterFromAGateWhateverItsNumber(t *testing.T) {
	s := newSplit(t, "a")
	lost := plan.Edition{Lineage: 1, Revision: s.members.next.Load().Revision + 1, Author: 2, Gates: 3}
	s.runs("new", "new:1")
	require.True(t, s.guarded())
	require.GreaterOrEqual(t, s.members.next.Load().Revision, lost.Revision)
	s.runs("a", "a:1").about.Roster = lost
	assert.Zero(t, hearsay{names: s.names, roster: s.members.next.Load().Roster}.GateHas("a", "a:1"), "it knows none of this leader's changes")
	byGates, _ := s.names.ahead(0, s.members.next.Load().Roster)
	require.NotNil(t, byGates)
	s.members.regain(byGates, s.names)
	assert.False(t, s.members.next.Load().Misses(lost))
	assert.True(t, s.guarded(), "two of its three gates may be going on")
}

func TestAGateThatALaterLeaderRetiredDoesNotComeBackWithABackup(t *testing.T) {
	backup, m := plan.Roster{Numbering: 1, Author: 1}.Join(declaration(t, "a", 1), declaration(t, "b", 1)), openMembers()
	later := backup.By(2).Retire("b")
	m.author = 3
	m.inherit(packRoster(backup))
	m.regain(backup.Lacks(&later), newNames())
	assert.Nil(t, m.next.Load().member("b"))
	assert.False(t, m.next.Load().Misses(later.Edition()))
}

func TestALeaderRegainsARosterFromWhichItsPredecessorsHadParted(t *testing.T) {
	s := newSplit(t, "a")
	inherited := s.members.next.Load().By(1)
	lost := &plan.Lost{Lineage: 1, Revision: inherited.Revision + 1, Author: 2}
	inherited.Revision += 5
	s.members.next.Store(packRoster(inherited))
	s.names.holders[nodeName{name: "near", router: true}].about.Lost = lost
	require.Equal(t, lost, s.names.lost(&inherited))
	s.members.regain(lost, s.names)
	roster := s.members.next.Load().Roster
	assert.Equal(t, s.members.author, roster.Author)
	assert.False(t, roster.Misses(lost.Edition()))
	assert.False(t, roster.Misses(inherited.Edition()))
	assert.Nil(t, s.names.lost(roster), "the router's word would hide another's of a lower number")
}

func TestGatesThatOnlyALostRosterHadAreMembersAgain(t *testing.T) {
	old := plan.Roster{Numbering: 1}.Join(declaration(t, "a", 1))
	later := old.Join(declaration(t, "b", 1)).Join(declaration(t, "c", 2)).Join(plan.Gate{Name: "unusable"})
	lost, m := old.Lacks(&later), openMembers()
	moved := declaration(t, "b", 1)
	moved.Address = "elsewhere:1"
	m.inherit(packRoster(old.Join(moved)))
	m.regain(lost, newNames())
	roster, err := unpackRoster(m.next.Load().bytes)
	require.NoError(t, err)
	require.Len(t, roster.Members, 3)
	assert.Equal(t, declaration(t, "c", 2), roster.member("c").Gate, "it may be voting beyond a split")
	assert.Equal(t, moved.Address, roster.address("b"))
}

func TestEveryGateOfALargeLostRosterIsAMemberAgain(t *testing.T) {
	old := plan.Roster{Numbering: 1}.Join(declaration(t, "a", 1))
	later, m := old.Join(declaration(t, "b", 400), declaration(t, "c", 400), declaration(t, "d", 400)), openMembers()
	m.inherit(packRoster(old))
	m.regain(old.Lacks(&later), newNames())
	roster, err := unpackRoster(m.next.Load().bytes)
	require.NoError(t, err)
	assert.Len(t, roster.Members, 4)
	assert.Less(t, roster.SlotCount, 600, "the report stays small")
}

// split is a leader of gates and two routers that have long been in its roster. It has heard none of them.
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
	roster := s.members.next.Load().Settle(1)
	roster.Routers = []plan.Router{{Name: "near", Boot: 1}, {Name: "far", Boot: 1}}
	s.members.next.Store(packRoster(roster))
	s.routes("near")
	return s
}

// runs has a new process hold a gate's name and declare itself, and go on reporting.
func (s *split) runs(name, address string) *process {
	s.boot++
	p := &process{boot: s.boot, address: address, heardAtS: s.sinceS + 3600, heldS: vacantS}
	s.names.holders[nodeName{name: name}] = p
	s.members.declare([]declared{{Gate: plan.Gate{Name: name, Address: address}, Boot: s.boot}})
	return p
}

func (s *split) routes(name string) {
	s.names.holders[nodeName{name: name, router: true}] = &process{boot: 1, heardAtS: s.sinceS + 3600, about: report.About{Roster: plan.Edition{Lineage: 1}}}
}

// guarded lets the leader come to rest, as the nodes that report hear of each roster, and reports whether a change is still not fenced.
func (s *split) guarded() bool {
	for at := range 5 {
		s.members.revise(func(name string) bool { return s.names.departed(s.hub.Clock.NowS(), s.sinceS, name) }, 1)
		for _, p := range s.names.holders {
			if p.heardAtS > s.sinceS {
				p.about.Roster = plan.Edition{Lineage: 1, Revision: s.members.next.Load().Revision}
			}
		}
		s.members.settle(float64(at))
	}
	roster := s.members.next.Load()
	return slices.ContainsFunc(roster.Changes, func(change plan.Change) bool { return change.Revision > roster.Fenced })
}

func TestEveryChangeOfTheGatesInASplitIsGuarded(t *testing.T) {
	for name, strike := range map[string]func(t *testing.T) *split{
		"most gates are cut off just as one joins": func(t *testing.T) *split {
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
		"every gate beyond it is replaced under its name": func(t *testing.T) *split {
			t.Helper()
			s := newSplit(t, "a")
			s.runs("a", "elsewhere:1")
			return s
		},
		"every gate beyond it is draining": func(t *testing.T) *split {
			t.Helper()
			s := newSplit(t, "a")
			last := report.About{Enrolled: true, Stopping: true, Answers: 1, Unpassed: plan.AnyUnpassed}
			s.names.holders[nodeName{name: "a"}] = &process{address: "a:1", heardAtS: s.sinceS, about: last}
			s.runs("new", "new:1")
			return s
		},
		"the gates beyond it are retired": func(t *testing.T) *split {
			t.Helper()
			s := newSplit(t, "a", "b", "c")
			s.runs("c", "c:1")
			s.Retire(retirements("a", "b"))
			return s
		},
		"only a gate knows of a larger roster": func(t *testing.T) *split {
			t.Helper()
			s := newSplit(t, "a")
			s.runs("a", "a:1").about.Roster = plan.Edition{Lineage: 1, Revision: 50, Gates: 3}
			lost, _ := s.names.ahead(0, s.members.next.Load().Roster)
			s.members.regain(lost, s.names)
			require.Greater(t, s.members.next.Load().Revision, uint64(50))
			return s
		},
	} {
		for how, end := range map[string]func(*split){
			"heard":   func(s *split) { s.routes("far") },
			"retired": func(s *split) { s.Retire(append(slices.Clone(s.retired), retirements("far")...)) },
		} {
			t.Run(name+", until the far router is "+how, func(t *testing.T) {
				s := strike(t)
				require.True(t, s.guarded())
				for at := range 3 {
					s.members.settle(float64(at) * 10 * plan.SettleS)
				}
				require.True(t, s.guarded(), "no time ends it")
				end(s)
				assert.False(t, s.guarded(), "no router is left to use the earlier roster")
			})
		}
	}
}

func TestAChangeIsFencedThoughARouterIsSilent(t *testing.T) {
	for name, strike := range map[string]func(s *split){
		"half of the gates know of it": func(s *split) {
			s.runs("a", "a:1")
			s.runs("new", "new:1")
		},
		"a gate has moved with its diary": func(s *split) { s.runs("a", "elsewhere:1").about.Vacated = "a:1" },
		"a gate has moved after it handed over": func(s *split) {
			s.names.holders[nodeName{name: "a"}] = &process{address: "a:1", about: report.About{Stopping: true}}
			s.names.hear(3600, &envelope{Name: "a", Address: "elsewhere:1", Boot: 7}, nil)
			s.names.holders[nodeName{name: "a"}].heldS = vacantS
			s.members.declare([]declared{{Gate: plan.Gate{Name: "a", Address: "elsewhere:1"}, Boot: 7}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSplit(t, "a", "b")
			strike(s)
			assert.False(t, s.guarded())
			changes := s.members.next.Load().Changes
			require.Len(t, changes, 1)
			assert.False(t, changes[0].MayRun())
		})
	}
}

func TestARouterTrustsOnlyALeadersPlanForItsOwnRoster(t *testing.T) {
	view, roster := View{}, packRoster(plan.Roster{Numbering: 1})
	planned := func(atS float64, version plan.Version, named *packedRoster) float64 {
		signed := &sealed{outline: &outline{}, plan: &plan.Plan{Version: version}}
		signed.Roster = named.digest
		view.setPlan(signed, atS)
		ledS, _ := view.Trust()
		return ledS
	}
	view.setRoster(roster)
	assert.InDelta(t, 1, planned(1, plan.Version{Seq: 1}, roster), 0)
	assert.InDelta(t, 1, planned(2, plan.Version{Seq: 1, Interim: 1}, roster), 0)
	assert.InDelta(t, 1, planned(3, plan.Version{Seq: 2}, packRoster(roster.Join(plan.Gate{Name: "a"}))), 0)
}

func TestAGateThatResignedWithSealsAndHasMovedLeavesThemInTheRoster(t *testing.T) {
	s := newSplit(t, "a")
	s.names.holders[nodeName{name: "a"}] = &process{address: "a:1", about: report.About{Stopping: true, Unpassed: "00000001"}}
	s.names.hear(3600, &envelope{Name: "a", Address: "elsewhere:1", Boot: 7}, nil)
	s.names.holders[nodeName{name: "a"}].heldS = vacantS
	s.members.declare([]declared{{Gate: plan.Gate{Name: "a", Address: "elsewhere:1"}, Boot: 7}})
	assert.False(t, s.guarded())
	change := s.members.next.Load().Changes[0]
	assert.False(t, change.MayRun())
	assert.Equal(t, "00000001", change.Unpassed)
}

func TestAGatesLastWordIsVoidOnceAnotherProcessIsHeardAtItsAddress(t *testing.T) {
	s := newSplit(t, "a")
	s.names.holders[nodeName{name: "a"}] = &process{address: "a:1", about: report.About{Stopping: true}}
	require.False(t, s.names.hear(vacantS/2, &envelope{Name: "a", Address: "a:1", Boot: 6}, nil), "it is cut off before it can take the name")
	s.names.hear(3600, &envelope{Name: "a", Address: "elsewhere:1", Boot: 7}, nil)
	s.names.holders[nodeName{name: "a"}].heldS = vacantS
	s.members.declare([]declared{{Gate: plan.Gate{Name: "a", Address: "elsewhere:1"}, Boot: 7}})
	assert.True(t, s.guarded())
}

func TestAGateThatResignedBeforeItWasRetiredIsKnownToHaveStopped(t *testing.T) {
	s := newSplit(t, "a")
	s.names.holders[nodeName{name: "a"}] = &process{address: "a:1", heardAtS: s.sinceS, about: report.About{Stopping: true}}
	s.Retire(retirements("a"))
	assert.False(t, s.guarded())
	assert.Empty(t, s.members.next.Load().Members)
}
