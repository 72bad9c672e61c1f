package allocate

import (
	"os"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestASuccessorWithOtherLeversTakesTheUsesOverByName(t *testing.T) {
	r := twoLevers()
	uses := Uses{"mild": 1, "harsh": 0.5}
	r.run(1, r.ceiling("a", r.levelFor(uses)))
	stored, err := cbor.Marshal(r.Memory())
	require.NoError(t, err)

	var memory Memory
	require.NoError(t, cbor.Unmarshal(stored, &memory))
	next := newRig(shedding("new", 1, 0.3, Traits{}), shedding("harsh", 2, 0.3, Traits{}))
	next.Restore(memory, 0)
	next.run(1, r.ceiling("a", r.levelFor(nil)))
	assert.Equal(t, Uses{"harsh": 0.4}, next.chosen.uses)
	assert.Equal(t, uses, memory.Tiers[commandTier.name].Uses, "the memory is not edited")
}

// The file is a State as release 0.7.0 encoded it, part of the way through a release.
func TestTheMemoryOfRelease070IsRead(t *testing.T) {
	stored, err := os.ReadFile("testdata/state-0.7.0.cbor")
	require.NoError(t, err)
	var memory Memory
	require.NoError(t, cbor.Unmarshal(stored, &memory))
	r := newRig(newLevers()...)
	r.Restore(memory, 5)

	standing, commands := r.steering(standingTier), r.steering(commandTier)
	assert.Equal(t, Routing{Held: 0.125, SameArea: 0.5}, r.ladder.routing(standing.Uses))
	assert.Equal(t, Routing{TurnedAway: 1, Held: 0.25, OtherAreas: 0.375, Contexts: 0.625, LaterPool: 0.75}, r.ladder.routing(commands.Uses))
	assert.Equal(t, &Steering{Uses: standing.Uses, Noise: Noise{KW: 3}, DegradedS: 7}, standing)
	assert.Equal(t, &Steering{Uses: commands.Uses, Noise: Noise{KW: 4, PileUpKW: 5}, Arrived: true, Misses: Misses{Moment: 6, AgeS: 8}}, commands)
	assert.Equal(t, Command{ID: "cut"}, r.Command)
	assert.Equal(t, Tracking{FromKW: 150, FromShare: 0.0625}, r.Limits[CommandLimit("cut")])
	assert.Equal(t, Hold{FreeAtS: 15, UntilS: 15}, r.Hold)
}
