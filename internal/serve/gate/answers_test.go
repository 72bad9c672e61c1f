package gate

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

func answersWithOverflow(bytes int) *answers {
	return newAnswers(0, budget.New(runCopies*bytes, func() int { return sharingTenants }))
}

func TestATenantsKeptAnswersPushOutOnlyItsOwn(t *testing.T) {
	kept := answersWithOverflow(0)
	keep := func(id wire.RunID, key wire.Key, bytes int) {
		r := &run{id: id, key: key, keptBytes: bytes}
		kept.add(r)
		kept.keep(0, r)
		assert.LessOrEqual(t, kept.bytes(), kept.limitBytes)
	}
	modest, greedy := gatelink.NewKey("modest", "k").WithPrivate(true), gatelink.NewKey("greedy", "k").WithPrivate(true)
	keep(0, modest, kept.limitBytes/10)
	for id := range wire.RunID(100) {
		keep(1+id, greedy, kept.limitBytes/20)
	}
	assert.NotNil(t, kept.find(0, modest), "the oldest of all")
	assert.Nil(t, kept.find(80, greedy))
	assert.NotNil(t, kept.find(90, greedy))
	kept.expire(wire.KeepS + 1)
	assert.Zero(t, kept.bytes())
	assert.Empty(t, kept.byID)
}

// The first reader of an answer's end may come long after it. Its key's record would otherwise outlast the text, and fail every repeat.
func TestAnAnswerIsKeptFromWhenItWasLastRead(t *testing.T) {
	kept, key := answersWithOverflow(0), gatelink.NewKey("tenant", "k")
	for id := range wire.RunID(2) {
		r := &run{id: id, key: key}
		kept.add(r)
		kept.keep(float64(id), r)
	}
	kept.prolong(100, kept.find(0, key))
	kept.expire(99 + wire.KeepS)
	assert.NotNil(t, kept.find(0, key))
	assert.Nil(t, kept.find(1, key))
	kept.expire(101 + wire.KeepS)
	assert.Zero(t, kept.bytes())
}

func TestAnAnswerThatIsTooLargeToKeepPushesOutNoOther(t *testing.T) {
	kept, key := answersWithOverflow(0), gatelink.NewKey("tenant", "small")
	assert.True(t, kept.takeOver(&run{id: 1, key: key}, 1, 1))
	large := &run{id: 2, key: gatelink.NewKey("tenant", "large"), keptBytes: kept.limitBytes}
	assert.False(t, kept.takeOver(large, 1, 2))
	assert.NotNil(t, kept.find(1, key))
}

// A gate that was retired and uncordoned still has what it passed on.
func TestAnAnswerThatComesBackCountsItsCopies(t *testing.T) {
	kept, key := answersWithOverflow(0), gatelink.NewKey("tenant", "k")
	for _, copies := range []uint8{1, 3} {
		assert.True(t, kept.takeOver(&run{id: 1, key: key}, copies, 1))
		assert.Equal(t, copies, kept.close(false)[0].copies)
		kept.reopen()
	}
}

// A gate cannot tell which of a key's runs is the one in its record.
func TestEveryWholeRunOfACallersKeyIsPassedOn(t *testing.T) {
	kept, key := answersWithOverflow(0), wire.Key{1}
	for _, r := range []*run{{id: 1, key: key}, {id: 2, key: key, failure: &gatelink.Failure{}}, {id: 3, key: key.WithPrivate(true)}} {
		kept.add(r)
		kept.keep(0, r)
	}
	assert.True(t, kept.takeOver(&run{id: 4, key: key}, 1, wire.KeepS))
	var passed []wire.RunID
	for _, finished := range kept.close(false) {
		passed = append(passed, finished.run.id)
	}
	assert.ElementsMatch(t, []wire.RunID{1, 4}, passed)
}

func TestOnlyAYoungGateMayHaveLostARun(t *testing.T) {
	kept := answersWithOverflow(0)
	own := kept.newID()
	assert.Equal(t, wire.Void, kept.fateOfUnknown(1, own))
	assert.Equal(t, wire.Lost, kept.fateOfUnknown(1, own+1))
	assert.Equal(t, wire.Void, kept.fateOfUnknown(wire.KeepS+1, own+1))
}

func (a *answers) keepNew(nowS float64, key wire.Key, bytes int) *run {
	r := &run{id: a.newID(), key: key, keptBytes: bytes}
	a.add(r)
	a.keep(nowS, r)
	return r
}

func TestAnAnswerIsKeptWhileItHasAReader(t *testing.T) {
	kept := answersWithOverflow(0)
	r := kept.keepNew(0, wire.Key{1}, 0)
	kept.countReaders(r, 1)
	kept.expire(10 * wire.KeepS)
	assert.NotNil(t, kept.find(r.id, r.key))
	kept.countReaders(r, -1)
	kept.expire(11*wire.KeepS + 1)
	assert.Zero(t, kept.bytes())
}

func TestACallersAnswerDoesNotAgeWhileItsRecordDoesNot(t *testing.T) {
	const outageS = 600
	kept := answersWithOverflow(0)
	callers, private := kept.keepNew(0, wire.Key{1}, 0), kept.keepNew(0, wire.Key{1}.WithPrivate(true), 0)
	kept.followTable(10, false)
	kept.followTable(10+outageS, true)
	kept.expire(outageS + wire.KeepS - 1)
	assert.NotNil(t, kept.find(callers.id, callers.key))
	assert.Nil(t, kept.find(private.id, private.key))
	assert.InDelta(t, wire.KeepS-10, kept.leftS(10+outageS, &kept.close(false)[0]), 0.001)
	kept.expire(outageS + wire.KeepS + 1)
	assert.Zero(t, kept.bytes())
}

func TestAGateRefusesNewKeysBeforeItWouldDropACallersAnswer(t *testing.T) {
	kept, greedy := answersWithOverflow(0), wire.Proposal{Key: gatelink.NewKey("greedy", "k")}
	var promised []*run
	for kept.admits(&greedy, 0) && len(promised) < 100 {
		promised = append(promised, kept.keepNew(0, greedy.Key, kept.limitBytes/20))
		kept.keepNew(0, greedy.Key.WithPrivate(true), kept.limitBytes/5)
	}
	assert.Len(t, promised, 15)
	for _, r := range promised {
		assert.NotNil(t, kept.find(r.id, r.key))
	}
	assert.True(t, kept.admits(&wire.Proposal{Key: gatelink.NewKey("modest", "k")}, 0))
	assert.True(t, kept.admits(&wire.Proposal{Key: greedy.Key.WithPrivate(true)}, 0))
	greedy.Recovery = true
	assert.True(t, kept.admits(&greedy, 0))
	assert.False(t, kept.admits(&wire.Proposal{FirmBytes: 1 << 20}, kept.limitBytes/2), "a large request would take their room")
}

func TestCallersAnswersThatEndTogetherAreAllKept(t *testing.T) {
	kept, proposal := answersWithOverflow(0), wire.Proposal{Key: wire.Key{1}}
	admitted := 0
	for ; admitted < 10 && kept.admits(&proposal, 0); admitted++ {
		kept.add(&run{id: wire.RunID(admitted), key: proposal.Key, keptBytes: kept.limitBytes / 8})
	}
	for id := range wire.RunID(admitted) {
		kept.keep(0, kept.find(id, proposal.Key))
	}
	for id := range wire.RunID(admitted) {
		assert.NotNil(t, kept.find(id, proposal.Key))
	}
}

func TestAnswersThatOverflowAreChargedUntilTheyExpire(t *testing.T) {
	m := newMemory(512 << 20)
	kept := newAnswers(0, m.owed)
	kept.limitBytes = 32 << 20
	greedy, modest := wire.Proposal{Key: gatelink.NewKey("greedy", "k")}, wire.Proposal{Key: gatelink.NewKey("modest", "k")}
	all := []*run{kept.keepNew(0, modest.Key, 0), kept.keepNew(0, greedy.Key, 40<<20), kept.keepNew(0, greedy.Key, 31<<20)}
	assert.Greater(t, m.owed.Used(), runCopies*71<<20)
	assert.False(t, kept.admits(&greedy, 0))
	assert.True(t, kept.admits(&modest, 0), "another tenant keeps its room")

	for greedy.Recovery = true; kept.admits(&greedy, 0) && len(all) < 1000; {
		all = append(all, kept.keepNew(0, greedy.Key, 1<<20))
	}
	assert.Less(t, kept.bytes(), 130<<20, "moved answers cannot fill the gate")
	assert.True(t, kept.admits(&wire.Proposal{}, 0))
	kept.makeRoom(0)
	for _, r := range all {
		assert.NotNil(t, kept.find(r.id, r.key))
	}
	kept.expire(wire.KeepS + 1)
	assert.Zero(t, m.owed.Used()+kept.bytes())
}

func TestAGateInheritsAnswersThatOverflowWhileItHasMemory(t *testing.T) {
	kept, key := answersWithOverflow(100<<20), wire.Key{1}
	kept.limitBytes = 32 << 20
	assert.True(t, kept.takeOver(&run{id: 1, key: key, keptBytes: 40 << 20}, 1, 1))
	assert.False(t, kept.takeOver(&run{id: 2, key: key, keptBytes: 40 << 20}, 1, 1))
	assert.NotNil(t, kept.find(1, key))
}

func TestAFullGateInheritsAnothersAnswersAndDropsNone(t *testing.T) {
	kept, key := answersWithOverflow(0), wire.Key{1}
	var all []*run
	for kept.admits(&wire.Proposal{Key: key}, 0) {
		all = append(all, kept.keepNew(0, key, kept.limitBytes/20))
	}
	own := len(all)
	for len(all) < 100 {
		r := &run{id: kept.newID(), key: key, keptBytes: kept.limitBytes / 20}
		if !kept.takeOver(r, 1, 1) {
			break
		}
		all = append(all, r)
	}
	assert.GreaterOrEqual(t, len(all), 2*own)
	assert.LessOrEqual(t, kept.bytes(), 2*kept.limitBytes)
	for _, r := range all {
		assert.NotNil(t, kept.find(r.id, key))
	}
}

func TestNewTenantsPushOutNoCallersAnswer(t *testing.T) {
	kept := answersWithOverflow(64 << 20)
	first := kept.keepNew(0, gatelink.NewKey("shop", "k"), 2<<20)
	for tenant := range 1000 {
		if next := (wire.Proposal{Key: gatelink.NewKey(strconv.Itoa(tenant), "k")}); kept.admits(&next, 0) {
			kept.keepNew(0, next.Key, 1<<20)
		}
	}
	assert.NotNil(t, kept.find(first.id, first.key))
	assert.Less(t, kept.bytes(), kept.limitBytes+66<<20)
}

func TestOneTenantsOverflowShutsOutNoOther(t *testing.T) {
	kept := answersWithOverflow(64 << 20)
	kept.limitBytes = 64 << 20
	greedy, modest := wire.Proposal{Key: gatelink.NewKey("greedy", "k")}, wire.Proposal{Key: gatelink.NewKey("modest", "k")}
	for range 100 {
		kept.keepNew(0, greedy.Key, 2<<20)
	}
	burstBytes := kept.bytes()
	greedy.Recovery = true
	assert.False(t, kept.admits(&greedy, 0))
	admitted := 0
	for ; admitted < 100 && kept.admits(&modest, 0); admitted++ {
		kept.keepNew(0, modest.Key, 1<<10)
	}
	assert.Equal(t, 100, admitted)

	for tenant := range 1000 {
		if next := (wire.Proposal{Key: gatelink.NewKey(strconv.Itoa(tenant), "k")}); kept.admits(&next, 0) {
			kept.keepNew(0, next.Key, 1<<20)
		}
	}
	assert.Less(t, kept.bytes(), burstBytes+34<<20, "others have the rest of the store, and a quarter of the overflow's limit")
	kept.expire(wire.KeepS + 1)
	assert.True(t, kept.admits(&greedy, 0))
}

func TestAGatewaysTenantsShutOutNoOtherKeyAndNoAnswerThatMoves(t *testing.T) {
	kept := answersWithOverflow(64 << 20)
	ofTenant := func(number int) *wire.Proposal {
		return &wire.Proposal{Key: gatelink.NewKey(strconv.Itoa(number), "k"), Gateway: 7}
	}
	fill := func(from int, moves bool) {
		for number := from; number < from+1000; number++ {
			next := ofTenant(number)
			if next.Recovery = moves; kept.admits(next, 0) {
				r := &run{id: kept.newID(), key: next.Key, keptBytes: 1 << 20, kept: keeping{account: accountOf(next)}}
				kept.add(r)
				kept.keep(0, r)
			}
		}
	}
	fill(0, false)
	late := ofTenant(5000)
	assert.False(t, kept.admits(late, 0))
	late.Recovery = true
	assert.True(t, kept.admits(late, 0), "an accepted answer of the gateway's own")
	fill(1000, true)
	assert.Less(t, kept.bytes(), kept.limitBytes+98<<20, "made-up moves are bounded too")
	assert.True(t, kept.admits(&wire.Proposal{Key: gatelink.NewKey("shop", "k")}, 0))
}
