package feed

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/plan"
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
