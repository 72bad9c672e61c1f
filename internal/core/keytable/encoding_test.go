package keytable

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func randomOp(dice *rand.Rand) Op {
	return Op{
		Verb: Verb(dice.IntN(int(verbs))), Key: keyOf(dice.IntN(2000)), Run: RunID(1 + dice.IntN(2)), From: RunID(dice.IntN(3)),
		Digest: dice.Uint64(), Tenant: dice.Uint64N(3), Try: Try{dice.Uint64N(3), dice.Uint32N(3)},
		Place: Place(fmt.Sprint("gate-", dice.IntN(50))), Copies: uint8(dice.IntN(3)),
	}
}

func TestOpsAndResultsSurviveEncoding(t *testing.T) {
	const most = math.MaxUint64
	largest := Op{Claim, Key{1}, most, most, most, most, Try{most, math.MaxUint32}, Place(strings.Repeat("é", MaxPlaceBytes/2)), 255}
	table, dice, ops := opened(), rand.New(rand.NewPCG(1, 1)), []Op{largest}
	for range 5000 {
		ops = append(ops, randomOp(dice))
	}
	results := []Result{{Outcome: Closed, OpensInS: 7}, {Outcome: Absent, RecentS: 70}}
	var opData, resultData []byte
	for _, op := range ops {
		opData, results = AppendOp(opData, &op), append(results, table.Apply(&op))
	}
	for _, result := range results {
		resultData = AppendResult(resultData, &result)
	}
	var decoded []Op
	require.NoError(t, DecodeOps(opData, func(op *Op) { decoded = append(decoded, *op) }))
	assert.Equal(t, ops, decoded)
	decodedResults, err := DecodeResults(nil, resultData)
	require.NoError(t, err)
	assert.Equal(t, results, decodedResults)

	one := AppendOp(nil, &largest)
	assert.LessOrEqual(t, max(len(one), len(AppendResult(nil, &results[1]))), MaxOpBytes)
	for cut := 1; cut < len(one); cut++ {
		require.ErrorIs(t, DecodeOps(one[:cut], func(*Op) { t.Error("part of an Op was given") }), ErrMalformed)
	}
}

func blocksOf(s Snapshot) (blocks [][]byte) {
	for block := range s.Blocks() {
		blocks = append(blocks, slices.Clone(block))
	}
	return blocks
}

// The snapshot is read only after the original has gone on, and the copy has its rows in other slots.
func TestARestoredTableAnswersAsTheOriginalDid(t *testing.T) {
	play := func(table *Table, seed uint64) (results []Result) {
		dice := rand.New(rand.NewPCG(seed, 0))
		for range 20_000 {
			op := randomOp(dice)
			if results = append(results, table.Apply(&op)); dice.IntN(50) == 0 {
				table.Tick()
			}
		}
		return results
	}
	original := opened()
	original.SetCapacity(600)
	play(original, 1)
	snapshot := original.Snapshot()
	want := play(original, 2)
	require.Contains(t, want, Result{Outcome: Full})

	blocks := blocksOf(snapshot)
	restored, err := Restore(slices.Values(blocks))
	require.NoError(t, err)
	assert.True(t, slices.Equal(want, play(restored, 2)))
	assert.Equal(t, original.Finishes(), restored.Finishes())

	for name, spoiled := range map[string][][]byte{"no header": blocks[1:], "rows are missing": blocks[:len(blocks)-2], "nothing": nil} {
		_, err := Restore(slices.Values(spoiled))
		assert.ErrorIs(t, err, ErrMalformed, name)
	}
}

func TestPlacesAreBounded(t *testing.T) {
	table := opened()
	for i := range MaxPlaces {
		require.Equal(t, Done, table.do(Op{Verb: Claim, Key: keyOf(i), Run: 1, Place: Place(fmt.Sprint(i))}))
	}
	assert.Equal(t, Full, table.do(Op{Verb: Claim, Key: keyOf(-1), Run: 1, Place: "new"}))
	assert.Equal(t, Done, table.do(Op{Verb: Claim, Key: keyOf(-1), Run: 1, Place: "0"}))
}
