package gate

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAQuietStreamSoonLeavesItsSweeper(t *testing.T) {
	var p pump
	emptyTurns := func() (turns int) {
		for turns = 1; !p.fellQuiet(false); {
			turns++
		}
		return turns
	}
	assert.Equal(t, patientTurns, emptyTurns())
	assert.Equal(t, briefTurns, emptyTurns(), "after one event that woke it")
	assert.False(t, p.fellQuiet(true))
	assert.Equal(t, patientTurns, emptyTurns(), "once it flows again")
}
