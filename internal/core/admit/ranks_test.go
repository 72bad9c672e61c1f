package admit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/profiles"
)

func TestPlacesAreKeptOnlyForAPriorityThatGoesOnAskingWhileNoneComeFree(t *testing.T) {
	for name, c := range map[string]struct {
		requests       int
		apartS, quietS float64
		ends, kept     bool
		pauseS         float64
	}{
		"one request":                      {requests: 1},
		"one request, some time ago":       {requests: 1, quietS: 2},
		"two requests":                     {requests: 2, apartS: 1.2},
		"a burst":                          {requests: 6, apartS: 0.02},
		"a burst, half a second ago":       {requests: 6, apartS: 0.02, quietS: 0.45},
		"a batch that is over":             {requests: 10, apartS: 0.2, quietS: 3},
		"a stream":                         {requests: 10, apartS: 0.2, kept: true},
		"a stream that pauses":             {requests: 10, apartS: 0.2, pauseS: 6, kept: true},
		"a stream, once other answers end": {requests: 10, apartS: 0.2, ends: true},
	} {
		for limit, promptTokens := range map[string]int{"places": 100, "memory": 2000} {
			held := func(rank uint8) int {
				profile := profiles.Larkspur(fleet.Large)
				profile.MaxRunning, profile.KVTokens = 64, 120_000
				r := newRig(plan.Open, 0)
				r.Account = admit.New(profile, fleet.Large, fleet.DefaultClasses())
				r.nowS, r.expect = 100, learnBetween(800, 1000)
				pass := func(forS float64) {
					r.nowS += forS
					for _, ticket := range r.running {
						r.Tokens(r.nowS, ticket, 1+int(forS/0.02))
					}
				}
				for range c.requests {
					pass(c.apartS)
					require.Equal(t, fleet.Admitted, r.start(admit.Proposal{Tenant: admit.Tenant{ID: 1, Rank: rank}}, 200))
				}
				pass(c.quietS)
				other := admit.Proposal{PromptTokens: promptTokens, LastResort: true, Tenant: admit.Tenant{ID: 2, Rank: 1}}
				r.fill(other, 200)
				if c.pauseS > 0 {
					pass(c.pauseS)
					r.fill(other, 200)
				}
				if c.ends {
					r.Finish(r.nowS, r.running[c.requests])
					r.fill(other, 200)
				}
				return r.Len()
			}
			if c.kept {
				assert.Less(t, held(0), held(1)-5, "%s, limited by %s", name, limit)
			} else {
				assert.GreaterOrEqual(t, held(0), held(1), "%s, limited by %s", name, limit)
			}
		}
	}
}

func TestAPriorityTakesOnlyAsMuchOfTheTimeForALossAsWasLeftToIt(t *testing.T) {
	r := newRig(plan.Open, 0)
	r.nowS, r.expect = 100, learnBetween(800, 1000)
	high := admit.Proposal{MaxTokens: 900, LastResort: true, InheritShare: 0.2}
	low := high
	low.Tenant.Rank = 1
	grow := func(tokens int) {
		r.nowS += 0.02 * float64(tokens)
		for _, ticket := range r.running {
			r.Tokens(r.nowS, ticket, tokens)
		}
	}
	for range 4 {
		grow(25)
		require.Equal(t, fleet.Admitted, r.start(high, 1))
	}
	r.fill(low, 50)
	grow(400)
	require.NotEqual(t, fleet.RefusedMemory, r.refusal(low), "so many streams would show a hang sooner")
	for _, ticket := range r.running {
		ticket.MayWithhold()
	}
	require.Equal(t, fleet.RefusedMemory, r.refusal(low))
	assert.Equal(t, fleet.Admitted, r.refusal(high))

	long := high
	long.PromptTokens = 3000
	assert.NotEqual(t, fleet.Admitted, r.refusal(long), "each that was turned away would hold less")
	high.Braced = true
	assert.NotEqual(t, fleet.Admitted, r.refusal(high), "an engine may have hung")
}

const batchRequests = 6

// heldAfterBatch is how many requests an instance takes once so many of a batch's have ended.
func heldAfterBatch(t *testing.T, rank uint8, ending int) int {
	profile := profiles.Larkspur(fleet.Large)
	profile.MaxRunning, profile.KVTokens = 64, 120_000
	r := newRig(plan.Open, 0)
	r.Account = admit.New(profile, fleet.Large, fleet.DefaultClasses())
	r.nowS, r.expect = 100, learnBetween(800, 1000)
	pass := func(forS float64) {
		r.nowS += forS
		for _, ticket := range r.running {
			r.Tokens(r.nowS, ticket, 1+int(forS/0.02))
		}
	}
	batch := admit.Proposal{Tenant: admit.Tenant{ID: 1, Rank: rank}}
	other := admit.Proposal{PromptTokens: 100, LastResort: true, Tenant: admit.Tenant{ID: 2, Rank: 1}}
	for range batchRequests {
		pass(0.2)
		require.Equal(t, fleet.Admitted, r.start(batch, 200))
	}
	r.fill(other, 200)
	pass(2)
	for _, ticket := range r.running[:ending] {
		r.Finish(r.nowS, ticket)
	}
	r.running = r.running[ending:]
	for range 3 { // one now and then keeps the claim from lapsing
		pass(4)
		require.Equal(t, fleet.Admitted, r.start(batch, 200))
	}
	r.fill(other, 200)
	return r.Len()
}

func TestPlacesThatWereKeptForABatchComeFreeWhenItEnds(t *testing.T) {
	assert.GreaterOrEqual(t, heldAfterBatch(t, 0, batchRequests), heldAfterBatch(t, 1, batchRequests))
	assert.GreaterOrEqual(t, heldAfterBatch(t, 0, batchRequests-1), heldAfterBatch(t, 1, batchRequests-1)-1,
		"one long answer and the trickle make a rate, with one place to spare")
}

func TestPlacesThatWereKeptForALongBatchComeFreeWhenItStopsAsking(t *testing.T) {
	held, room := heldAfterBatch(t, 0, 2), heldAfterBatch(t, 1, batchRequests)
	knownbug.Expect(t, "X3704", func(t knownbug.T) {
		assert.GreaterOrEqual(t, held, room-4, "only the trickle's rate needs places")
	})
}
