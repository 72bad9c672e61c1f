package place

import (
	"hash/crc32"

	"github.com/ebbgate/ebbgate/internal/core/trial"
)

// An engine loads whatever a shared tier has of a prompt, however long the links make that take. A prompt that cannot wait so long
// gets a new cache salt when it goes to another machine. It is then new text to the tier, and the engine reads it.

// queueTokens is the most that is taken to be ahead of a load on its two links.
var queueTokens = trial.Knob("QUEUE_TOKENS", 220_000)

// One in probeOneIn of the longest prompts is loaded even from a slow tier, or nobody would see it recover.
const probeOneIn, probeFromTokens = 64, 65_000

// crossesLinks reports whether the request's first token could wait for its context to come from another machine.
func (s *Search) crossesLinks() bool {
	prices, r := s.pool.lanes.market.prices, &s.request
	if prices == nil {
		return false
	}
	tokens := float64(s.job.PromptTokens)
	probes := tokens > probeFromTokens && mix(r.Conversation+uint64(r.PromptTokens))%probeOneIn == 0
	return probes || prices.Far.TokenS > 0 && float64(prices.Far.TokenS)*(tokens+queueTokens) < r.Class.FirstTokenS(int(tokens))
}

// saltOn is what an instance's gate is to add to the request's cache salt.
func (s *Search) saltOn(i *instance) uint64 {
	held, home, found := &s.placer.held, s.context.home, &s.request.Found
	if held.Plan == nil || !held.Plan.SharedTier || s.request.Recovery != nil || home != nil && home.gate == i.gate || s.crossesLinks() {
		return found.Salt
	}
	// Prompts with no past share their machine's salt, and so the system prompts that it has cached.
	return mix(found.Salt + uint64(crc32.ChecksumIEEE([]byte(i.member.Name))))
}
