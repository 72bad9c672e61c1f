package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

func TestRowsThatComeLateAreReadInOrderAndOnce(t *testing.T) {
	const batchS, batches = 1000, 20
	l, apply := alone(t, nil)
	for _, i := range rand.New(rand.NewPCG(1, 0)).Perm(2 * batches) {
		i %= batches // Each is sent twice.
		apply(command.Entry{Observed: new(observed(i*batchS, (i+1)*batchS))})
	}
	assert.Equal(t, observed(0, batches*batchS), wholeRecord(t, l, 3333))
}
