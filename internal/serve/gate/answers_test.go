package gate

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

func TestATenantsKeptAnswersPushOutOnlyItsOwn(t *testing.T) {
	kept := newAnswers()
	keep := func(id attempt.RunID, key attempt.Key, bytes int) {
		r := &run{id: id, key: key, keptBytes: bytes}
		kept.add(r)
		kept.keep(0, r)
		assert.LessOrEqual(t, kept.bytes(), kept.limitBytes)
	}
	modest, greedy := gatelink.NewKey("modest", "k"), gatelink.NewKey("greedy", "k")
	keep(0, modest, kept.limitBytes/10)
	for id := range attempt.RunID(100) {
		keep(1+id, greedy, kept.limitBytes/20)
	}
	assert.NotNil(t, kept.find(0, modest), "the oldest of all")
	assert.Nil(t, kept.find(80, greedy))
	assert.NotNil(t, kept.find(90, greedy))
	kept.expire(attempt.KeepS + 1)
	assert.Zero(t, kept.bytes())
	assert.Empty(t, kept.byID)
}

// The first reader of an answer's end may come long after it. Its seal would otherwise outlast the text, and fail every repeat.
func TestAnAnswerIsKeptForAsLongAsItsSeal(t *testing.T) {
	kept, key := newAnswers(), gatelink.NewKey("tenant", "k")
	for id := range attempt.RunID(2) {
		r := &run{id: id, key: key}
		kept.add(r)
		kept.keep(float64(id), r)
	}
	kept.Prolong(key, 0, 100+attempt.KeepS)
	kept.Prolong(key, 0, 50)
	kept.expire(99 + attempt.KeepS)
	assert.NotNil(t, kept.find(0, key))
	assert.Nil(t, kept.find(1, key))
	kept.expire(101 + attempt.KeepS)
	assert.Zero(t, kept.bytes())
}

func TestAnAnswerThatIsTooLargeToKeepPushesOutNoOther(t *testing.T) {
	kept, key := newAnswers(), gatelink.NewKey("tenant", "small")
	assert.True(t, kept.inherit(&run{id: 1, key: key}, attempt.Pointer{Run: 1}, 1))
	large := &run{id: 2, key: gatelink.NewKey("tenant", "large"), keptBytes: kept.limitBytes}
	assert.False(t, kept.inherit(large, attempt.Pointer{Run: 2}, 2))
	assert.NotNil(t, kept.find(1, key))
}

// A gate that was retired and uncordoned still has what it passed on.
func TestAnAnswerThatComesBackCountsItsMoves(t *testing.T) {
	kept, key := newAnswers(), gatelink.NewKey("tenant", "k")
	for _, moves := range []int{1, 3} {
		assert.True(t, kept.inherit(&run{id: 1, key: key}, attempt.Pointer{Run: 1, Moves: moves}, 1))
		assert.Equal(t, moves, kept.close()[0].pointer.Moves)
		kept.reopen()
	}
}

// A gate cannot tell which of a key's runs was sealed.
func TestEveryWholeRunOfAKeyIsPassedOn(t *testing.T) {
	for _, turn := range []int{0, 2} {
		kept, key := newAnswers(), attempt.Key{1}
		own, inherited := &run{id: 1, key: key}, &run{id: 2, key: key}
		kept.add(own)
		kept.begin(own, 1)
		kept.keep(0, own)
		assert.True(t, kept.inherit(inherited, attempt.Pointer{Run: 2, Turn: turn}, attempt.KeepS))
		var passed []attempt.Pointer
		for _, finished := range kept.close() {
			passed = append(passed, finished.pointer)
		}
		assert.ElementsMatch(t, []attempt.Pointer{{Run: 1, Turn: 1}, {Run: 2, Turn: turn}}, passed)
		assert.Equal(t, max(turn, 1), kept.RunOf(key, 0).Turn)
	}
}

func TestAnHeirNamesTheRunThatIsSoughtThoughItHasALaterOne(t *testing.T) {
	kept, key := newAnswers(), attempt.Key{1}
	sealed, later := attempt.Pointer{Run: 1, Turn: 1, Moves: 1}, attempt.Pointer{Run: 2, Turn: 2, Moves: 1}
	assert.True(t, kept.inherit(&run{id: 1, key: key}, sealed, attempt.KeepS))
	assert.True(t, kept.inherit(&run{id: 2, key: key}, later, 1))
	assert.Equal(t, &sealed, kept.RunOf(key, sealed.Run))
	assert.Equal(t, &later, kept.RunOf(key, 3))
	assert.Nil(t, kept.RunOf(attempt.Key{2}, sealed.Run), "it is another key's")
	kept.expire(2)
	assert.Equal(t, &sealed, kept.RunOf(key, sealed.Run), "the latest has expired")
}
