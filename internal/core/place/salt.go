package place

import (
	"hash/crc32"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// An engine loads whatever a shared tier has of a prompt, however long the links make that take. A prompt that cannot wait so long
// gets a new cache salt when it goes to another machine. It is then new text to the tier, and the engine reads it.

// Each full instance on the same machine costs such a load neighbourShare of the energy of reading its context.
const neighbourShare = 0.6

const (
	// A slow tier is tried by as many turns as instancesEachProbe instances get, but by no more than one in leastProbeOneIn.
	instancesEachProbe, leastProbeOneIn = 8, 4
	// Such a turn's target leaves probeSpareS beyond the time to read it.
	probeSpareS = 4.0
)

// passageTo says how the request's context would come to an instance. The caller adds what follows from the search.
func (s *Search) passageTo(i *instance) plan.Passage {
	if s.request.Decoder != nil || s.pool.workers != nil { // the decoder's gate would salt the prompt, and the worker's engine cache it
		return plan.Passage{}
	}
	found, current := &s.request.Found, s.placer.held.Plan
	passage := plan.Passage{Near: found.Place.Gate == i.member.Name, Salt: found.Salt, Resalted: found.Resalted}
	if current == nil || found.Resalted {
		return passage
	}
	prices := current.Pools[i.spec.Pool].Prices
	if prices != nil && found.Read.Pool == i.spec.Pool {
		if passage.Fetch = prices.Far; passage.Near {
			passage.Fetch = prices.Near
		}
	}
	if current.SharedTier && !passage.Near && (prices == nil || !s.crossesLinks(i, prices.Far)) {
		passage.Salt = s.newSalt(i)
		passage.Resalted = found.Read.Tokens > 0 || found.Tokens > 0
	}
	return passage
}

// fetchOn is what a tier is likely to give an instance of the request's context.
func (s *Search) fetchOn(i *instance) plan.Fetch {
	if passage := s.passageTo(i); !passage.Resalted {
		return passage.Fetch
	}
	return plan.Fetch{}
}

// crossesLinks reports whether the request does well to wait for its context to come from another machine, to the like of an instance.
// A moved answer has no time for a queue, and none to be read either, so it takes the way that is usually quicker.
func (s *Search) crossesLinks(to *instance, far plan.Fetch) bool {
	tokens := int(s.job.PromptTokens)
	if s.placer.held.SlowTier() {
		return s.probesTier(to, tokens)
	}
	if s.request.Recovery != nil && s.pool.long(tokens) {
		return 2*far.LoadS(tokens) < to.spec.Profile.PrefillS(float64(tokens))
	}
	waitS := s.placer.affinity.links.waitS(s.beganS, s.placer.held.Plan, far, tokens)
	return s.request.WaitedS+waitS+far.LoadS(tokens) < s.request.Class.FirstTokenS(tokens)
}

// sharedLinkJ keeps a context with little time to spare off the machines whose other instances are full. A load needs two machines' links
// at once, so it can wait for many seconds if both are busy. The charge spares this turn's load one of those, and the next turn's both.
func (s *Search) sharedLinkJ(nowS float64, i *instance, prices *plan.Prices) (joules float64) {
	tokens := int(s.job.PromptTokens)
	if !s.context.keep || !prices.Moves() || prices.Far.LoadS(tokens+worstQueueTokens) < s.request.Class.FirstTokenS(tokens) {
		return 0
	}
	rooms := s.placer.marketOf(nowS, s.pool).rooms
	for _, other := range i.gate.instances {
		if other != i {
			joules += rooms.Of(other.slot).HeldShare * neighbourShare * plan.ReadJ(&i.spec.Profile, float64(tokens))
		}
	}
	return joules
}

// probesTier reports whether the request is one of the few that still try a slow tier, or nobody would see it mend.
// Each has the time to give its load up, and to be read after all.
func (s *Search) probesTier(to *instance, tokens int) bool {
	r := &s.request
	oneIn := uint64(max(len(s.pool.instances)/instancesEachProbe, leastProbeOneIn))
	spareS := r.Class.FirstTokenS(tokens) - to.spec.Profile.PrefillS(float64(tokens))
	return r.Recovery == nil && spareS > probeSpareS && mix(r.Conversation+uint64(r.PromptTokens))%oneIn == 0
}

// newSalt is one under which no other machine has any of the prompt. Short prompts share their machine's, and so the system prompts
// that it has cached. A long one may have carried that salt to another machine in an earlier turn, so it needs one of its own.
func (s *Search) newSalt(i *instance) uint64 {
	salt := uint64(crc32.ChecksumIEEE([]byte(i.member.Name))) + 1
	if found := &s.request.Found; s.pool.long(max(found.Tokens, found.Read.Tokens)) {
		salt += mix(found.Salt) + s.request.Conversation
	}
	return mix(salt)
}
