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
