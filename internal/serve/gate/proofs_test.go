package gate

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAProofThatStaysOpenDoesNotBarALastResortForGood(t *testing.T) {
	open := proofs{isolationKnown: true, begunS: 100}
	assert.False(t, open.takesMoved(101, true))
	assert.True(t, open.takesMoved(116, true))
	assert.False(t, open.takesMoved(116, false))
}
