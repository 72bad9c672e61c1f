package campus_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/campus"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

func rosterOf(count int, revision func(int) string) plan.Roster {
	gates := make([]plan.Gate, count)
	for at := range gates {
		gates[at] = plan.Gate{Name: fmt.Sprint("gate-", at), Instances: []plan.Instance{{Pool: "large", Revision: revision(at)}}}
	}
	return plan.Roster{}.Join(gates...)
}

func names(members []*plan.Member) map[string]bool {
	set := map[string]bool{}
	for _, member := range members {
		set[member.Name] = true
	}
	return set
}

func TestAWindowChangesLittleWhenGatesLeave(t *testing.T) {
	roster := rosterOf(12_000, func(int) string { return "" })
	before := campus.NewIndex(&roster).Window(7)
	require.Len(t, names(before), campus.WindowGates)
	after := names(campus.NewIndex(new(roster.Leave(before[0].Name, before[500].Name))).Window(7))
	assert.Len(t, after, campus.WindowGates)
	assert.Len(t, slices.DeleteFunc(before, func(member *plan.Member) bool { return after[member.Name] }), 2)
}

func TestEveryWindowHasSomeOfEachRevisionAndStaysBounded(t *testing.T) {
	index := campus.NewIndex(new(rosterOf(12_000, func(at int) string { return fmt.Sprint(min(at, 5) == 5, min(at, 45) == 45) })))
	for salt := range uint64(20) {
		counts := map[string]int{}
		for _, member := range index.Window(salt) {
			counts[member.Instances[0].Revision]++
		}
		assert.Equal(t, 5, counts["false false"])
		assert.Equal(t, 16, counts["true false"])
	}
	unalike := campus.NewIndex(new(rosterOf(12_000, func(at int) string { return fmt.Sprint(at) })))
	assert.Len(t, names(unalike.Window(1)), 2*campus.WindowGates)
}

func TestSurplusLinksAreTheLongestIdle(t *testing.T) {
	surplus := func(count int, idleS func(int) float64) []campus.Dialled {
		links := make([]campus.Dialled, count)
		for at := range links {
			links[at] = campus.Dialled{Gate: reach.Gate{Name: fmt.Sprint(at)}, IdleS: idleS(at)}
		}
		return campus.Surplus(links, campus.MostDialled)
	}
	assert.Len(t, surplus(200, func(at int) float64 { return float64(at) }), 100)
	over := surplus(campus.MostDialled+1, func(at int) float64 { return float64(at) / 1000 })
	assert.Equal(t, []campus.Dialled{{Gate: reach.Gate{Name: "8000"}, IdleS: 8}}, over)
	assert.Empty(t, surplus(campus.MostDialled+1, func(int) float64 { return 0 }), "all are in use")
}
