package reach_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// pingFor plays some ticks, and counts their pings. The gates in answering reply at once, and the rest fail so.
func pingFor(r *reach.Reach, ticks int, answering []reach.Gate, found reach.Symptom) (pings int) {
	for range ticks {
		for _, gate := range r.Tick() {
			if pings++; slices.Contains(answering, gate) {
				r.Ponged(gate, 0.001)
			} else {
				r.Fail(gate, found)
			}
		}
	}
	return pings
}

func TestARouterThatIsCutOffSendsFewPingsAndFindsAThousandGatesBackWithinASecond(t *testing.T) {
	r, gates := newReach(1000, senses{})
	pingFor(r, 10, gates, reach.NoReply)
	pingFor(r, 10, nil, reach.NoReply)
	require.True(t, r.AllDown())
	assert.Less(t, pingFor(r, 10, nil, reach.NoReply), 100)
	pingFor(r, 10, gates, reach.NoReply)
	assert.Zero(t, r.Down())
}

func TestEveryGateIsPingedAgainOnceThePathHasShownThatItWorks(t *testing.T) {
	r, gates := newReach(1000, senses{})
	pingFor(r, 20, nil, reach.NoReply)
	pingFor(r, 40, gates[:500], reach.NoReply)
	require.Equal(t, 500, r.Down())
	pingFor(r, 5, gates[:501], reach.NoReply)
	assert.False(t, r.IsDown(gates[500]))
}

func TestGatesThatRefuseConnectionsAreAllPinged(t *testing.T) {
	r, gates := newReach(1000, senses{})
	pingFor(r, 30, nil, reach.DialRefused)
	pingFor(r, 5, gates[:1], reach.DialRefused)
	assert.False(t, r.IsDown(gates[0]))
}
