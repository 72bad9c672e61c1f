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
