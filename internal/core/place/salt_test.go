package place

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
)

const earlierSalt = 77

var nearFetch, farFetch = plan.Fetch{Share: 1, TokenS: 4e-6}, plan.Fetch{Share: 1, TokenS: 15e-6}

func sharingSite(far plan.Fetch) *Placer {
	placer, current := cachingSite(plan.Open)
	current.SharedTier = true
	current.Pools[fleet.Large] = plan.PoolPlan{Prices: &plan.Prices{ContextsOnly: true, Near: nearFetch, Far: far}}
	return placer
}

func readTurn(tokens int) Request {
	request := turn(tokens)
	request.Found.Read, request.Found.Salt = prefix.Read{Tokens: request.Found.Tokens, Density: 1, Pool: fleet.Large}, earlierSalt
	return request
}

func passage(placer *Placer, request Request, gate string) plan.Passage {
	return placer.Begin(nowS, request).passageTo(placer.gates[gate].instances[0])
}

func TestOnlyAPromptThatCanWaitForALinkKeepsItsSaltOnAnotherMachine(t *testing.T) {
	placer := sharingSite(farFetch)
	assert.Equal(t, plan.Passage{Fetch: farFetch, Salt: earlierSalt}, passage(placer, readTurn(60_000), "gate-4"))
	assert.Equal(t, plan.Passage{Near: true, Fetch: nearFetch, Salt: earlierSalt}, passage(placer, readTurn(3000), "gate-3"))

	short := passage(placer, readTurn(3000), "gate-4")
	assert.True(t, short.Resalted)
	assert.NotEqual(t, short.Salt, passage(placer, readTurn(3000), "gate-5").Salt)
	stranger := passage(placer, Request{Class: large, PromptTokens: 3000}, "gate-4")
	assert.Equal(t, plan.Passage{Salt: short.Salt}, stranger, "so they share the machine's system prompts")

	placer.held.Plan.SharedTier = false
	assert.Equal(t, plan.Passage{Fetch: farFetch, Salt: earlierSalt}, passage(placer, readTurn(3000), "gate-4"))
}

func TestOverSlowLinksALongTurnAllowsForOthersOfItsOwnLength(t *testing.T) {
	assert.True(t, passage(sharingSite(plan.Fetch{Share: 1, TokenS: 35e-6}), readTurn(90_000), "gate-4").Resalted)
	assert.False(t, passage(sharingSite(farFetch), readTurn(90_000), "gate-4").Resalted)
}

func TestATurnThatHasWaitedHasLessTimeForALink(t *testing.T) {
	request := readTurn(30_000)
	assert.False(t, passage(sharingSite(farFetch), request, "gate-4").Resalted)
	request.WaitedS = 2
	assert.True(t, passage(sharingSite(farFetch), request, "gate-4").Resalted)
}

func TestInABurstOfTurnsOnlyTheLongestWaitForALink(t *testing.T) {
	crosses := func(tokens, together int, agoS, linkUse float64) bool {
		placer := sharingSite(farFetch)
		placer.held.Plan.LinkUse = float32(linkUse)
		for beforeS := 100.0; beforeS > 0; beforeS-- {
			placer.Follows(nowS-agoS-beforeS, large, 60_000, true)
		}
		for range together {
			placer.Follows(nowS-agoS, large, 60_000, true)
		}
		return !passage(placer, readTurn(tokens), "gate-4").Resalted
	}
	assert.True(t, crosses(40_000, 1, 0, 0.2))
	assert.False(t, crosses(40_000, 4, 0, 0.2))
	assert.True(t, crosses(100_000, 4, 0, 0.2))
	assert.True(t, crosses(40_000, 4, 2, 0.2), "the queue has ended")
	assert.True(t, crosses(40_000, 4, 0, 0.01), "these links have room for far more")
}

func TestASlowTierIsNotUsed(t *testing.T) {
	placer := sharingSite(plan.Fetch{Share: 1, TokenS: 150e-6})
	request := readTurn(60_000)
	request.Found.Salt = passage(placer, readTurn(3000), "gate-4").Salt
	back := passage(placer, request, "gate-4")
	assert.True(t, back.Resalted)
	assert.NotEqual(t, request.Found.Salt, back.Salt, "the conversation began there, and has carried that salt away")
}

func TestATierThatHasGivenNothingLatelyIsStillTriedByLongPrompts(t *testing.T) {
	placer := sharingSite(plan.Fetch{})
	assert.False(t, passage(placer, readTurn(60_000), "gate-4").Resalted)
	assert.True(t, passage(placer, readTurn(3000), "gate-4").Resalted)
}

func TestAMovedAnswerLoadsItsContextUnlessReadingIsQuicker(t *testing.T) {
	moved := readTurn(12_000)
	moved.Found.Place, moved.Found.Tokens, moved.Recovery = prefix.Place{}, 0, &Recovery{Pool: fleet.Large, Model: "big"}
	assert.Equal(t, plan.Passage{Fetch: farFetch, Salt: earlierSalt}, passage(sharingSite(farFetch), moved, "gate-4"))
	assert.True(t, passage(sharingSite(plan.Fetch{Share: 1, TokenS: 150e-6}), moved, "gate-4").Resalted)
}

func TestOnlyAFewLongTurnsTryATierThatHasSlowed(t *testing.T) {
	placer := sharingSite(farFetch)
	placer.held.Plan.SlowTier = true
	loads := func(tokens int) (count int) {
		for conversation := range uint64(600) {
			request := readTurn(tokens)
			if request.Conversation = conversation; !passage(placer, request, "gate-4").Resalted {
				count++
			}
		}
		return count
	}
	assert.InDelta(t, 100, loads(80_000), 30)
	assert.Zero(t, loads(30_000))
}

func TestARequestThatHasGivenUpALoadKeepsItsNewSalt(t *testing.T) {
	request := Request{Class: large, PromptTokens: 3000, Found: prefix.Found{Salt: earlierSalt, Resalted: true}}
	assert.Equal(t, plan.Passage{Salt: earlierSalt, Resalted: true}, passage(sharingSite(farFetch), request, "gate-4"))
}

func TestAPromptAllowsForOtherPoolsLoadsOnItsLinks(t *testing.T) {
	crosses := func(others plan.Fetch) bool {
		placer := sharingSite(plan.Fetch{Share: 1, TokenS: 5e-6})
		placer.held.Plan.Pools[fleet.Small] = plan.PoolPlan{Prices: &plan.Prices{Far: others}}
		return !passage(placer, readTurn(10_000), "gate-4").Resalted
	}
	assert.True(t, crosses(plan.Fetch{}))
	assert.False(t, crosses(farFetch))
}
