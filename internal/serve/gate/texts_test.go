package gate

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

func TestKeptTextsStayWithinTheirOwnersRoomAndTime(t *testing.T) {
	const roomBytes, textBytes = 1 << 20, 100 << 10
	kept := newTexts(textsShare * roomBytes)
	name := func(owner string, number byte) gatelink.TextName {
		return gatelink.TextName{Owner: owner, Digest: gatelink.TextDigest{number}}
	}
	keep := func(nowS float64, owner string, number byte, bytes int) (read bool) {
		kept.keep(nowS, &gatelink.KeepText{TextName: name(owner, number), Bytes: bytes}, func(*gatelink.KeepText) ([]byte, error) {
			read = true
			return make([]byte, bytes), nil
		})
		return read
	}
	has := func(owner string, number byte) bool {
		return kept.recall(&gatelink.RecallText{TextName: name(owner, number)}) != nil
	}

	keep(0, "modest", 0, textBytes)
	for number := range byte(100) {
		keep(1, "greedy", number, textBytes)
	}
	assert.True(t, has("modest", 0))
	assert.True(t, has("greedy", 99))
	assert.False(t, has("greedy", 0), "its own oldest go first")
	assert.False(t, has("modest", 99), "nobody recalls another's")
	assert.LessOrEqual(t, kept.budget.Used(), roomBytes/2+textBytes)
	assert.False(t, keep(1, "greedy", 100, roomBytes), "one that cannot fit is never read")

	assert.NotNil(t, kept.recall(&gatelink.RecallText{TextName: name("greedy", 99), Drop: true}))
	assert.False(t, has("greedy", 99))

	kept.expire(keepTextS)
	assert.False(t, has("modest", 0))
	assert.True(t, has("greedy", 98))
	kept.expire(keepTextS + 1)
	assert.Zero(t, kept.budget.Used())
	assert.Empty(t, kept.byName)
}
