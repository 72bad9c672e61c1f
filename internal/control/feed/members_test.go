package feed

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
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
