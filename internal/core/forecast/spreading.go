package forecast

import (
	"math"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

// Spreading is a pool's own traffic as two-choice spreading over all of its instances would serve it.
type Spreading struct {
	// Busy counts the instances with any request, and W is the power of all.
	Busy, W float64
	// StepS is a step's time with no prefill in it, and PromptsPerS how often a busy instance gets a new prompt.
	StepS, PromptsPerS float64
}

// staleS is the usual age of the loads that routers choose by.
const staleS = 0.3

// leastTokensPerS is the least load that counts. An idle pool's rate fades toward numbers too small to divide by.
const leastTokensPerS = 1e-100

// Spread works out a pool's Spreading from the tokens that are being made, so no prediction of lengths can bias it.
func (p *Pool) Spread() Spreading { return p.SpreadOver(float64(len(p.Instances))) }

// SpreadOver is Spread if the pool had so many instances.
func (p *Pool) SpreadOver(count float64) Spreading {
	load := p.Present(nil)
	var returningTokens, promptTokens, extraSequences float64
	for _, f := range p.Flows { // other routers send every turn back
		share := p.Share(f, nil)
		load.PrefillTokens -= share * f.MissedTokens
		returningTokens += share * (f.HomeTokens + f.MissedTokens)
		promptTokens += share * f.PromptTokens
		extraSequences += share * f.ExtraSequences
	}
	load.PrefillTokens += p.blindMissTokens(load.PrefillTokens, returningTokens)
	if count == 0 || load.Tokens < leastTokensPerS {
		return Spreading{W: count * p.IdleGain * p.Profile.IdleW, StepS: p.Profile.DecodeS(1)}
	}
	// Two choices avoid only the answers that are old enough for routers to have heard of.
	heardShare := 1 - numeric.Ratio(p.Coming(nil, staleS/p.Profile.DecodeS(1)).Tokens, p.SteadyLoad(nil).Tokens)
	// A turn that is sent back has no choice, though it mostly finds the instance that its last turn has left.
	// An agent's instance has other agents too. Both shares are fitted to the sticky rival.
	blindShare := 0.3
	if p.Priced {
		blindShare = 0.8
	}
	heardShare *= 1 - blindShare*numeric.Ratio(returningTokens, promptTokens)
	together := 1 + numeric.Ratio(extraSequences, load.Requests) // a request's choices go to one instance
	var s Spreading
	tokenS, running := p.Profile.DecodeS(1), 0.0
	for range 3 { // the pace and the number running depend on each other, but weakly
		running = load.Running(&p.Profile, tokenS)
		s.Busy = count * busyShare(running/together/count, heardShare)
		batch := max(running/s.Busy, 1)
		s.StepS = p.Profile.DecodeS(batch) + p.Profile.ReadKVS(batch*load.KVReads/load.Tokens)
		met := numeric.Between(1, s.Busy/count, heardShare) / count
		s.PromptsPerS = met * load.Requests
		tokenS = min(s.StepS/max(1-met*load.PrefillS(&p.Profile), 0), p.PerTokenS)
	}
	s.W = count*p.IdleGain*p.Profile.IdleW + s.Busy*p.WakeW() + p.WorkW(load, s.Busy, running)
	return s
}

// busyShare is the share of instances with any request, at a mean number running. With heardShare 0 placement is random.
// The square term is what two choices add: with all answers heard of, it is within 0.01 of the mean-field solution.
func busyShare(running, heardShare float64) float64 {
	return -math.Expm1(-running - heardShare*running*running/(2+1.5*running))
}

// BusyAtRandom is how many of so many instances have work, if routers place at random. Those without plans do, since they know no loads.
func BusyAtRandom(running, instances float64) float64 {
	return instances * busyShare(numeric.Ratio(running, instances), 0)
}
