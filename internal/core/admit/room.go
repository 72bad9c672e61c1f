package admit

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// An instance's room is about the longest prompt of a new request that it would admit now. Routers go by it to choose whom to ask.
// It is only advice: it knows nothing of a request's answer or of its cached part, and the gate still tests each proposal.

// networkS is the part of a first token's time that a request has usually spent when its proposal is tested.
const networkS = 0.05

// RoomNeeded is the room that a prompt needs: its length as a gate would test it, given a router's estimate.
func RoomNeeded(engine *model.Profile, kind *estimate.Profile, estimatedTokens int) int {
	least, _, most := kind.PromptTokens(estimatedTokens)
	if least < most {
		most = max(most, densestTokens(engine, estimatedTokens))
	}
	return min(most, engine.ContextTokens)
}

// densestTokens is the most that a text of uncertain length is tested at. The margins of deadlines absorb the rest.
func densestTokens(engine *model.Profile, estimatedTokens int) int {
	return estimate.DenseFactor*estimatedTokens - int(absorbedS/engine.PrefillS(1))
}

// RoomTokens is unknown for a prefill worker and for a group whose ranks are named, since neither has one queue of prompts ahead of its answers.
func (a *Account) RoomTokens(nowS float64) plan.Rough {
	switch {
	case a.worker || a.lockstep != nil:
		return 0
	case a.sequences+a.foreign.requests == 0:
		return plan.RoughOf(2 * float64(a.profile.ContextTokens)) // so that no rounding takes it under any prompt
	}
	return plan.RoughOf(a.roomBesideWork(nowS))
}

func (a *Account) roomBesideWork(nowS float64) (tokens float64) {
	sequences := float64(a.sequences + a.foreign.requests + 1)
	pace := pace{account: a, slowdown: a.plannedSlowdown(nowS) * slowdownSlack, owed: a.owed, deliveryS: deliveryS}
	pace.stepS = pace.slowdown * (a.profile.DecodeS(sequences) + a.profile.ReadKVS(a.foreign.kvTokens+float64(a.kvTokens)))
	if sequences > math.Ceil(newWorkShare*float64(a.profile.MaxRunning)) || pace.stepS > newWorkShare*paceShare*a.home.PerTokenS() {
		return 0
	}
	missS, _ := a.unreadRisks(0)
	pace.owed.s += float64(missS)
	if pace.stallS(pace.owed) > a.home.FirstS-networkS {
		return 0
	}
	tokenS := pace.slowdown * a.profile.PrefillS(1)
	tokens = min(pace.slackS(nowS, prefill{}, false)/tokenS, newWorkShare*float64(a.profile.KVTokens)-a.memoryTokens())
	if a.promptLoad() > busyPromptLoad && tokens < min(float64(a.starved.tokens(nowS)), fairShare*a.home.FirstS/tokenS) {
		return 0 // any prompt is tested as if it were the starved one
	}
	return tokens
}
