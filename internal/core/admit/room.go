package admit

import (
	"math"
	"slices"
)

// RoomTokens is about the longest prompt of a new request that the instance would admit now. It is only advice to routers.
func (a *Account) RoomTokens(nowS float64) int32 {
	sequences := a.sequences + a.foreign.requests
	if sequences == 0 {
		return int32(a.profile.ContextTokens)
	}
	pace := pace{account: a, slowdown: a.observer.slowdown * slowdownSlack, owed: a.owed, deliveryS: deliveryS}
	pace.stepS = pace.slowdown * (a.profile.DecodeS(float64(sequences+1)) + a.profile.ReadKVS(a.foreign.kvTokens+float64(a.kvTokens)))
	spareTokens := newWorkShare*float64(a.profile.KVTokens) - a.memoryTokens()
	if float64(sequences+1) > math.Ceil(newWorkShare*float64(a.profile.MaxRunning)) || pace.stepS > newWorkShare*paceShare*a.home.PerTokenS() {
		return 0
	}
	var missS float32
	for t := range a.unread {
		missS = max(missS, t.riskS)
	}
	pace.owed.s += float64(missS)
	const networkS = 0.05
	endS, allSteps := nowS+pace.stallS(pace.owed), pace.steps(pace.owed)
	if endS > nowS+a.home.FirstS-networkS {
		return 0
	}
	slackS, later := math.Inf(1), prefill{}
	for _, t := range slices.Backward(a.tickets) {
		steps, dueS := allSteps, t.nextDueS()
		if t.stage != decoding {
			dueS += pace.earnedS(t)
			steps, later = min(pace.steps(later), allSteps), later.plus(t.owed)
		}
		slackS = min(slackS, dueS+steps*t.perTokenS-endS)
	}
	perTokenS := pace.slowdown * a.profile.PrefillS(1)
	tokens := min(slackS/perTokenS, spareTokens)
	if a.promptLoad() > busyPromptLoad && tokens < min(float64(a.starved.tokens(nowS)), fairShare*a.home.FirstS/perTokenS) {
		return 0
	}
	return int32(max(min(tokens, float64(a.profile.ContextTokens)), 0))
}
