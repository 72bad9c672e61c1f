package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

func TestATieOfSealsWaitsForTheThirdRegistrar(t *testing.T) {
	for silentS, sealed := range map[float64]bool{4: true, 600: false} {
		k := newKeeper(3)
		gates := k.Registrars.Of(newKey)
		r := k.serve(attempt.Spec{Key: newKey})
		require.True(t, r.Reserved())
		k.vote(gates[0], &attempt.Claim{Verb: attempt.Close, Key: newKey, Pointer: &attempt.Pointer{Gate: gates[0], Run: 1 << 41, Model: big, Turn: 1}})
		k.silence(silentS, gates[2])
		require.Equal(t, sealed, k.seals(r))
		if !sealed {
			assert.Equal(t, attempt.Interrupted, r.End.Outcome, "nobody is known to have had an answer")
		}
	}
}

func TestARepeatThatCannotJoinOneRunOfATieJoinsTheOther(t *testing.T) {
	for own := range 2 {
		k := newKeeper(3)
		gates := k.Registrars.Of(newKey)
		for at, gate := range gates[:2] {
			k.vote(gate, &attempt.Claim{Verb: attempt.Close, Key: newKey, Pointer: &attempt.Pointer{Gate: gate, Run: attempt.RunID(1<<41 + at), Model: big, Turn: 1 + at}})
		}
		r := k.begin(attempt.Spec{Key: newKey, Repeated: true})
		for r.State == attempt.Proposing || r.State == attempt.Polling || r.State == attempt.Attaching {
			switch {
			case r.State == attempt.Proposing:
				k.reply(r, fleet.Admitted)
			case r.State == attempt.Polling:
				k.hold(r.Poll)
				r.Polled(k.nowS)
			case r.Gate == gates[own]:
				r.Attached(k.nowS, attempt.Joined)
			default:
				r.Attached(k.nowS, attempt.Diverged)
			}
		}
		require.Equal(t, attempt.Streaming, r.State, "its client has the text of run %d", own)
		assert.True(t, k.seals(r))
	}
}

func TestASealThatWasWaitedForLastsFromWhenItWins(t *testing.T) {
	k := newKeeper(3)
	r := k.serve(attempt.Spec{Key: newKey})
	gates := k.Registrars.Of(newKey)
	for _, gate := range gates { // a try that had no proof
		k.vote(gate, &attempt.Claim{Verb: attempt.Close, Key: newKey, Pointer: &r.Source})
	}
	k.nowS += attempt.KeepS - 10
	require.True(t, k.seals(r))
	k.nowS += attempt.KeepS - 1
	k.restartRouter()
	for _, gate := range gates {
		assert.True(t, k.memo(gate, newKey).Sealed(k.nowS))
		k.vote(gate, &attempt.Claim{Verb: attempt.Uphold, Key: newKey, Pointer: &r.Source, SealAgeS: attempt.KeepS - 1})
		k.vote(gate, &attempt.Claim{Verb: attempt.Close, Key: newKey, Pointer: &r.Source})
		assert.False(t, k.memo(gate, newKey).Sealed(k.nowS+2), "once it is upheld, nothing prolongs it")
	}
}

func TestASealThatIsAskedForAgainMayStillHaveWonAtFirst(t *testing.T) {
	k := newKeeper(3)
	gates := k.Registrars.Of(newKey)
	r := k.serve(attempt.Spec{Key: newKey})
	earlier := &attempt.Claim{Verb: attempt.Close, Key: newKey, Pointer: &attempt.Pointer{Gate: gates[0], Run: 1 << 41, Model: big, Turn: 1}, Membership: k.Membership()}
	k.vote(gates[0], earlier)
	k.restart(gates[1:]...)
	k.nowS += 30
	k.vote(gates[0], earlier)
	assert.False(t, k.seals(r))
}
