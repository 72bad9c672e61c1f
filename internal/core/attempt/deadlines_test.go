package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

func TestASecondClientThatWaitsForTheWholeAnswerIsNotLate(t *testing.T) {
	w := newWorld(1, 3)
	w.length = 200
	w.addClient(0, true)
	second := w.addClient(0.5, true)
	for second.current == nil || second.current.State != streaming {
		w.step()
	}
	try := second.current
	require.Greater(t, w.nowS-try.Status().ArrivedS, fleet.RecoveryGapS)
	try.Delivered(w.nowS, 0, w.length, 0, false)
	assert.False(t, try.Status().Late)
}
