package attempt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

// In these cases a router cannot prove that a key has no other answer, so it fails a request that the site could serve.

var newKey = attempt.Key{2}

func TestKeysAreServedWithOneGateDownAndOneRestarted(t *testing.T) {
	k := newKeeper(3)
	gates := k.Registrars.Of(newKey)
	k.silence(600, gates[0])
	require.True(t, k.serve(attempt.Spec{Key: attempt.Key{3}}).Reserved())
	k.restart(gates[1])
	knownbug.Expect(t, "X705", func(t knownbug.T) { assert.True(t, k.serve(attempt.Spec{Key: newKey}).Reserved()) })
}

func TestAnAnswerEndsAtARouterThatHasMissedAJoin(t *testing.T) {
	k := newKeeper(3)
	r := k.serve(attempt.Spec{Key: newKey})
	require.True(t, k.seals(k.serve(attempt.Spec{Key: attempt.Key{3}})))
	other := newSite(0, 2)
	other.SetRoster(k.roster.Join(plan.Gate{Name: "new"}))
	for _, gate := range k.Registrars.Of(newKey) {
		k.vote(gate, &other.Survey(k.nowS).Claim)
	}
	knownbug.Expect(t, "X706", func(t knownbug.T) { assert.True(t, k.seals(r)) })
}

func TestAnAnswerEndsWhenOneGateOfTwoDies(t *testing.T) {
	k := newKeeper(2)
	r := k.serve(attempt.Spec{Key: newKey})
	require.True(t, k.seals(k.serve(attempt.Spec{Key: attempt.Key{3}})))
	k.silence(600, k.Registrars.Of(newKey)[0])
	knownbug.Expect(t, "X707", func(t knownbug.T) { assert.True(t, k.seals(r)) })
}
