package keytable

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func keyOf(n int) (key Key) {
	binary.LittleEndian.PutUint64(key[:], uint64(n))
	return key
}

func opened() *Table {
	t := New()
	t.Open()
	return t
}

func (t *Table) do(op Op) Outcome { return t.Apply(&op).Outcome }

func (t *Table) pass(seconds int) {
	for range seconds {
		t.Tick()
	}
}

func TestOnlyTheCurrentRunFinishes(t *testing.T) {
	table := opened()
	first := Op{Verb: Claim, Run: 1, Place: "a", Digest: 7}
	require.Equal(t, Done, table.do(first))
	assert.Equal(t, Done, table.do(first), "a repeat")
	assert.Equal(t, Result{Outcome: Held, Record: Record{Run: 1, Place: "a", Digest: 7, Turn: 1}}, table.Apply(&Op{Verb: Claim, Run: 2}))

	move := Op{Verb: Move, From: 1, Run: 2, Place: "b"}
	require.Equal(t, Done, table.do(move))
	assert.Equal(t, Result{Outcome: Done, Record: Record{Run: 2, Place: "b", Digest: 7, Turn: 2}}, table.Apply(&move), "a repeat")
	assert.Equal(t, Held, table.do(Op{Verb: Move, From: 1, Run: 3}))
	assert.Equal(t, Held, table.do(Op{Verb: Finish, Run: 1}))
	assert.Equal(t, Done, table.do(Op{Verb: Finish, Run: 2}))
	assert.Equal(t, Held, table.do(Op{Verb: Move, From: 2, Run: 3}))
	assert.Equal(t, Held, table.do(Op{Verb: Release, Run: 2}))
}

func TestALaterTryReplacesOnlyWhatItsOwnCallFinished(t *testing.T) {
	for name, c := range map[string]struct {
		finishers []Try
		want      Outcome
	}{
		"its earlier try":  {[]Try{{5, 1}}, Done},
		"the same try":     {[]Try{{5, 2}, {5, 1}}, Held},
		"another call":     {[]Try{{6, 1}}, Held},
		"another call too": {[]Try{{5, 1}, {6, 1}, {5, 1}}, Held},
		"an unnamed call":  {[]Try{{}, {5, 1}}, Held},
	} {
		table := opened()
		table.do(Op{Verb: Claim, Run: 1})
		for _, try := range c.finishers {
			require.Equal(t, Done, table.do(Op{Verb: Finish, Run: 1, Try: try}))
		}
		assert.Equal(t, c.want, table.do(Op{Verb: Move, From: 1, Run: 2, Try: Try{5, 2}}), name)
	}
}

func TestRecordsLapse(t *testing.T) {
	claim, finish := Op{Verb: Claim, Run: 1, Place: "a"}, Op{Verb: Finish, Run: 1}
	for name, c := range map[string]struct {
		first  []Op
		later  Op
		lastsS int
	}{
		"a repeated claim":             {nil, claim, LeaseS - 50},
		"a renewal":                    {nil, Op{Verb: Renew, Run: 1}, LeaseS},
		"a move":                       {nil, Op{Verb: Move, From: 1, Run: 2}, LeaseS},
		"a finish":                     {nil, finish, KeepS},
		"a renewal after the end":      {[]Op{finish}, Op{Verb: Renew, Run: 1}, KeepS - 50},
		"an end that nobody confirmed": {[]Op{finish}, finish, KeepS},
		"a reader that is slow":        {[]Op{finish, {Verb: Confirm, Run: 1}}, Op{Verb: Keep, Run: 1}, KeepS},
		"a replay":                     {[]Op{finish, {Verb: Confirm, Run: 1}}, finish, KeepS - 50},
	} {
		table := opened()
		for _, op := range append([]Op{claim}, c.first...) {
			table.do(op)
		}
		table.pass(50)
		require.Equal(t, Done, table.do(c.later), name)
		table.pass(c.lastsS)
		assert.Equal(t, Done, table.do(Op{Verb: Lookup}), name)
		table.Tick()
		assert.Equal(t, Absent, table.do(finish), name)
		assert.Empty(t, table.tenants, name)
		assert.Empty(t, table.places.index, name)
	}
}

func TestABlankTableWaitsForOldKeysToLapse(t *testing.T) {
	table := New()
	table.pass(KeepS)
	assert.Equal(t, Result{Outcome: Closed, OpensInS: 1}, table.Apply(&Op{Verb: Claim, Run: 1}))
	table.Tick()
	assert.Equal(t, Done, table.do(Op{Verb: Claim, Run: 1}))
}

func TestALateRelocateDoesNotPointBack(t *testing.T) {
	table := opened()
	table.do(Op{Verb: Claim, Run: 1, Place: "a"})
	table.do(Op{Verb: Relocate, Run: 1, Place: "c", Copies: 2})
	assert.Equal(t, Place("c"), table.Apply(&Op{Verb: Relocate, Run: 1, Place: "b", Copies: 1}).Record.Place)
}

func TestARenewOrAFinishRelocatesOnlyItsOwnRun(t *testing.T) {
	table := opened()
	table.do(Op{Verb: Claim, Run: 1, Place: "peer"})
	assert.Equal(t, Place("peer"), table.Apply(&Op{Verb: Finish, Run: 2, Place: "other", Copies: 2}).Record.Place)
	assert.Equal(t, Place("its gate"), table.Apply(&Op{Verb: Renew, Run: 1, Place: "its gate", Copies: 1}).Record.Place)
	table.do(Op{Verb: Finish, Run: 1, Place: "home", Copies: 2})
	assert.Equal(t, Place("home"), table.Apply(&Op{Verb: Renew, Run: 1, Place: "its gate", Copies: 1}).Record.Place)
}

func TestReleaseFreesTheKeyForAnotherBody(t *testing.T) {
	table := opened()
	table.do(Op{Verb: Claim, Run: 1, Digest: 1})
	assert.Equal(t, Held, table.do(Op{Verb: Release, Run: 2}))
	assert.Equal(t, Done, table.do(Op{Verb: Release, Run: 1}))
	assert.Equal(t, Done, table.do(Op{Verb: Claim, Run: 2, Digest: 2}))
}

func TestOneTenantCannotFillTheTable(t *testing.T) {
	table, keys := opened(), 0
	table.SetCapacity(900)
	fill := func(tenant uint64) (taken int) {
		for keys++; table.do(Op{Verb: Claim, Key: keyOf(keys), Run: 1, Tenant: tenant}) == Done; keys++ {
			taken++
		}
		return taken
	}
	assert.Equal(t, 800, fill(1))
	assert.Equal(t, 89, fill(2))
	for tenant := range uint64(20) {
		fill(tenant)
	}
	assert.Equal(t, 900, table.Len())
	assert.Equal(t, Done, table.do(Op{Verb: Finish, Key: keyOf(1), Run: 1}), "a full table still ends answers")
}

func TestInvalidOpsChangeNothing(t *testing.T) {
	table := opened()
	for _, op := range []Op{{Verb: Claim}, {Verb: verbs, Run: 1}, {Verb: Claim, Run: 1, Place: Place(strings.Repeat("x", MaxPlaceBytes+1))}} {
		assert.Equal(t, Invalid, table.do(op))
	}
	assert.Zero(t, table.Len())
}
